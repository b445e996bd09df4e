package item

import (
	"slices"
	"strconv"
	"strings"
)

// Bounds say which of a name's versions are of one record, where its mark cannot. They rise, and their count is odd.
// Versions up to the first are another record's, those up to the second its own, and so on in turn. All above the last are its own.
//
// They end the stored type, as a parameter that earlier releases pass on. Unlike the mark, they do not say that anything was deleted.
type Bounds []Version

const boundsStart = ";~="

// BoundsOf returns those in a stored type, or none.
func BoundsOf(storedType string) Bounds {
	_, bounds := cutBounds(storedType)
	return bounds
}

// WithBounds returns a type with these in place of any that it had. The earliest are left out until it is sure to fit with all marks.
func WithBounds(storedType string, bounds Bounds) string {
	storedType, _ = cutBounds(storedType)
	var numbers []string
	for _, version := range bounds {
		numbers = append(numbers, strconv.FormatUint(uint64(version), 36))
	}
	for from := 0; from < len(numbers); from += 2 {
		if with := storedType + boundsStart + strings.Join(numbers[from:], "."); fitsWithMarks(with) {
			return with
		}
	}
	return storedType
}

func fitsWithMarks(storedType string) bool {
	return len(MarkSame(storedType, SameAs{}))+sameMarkBytes <= MaxTypeBytes
}

// Cover reports whether they are needed to tell whose a version is.
func (b Bounds) Cover(v Version) bool { return len(b) > 0 && v <= b[len(b)-1] }

// Include reports whether a version is the record's own.
func (b Bounds) Include(v Version) bool {
	below, _ := slices.BinarySearch(b, v)
	return below%2 == 1
}

// EndAt reports whether a version is the last of a stretch that a restore has brought back.
func (b Bounds) EndAt(v Version) bool { return slices.Index(b, v)%2 == 1 }

// Starts returns the version below each record that they know of, its own last. An empty stretch stands for an earlier record's start.
func (b Bounds) Starts() (starts []Version) {
	for pair := range slices.Chunk(b, 2) {
		if starts = append(starts, pair[0]); pair[0] != pair[len(pair)-1] {
			break
		}
	}
	return starts
}

// Then returns the bounds of the next record, which starts above a version. They are none if these are.
func (b Bounds) Then(start Version) (next Bounds) {
	for _, earlier := range b.Starts() {
		if earlier < start {
			next = append(next, earlier, earlier)
		}
	}
	if next == nil {
		return nil
	}
	return append(next, start)
}

func cutBounds(t string) (rest string, bounds Bounds) {
	at := strings.LastIndex(t, boundsStart)
	if at < 0 {
		return t, nil
	}
	for number := range strings.SplitSeq(t[at+len(boundsStart):], ".") {
		version, err := strconv.ParseUint(number, 36, 53)
		if err != nil {
			return t, nil
		}
		bounds = append(bounds, Version(version))
	}
	if len(bounds)%2 == 0 || !slices.IsSorted(bounds) {
		return t, nil
	}
	return t[:at], bounds
}
