package schema

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// EventType is that of an item with one event of Cursor on Target.
const EventType = "application/cot+xml"

const eventTimeMark = EventType + ";t="

// These are escaped line ends.
const addresseesMark, spareMark = "%0A", "%0D"

// EventName ends the name of a device's word on a subject, to some or else to all. A long part is hashed, to fit an item's name.
func EventName(subject string, addressees []string) string {
	part := func(text string, maxBytes int) string {
		if escaped := url.PathEscape(text); len(escaped) <= maxBytes {
			return escaped
		}
		return fmt.Sprintf("%x", sha256.Sum256([]byte(text)))
	}
	name := part(subject, 130)
	if len(addressees) > 0 {
		name += addresseesMark + part(strings.Join(addressees, "\n"), 64)
	}
	return name
}

// SpareEventName names a device's further words on one subject to the same clients, from 2 on.
func SpareEventName(name string, number int) string { return name + spareMark + strconv.Itoa(number) }

// FirstEventName undoes SpareEventName.
func FirstEventName(name string) string {
	first, _, _ := strings.Cut(name, spareMark)
	return first
}

// EventForAll returns the name of the items that speak to all about the same subject as this one.
func EventForAll(name string) string {
	forAll, _, _ := strings.Cut(FirstEventName(name), addresseesMark)
	return forAll
}

// EventAudience returns the addressees in such a name, as they stand there, or none if it speaks to all.
func EventAudience(name string) []string {
	return strings.Split(FirstEventName(name), addresseesMark)[1:]
}

// EventTypeAt adds the event's time. Package cot adds the rest by which the catalog shows which of several devices' items stands.
func EventTypeAt(at time.Time) string { return eventTimeMark + strconv.FormatInt(at.UnixMilli(), 36) }
