package plan

import (
	"strings"

	"example.com/cairn/internal/model/item"
)

// MaxWithinM reaches every place on Earth.
const MaxWithinM = 40_000_000

// Selection picks items by name, owner and place. Its zero value picks all.
type Selection struct {
	Prefix, Owner string
	Near          item.Place // if known, only items whose place or extent comes within WithinM of it
	WithinM       float64    // positive
}

// Canonical returns the selection in the form that compares, stores and travels unchanged.
func (s Selection) Canonical() Selection {
	s.Prefix, s.Owner = item.Look(s.Prefix), item.Look(s.Owner)
	if s.WithinM = min(s.WithinM, MaxWithinM); !s.Near.Known || s.WithinM <= 0 {
		s.Near, s.WithinM = item.Place{}, 0
	}
	return s
}

// Covers reports whether a canonical selection picks an item.
func (s Selection) Covers(owner, name string, place item.Place) bool {
	return strings.HasPrefix(item.Look(name), s.Prefix) && (s.Owner == "" || item.Look(owner) == s.Owner) &&
		(!s.Near.Known || place.Known && s.Distance(place) <= s.WithinM)
}

// Distance returns how many metres a place, or the nearest part of its extent, lies from Near.
func (s Selection) Distance(place item.Place) float64 { return place.MetresFrom(s.Near) }
