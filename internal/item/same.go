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
}

const (
	sameMarkStart = "(="
	restoredSign  = "<" // between the two numbers, in place of a comma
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

// MarkSame returns a stored type with this mark in place of any that it had.
func MarkSame(storedType string, same SameAs) string {
	_, marked := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	if same.Version != 0 {
		marked = same.mark() + marked
	}
	if IsUrgent(storedType) {
		return MarkUrgent(marked)
	}
	return marked
}

// SameAs returns the mark for a version that repeats c, and is written so much later.
func (c *Commit) SameAs(later time.Duration) SameAs {
	same := SameAsOf(c.Type)
	return SameAs{Version: cmp.Or(same.Version, c.Version), Earlier: same.Earlier + max(later, 0)}
}

func (s SameAs) mark() string {
	between := ","
	if s.Restored {
		between = restoredSign
	}
	return fmt.Sprintf("%s%s%s%s)", sameMarkStart, strconv.FormatUint(uint64(s.Version), 36), between, strconv.FormatInt(max(s.Earlier.Milliseconds(), 0), 36))
}

func cutSameMark(t string) (_ SameAs, rest string) {
	inside, marked := strings.CutPrefix(t, sameMarkStart)
	if !marked {
		return SameAs{}, t
	}
	inside, rest, closed := strings.Cut(inside, ")")
	versionText, msText, restored := strings.Cut(inside, restoredSign)
	if !restored {
		versionText, msText, _ = strings.Cut(inside, ",")
	}
	version, versionErr := strconv.ParseUint(versionText, 36, 53)
	ms, msErr := strconv.ParseUint(msText, 36, 43)
	if !closed || versionErr != nil || msErr != nil {
		return SameAs{}, t
	}
	return SameAs{Version(version), time.Duration(ms) * time.Millisecond, restored}, rest
}
