package board

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// An edit of a follow-up's note makes it young, but its status is no newer for that. So its saw= begins with
// the seconds since that was first said, in base 36. That is longer than any name.
var mendedInSaw = regexp.MustCompile(`^m([0-9a-z]{5})(\.|$)`)

// longAgo is the most that fits there, and stands for a time that is not known.
const longAgo = (36*36*36*36*36 - 1) * time.Second

func cutMended(saw string) (earlier time.Duration, names string) {
	if found := mendedInSaw.FindStringSubmatch(saw); found != nil {
		seconds, _ := strconv.ParseInt(found[1], 36, 64)
		return time.Duration(seconds) * time.Second, saw[len(found[0]):]
	}
	return 0, saw
}

// IsMended reports whether a saw= is that of an edit of a note.
func IsMended(saw string) bool { return mendedInSaw.MatchString(saw) }

// SawByAge returns, as a saw=, what a device's status that has none counts as having seen.
// The device's other such words are among them, since a program that gives two statuses in turn knows its own.
func SawByAge(kind schema.Kind, thread []schema.FollowUp, device, label string) (saw string, stands bool) {
	o := newOrder(wordsOf(kind, thread))
	i := slices.IndexFunc(o.words, func(w word) bool { return w.By == device && w.follow.Label == label })
	if i < 0 {
		return "", false
	}
	var names []string
	for j, w := range o.words {
		if j != i && (o.answers(i, j) || w.By == device && w.namesNothing()) {
			names = append(names, w.name())
		}
	}
	return strings.Join(append([]string{sawByAge}, names...), sawSeparator), true
}

// sawByAge among the names says that the device has found them, and not the word's writer.
const sawByAge = "a"

func (w word) namesNothing() bool { return w.saw == nil || slices.Contains(w.saw, sawByAge) }

// SaysWhatItSaw reports whether the writer of a status of this type has said that.
func SaysWhatItSaw(contentType string) bool {
	saw, says := item.Parameter(contentType, "saw")
	return says && !word{saw: strings.Split(saw, sawSeparator)}.namesNothing()
}

// Mended returns the type for a write over a status of this type and age. Unless it says anew what its writer has seen or takes back,
// it replaces and takes back no more than that did. roomBytes is without about=.
func Mended(given, last string, age time.Duration, isMeasured bool, roomBytes int) (_ string, fits bool) {
	lastSaw, said := item.Parameter(last, "saw")
	givenSaw, says := item.Parameter(given, "saw")
	earlier, saw := cutMended(lastSaw)
	if _, givenSaw = cutMended(givenSaw); !said || says && givenSaw != saw {
		return given, true
	}
	about, named := item.About(given)
	lastOver, corrected := item.Parameter(last, "over")
	over, corrects := item.Parameter(given, "over")
	if corrects && over != lastOver {
		return given, true
	}
	if earlier = min(earlier+age+time.Second, longAgo); !isMeasured {
		earlier = longAgo
	}
	bare, end := item.WithoutSeen(given), ""
	if corrected && !says && !corrects {
		bare += "; over=" + lastOver
	}
	if named {
		end = fmt.Sprint("; about=", about)
	}
	names := strings.FieldsFunc(fmt.Sprintf("m%05s.%s", strconv.FormatInt(int64(earlier/time.Second), 36), saw), func(r rune) bool { return r == '.' })
	for ; len(names) > 0; names = names[:len(names)-1] {
		if mended := bare + "; saw=" + strings.Join(names, sawSeparator); len(mended) <= roomBytes {
			return mended + end, true
		}
	}
	return "", false
}
