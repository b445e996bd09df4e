package writing

import (
	"slices"

	"example.com/cairn/internal/item"
)

// IsConditional reports whether the request has a condition.
func (r *Request) IsConditional() bool {
	return r.IfMatch != 0 || r.IfAbsent || r.IfPresent || r.After != ""
}

// Allows reports whether the request's conditions hold for an item at its current version.
func (r *Request) Allows(exists bool, current item.Version) bool {
	if slices.Contains(r.Withdrawn, current) {
		return true
	}
	if r.IfMatch != 0 {
		return (exists || r.After != "") && (current == r.IfMatch || slices.Contains(r.OrMatch, current))
	}
	return !(r.IfAbsent && exists || r.IfPresent && !exists)
}
