package inventory

import (
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Holds reports whether this device holds an item's current version.
func (t *Table) Holds(i store.Index) bool { return t.held.has(i) }

// Word returns 64 of those answers.
func (t *Table) Word(w int) uint64 { return t.held.word(w) }

// Holds reports whether the neighbour has said that it holds an item's current version.
func (n *Neighbour) Holds(i store.Index) bool { return n.holds.has(i) }

// Word returns 64 of those answers. A nil Neighbour holds nothing.
func (n *Neighbour) Word(w int) uint64 {
	if n == nil {
		return 0
	}
	return n.holds.word(w)
}

// Knows reports whether the neighbour has sent the page that an item is on.
func (n *Neighbour) Knows(key item.Key) bool { return n != nil && n.known>>pageOf(key)&1 != 0 }

// Complete reports whether every member has told most of what it holds.
func (t *Table) Complete() bool { return t.complete }

// Near reports whether some neighbour with a usable link held an item a moment ago.
func (t *Table) Near(i store.Index) bool { return t.near.has(i) }

// Lacks notes that a neighbour has shown that it does not hold an item.
func (t *Table) Lacks(id item.DeviceID, i store.Index) {
	if n := t.Of(id); n != nil {
		n.holds.set(i, false)
	}
}
