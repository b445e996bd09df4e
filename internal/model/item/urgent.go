package item

import (
	"cmp"
	"strings"
)

// MaxUrgentBytes is the largest body that may be urgent.
const MaxUrgentBytes = 10_240

// urgentMark starts the stored type of an urgent version, and can start no media type.
// Inside the type it is signed, and travels in commits, listings and exports as they are.
const urgentMark = "(!)"

// IsUrgent reports whether a commit's or a listing's type marks its version as urgent.
func IsUrgent(storedType string) bool { return strings.HasPrefix(storedType, urgentMark) }

// MarkUrgent returns the type to store for an urgent version.
func MarkUrgent(mediaType string) string { return urgentMark + mediaType }

// MediaType returns a stored type as its writer gave it.
func MediaType(storedType string) string {
	_, rest := cutSameMark(strings.TrimPrefix(storedType, urgentMark))
	_, given := cutRecordMark(rest)
	given, _ = cutBounds(given)
	given, _ = cutByHand(given)
	given, _ = cutRemark(given)
	return given
}

// ServedType returns a stored type as a read gives it, which is never empty.
func ServedType(storedType string) string {
	return cmp.Or(MediaType(storedType), "application/octet-stream")
}
