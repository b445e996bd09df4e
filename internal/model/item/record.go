package item

import (
	"strconv"
	"strings"
)

// A record is an item from its first write, or its first after a deletion, through all its edits.
// One that is not the first of its name says so by a mark in its stored type, after the other marks.
// So the catalog tells a corrected record from a new one, and most items pay nothing for that.
//
// The mark takes the room that a follow-up has for the version that it is about. No type has both.
const recordMarkStart = "(>"

// RecordAfter returns the highest version that may belong to an earlier record than this version does, or 0 if there was none.
func RecordAfter(storedType string, version Version) Version {
	if namesVersion(storedType) {
		return version - 1 // it had no room to say
	}
	_, rest := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	after, _ := cutRecordMark(rest)
	return after
}

// MarkRecord returns a stored type for which RecordAfter gives at least this version.
func MarkRecord(storedType string, after Version) string {
	if after == 0 || namesVersion(storedType) {
		return storedType
	}
	_, rest := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	had, given := cutRecordMark(rest)
	return strings.TrimSuffix(storedType, rest) + recordMarkStart + strconv.FormatUint(uint64(max(had, after)), 36) + ")" + given
}

// Kinship says which of the versions up to RecordAfter are of a version's own record after all, since a restore has brought that back.
// It is written as so many zeros before the number in the mark, which earlier releases read past.
type Kinship int

// The kinships.
const (
	NoKin         Kinship = iota
	KinOfRestored         // those up to the one that it repeats
	AllKin                // the restore has undone the deletion, and nothing else came between
)

// KinshipOf returns what a stored type says.
func KinshipOf(storedType string) Kinship {
	_, rest := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	if after, _ := cutRecordMark(rest); after == 0 {
		return NoKin
	}
	number := rest[len(recordMarkStart):]
	return min(Kinship(len(number)-len(strings.TrimLeft(number, "0"))), AllKin)
}

// MarkKinship is for a type that MarkRecord has just given.
func MarkKinship(storedType string, kinship Kinship) string {
	_, rest := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	if after, _ := cutRecordMark(rest); after == 0 {
		return storedType
	}
	return strings.TrimSuffix(storedType, rest) + recordMarkStart + strings.Repeat("0", int(kinship)) + strings.TrimLeft(rest[len(recordMarkStart):], "0")
}

func namesVersion(t string) bool { return strings.Contains(t, "about=") && aboutInType.MatchString(t) }

func cutRecordMark(t string) (after Version, rest string) {
	inside, marked := strings.CutPrefix(t, recordMarkStart)
	if !marked {
		return 0, t
	}
	inside, rest, closed := strings.Cut(inside, ")")
	version, err := strconv.ParseUint(inside, 36, 53)
	if !closed || err != nil {
		return 0, t
	}
	return Version(version), rest
}
