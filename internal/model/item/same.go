package item

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// SameAs says that a version only repeats an earlier one: it was signed again, restored, or made urgent or calm.
// Whatever people have said about that version therefore still holds. Its zero value says nothing.
//
// It is a mark in the stored type, after the urgent one, so it is signed and known wherever the catalog is.
type SameAs struct {
	Version Version       // the first of the versions that are the same
	Earlier time.Duration // how much older that one is than this one
	// Restored says that this one has the age of the version that it brings back. That does not tell when it was
	// written, which only its commit's Restore does.
	Restored bool
	Guess    int64 // the store.Guess of Earlier
}

const (
	sameMarkStart = "(="
	restoredSign  = "<" // between the two numbers, in place of a comma
	guessSign     = "~" // before a third number
	sameMarkBytes = 24  // with a version of 11 digits and milliseconds of 9, in base 36

	// MaxGivenTypeBytes bounds the type that a writer gives, with its urgent mark. Up to aboutBytes for a follow-up's version do not count.
	MaxGivenTypeBytes = 127
	aboutBytes        = 24 // "; about=" and 16 digits
)

// CheckGivenType says why a writer cannot give this content type, if it cannot.
func CheckGivenType(t string) error {
	if MediaType(t) != t {
		return errors.New("the content type starts with a mark that only a device may add")
	}
	return checkText("the content type", t, RoomForType(t))
}

// RoomForType returns how many bytes a given type may have.
func RoomForType(t string) int {
	return MaxGivenTypeBytes + min(len(t)-len(WithoutAbout(t)), aboutBytes)
}

// SameAsOf returns the mark in a commit's or a listing's type.
func SameAsOf(storedType string) SameAs {
	same, _ := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	return same
}

// MarkSame returns a stored type with this mark in place of any that it had. It leaves out a Guess that has no room.
func MarkSame(storedType string, same SameAs) string {
	_, marked := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	if same.Version != 0 {
		marked = same.mark() + marked
	}
	if IsUrgent(storedType) {
		marked = MarkUrgent(marked)
	}
	if len(marked) > MaxTypeBytes && same.Guess != 0 {
		same.Guess = 0
		return MarkSame(storedType, same)
	}
	return marked
}

// SameAs returns the mark for a version that repeats c, and is written so much later.
func (c *Commit) SameAs(later time.Duration) SameAs {
	same := SameAsOf(c.Type)
	return SameAs{Version: cmp.Or(same.Version, c.Version), Earlier: same.Earlier + max(later, 0), Guess: same.Guess}
}

func (s SameAs) mark() string {
	between, guess := ",", ""
	if s.Restored {
		between = restoredSign
	}
	if s.Guess > 0 {
		guess = guessSign + strconv.FormatInt(s.Guess, 36)
	}
	return fmt.Sprintf("%s%s%s%s%s)", sameMarkStart, strconv.FormatUint(uint64(s.Version), 36), between, strconv.FormatInt(max(s.Earlier.Milliseconds(), 0), 36), guess)
}

func cutSameMark(t string) (_ SameAs, rest string) {
	inside, marked := strings.CutPrefix(t, sameMarkStart)
	if !marked {
		return SameAs{}, t
	}
	inside, rest, closed := strings.Cut(inside, ")")
	inside, guessText, _ := strings.Cut(inside, guessSign)
	guess, guessErr := strconv.ParseUint(cmp.Or(guessText, "0"), 36, 63)
	versionText, msText, restored := strings.Cut(inside, restoredSign)
	if !restored {
		versionText, msText, _ = strings.Cut(inside, ",")
	}
	version, versionErr := strconv.ParseUint(versionText, 36, 53)
	ms, msErr := strconv.ParseUint(msText, 36, 43)
	if !closed || versionErr != nil || msErr != nil || guessErr != nil {
		return SameAs{}, t
	}
	return SameAs{Version(version), time.Duration(ms) * time.Millisecond, restored, int64(guess)}, rest
}
