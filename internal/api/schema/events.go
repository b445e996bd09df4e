package schema

import (
	"strconv"
	"strings"
	"time"
)

// EventType is that of an item with one event of Cursor on Target.
const EventType = "application/cot+xml"

const eventTimeMark = EventType + ";t="

// EventTypeAt adds the event's time, so that the catalog shows which of several devices' items of one name stands.
func EventTypeAt(at time.Time) string { return eventTimeMark + strconv.FormatInt(at.UnixMilli(), 36) }

// EventTime returns the time in such a type, in Unix milliseconds.
func EventTime(contentType string) (_ int64, ok bool) {
	text, marked := strings.CutPrefix(contentType, eventTimeMark)
	if !marked {
		return 0, false
	}
	ms, err := strconv.ParseInt(text, 36, 64)
	return ms, err == nil
}
