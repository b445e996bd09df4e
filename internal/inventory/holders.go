package inventory

import (
	"iter"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Holders yields the neighbours who have said that they hold an item's current version.
func (t *Table) Holders(i store.Index) iter.Seq[item.DeviceID] {
	return func(yield func(item.DeviceID) bool) {
		if !t.near.has(i) {
			return
		}
		for _, n := range t.neighbours {
			if n.holds.has(i) && !yield(n.id) {
				return
			}
		}
	}
}

// Near reports whether some neighbour with a usable link held an item a moment ago.
func (t *Table) Near(i store.Index) bool { return t.near.has(i) }

// Lacks notes that a neighbour has shown that it does not hold an item.
func (t *Table) Lacks(id item.DeviceID, i store.Index) {
	if n := t.neighbour(id); n != nil {
		n.holds.set(i, false)
	}
}
