package inventory

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/storage/store"
)

// Holds reports whether this device holds an item's current version.
func (t *Table) Holds(i store.Index) bool { return t.held.has(i) }

// Word returns 64 of those answers.
func (t *Table) Word(w int) uint64 { return t.held.word(w) }

// Holds reports whether the neighbour has said that it holds an item's current version.
func (n *Neighbour) Holds(i store.Index) bool { return n.holds.has(i) }

// Prefetch asks for that answer. The neighbour may be nil.
func (n *Neighbour) Prefetch(i store.Index) {
	if n != nil && int(i)/64 < len(n.holds) {
		prefetch.Value(&n.holds[i/64])
	}
}

// Told is Holds without what has only been presumed of the neighbour.
func (n *Neighbour) Told(i store.Index, key item.Key) bool {
	return n.holds.has(i) && n.presumed>>pageOf(key)&1 == 0
}

// Word returns 64 of those answers. A nil Neighbour holds nothing.
func (n *Neighbour) Word(w int) uint64 {
	if n == nil {
		return 0
	}
	return n.holds.word(w)
}

// Knows reports whether the neighbour has told of the page that an item is on, the last time that it was due, or its group has.
func (n *Neighbour) Knows(key item.Key) bool {
	return n != nil && (n.covered[pageOf(key)] > 0 || n.presumed>>pageOf(key)&1 != 0)
}

// Covers reports whether every member has told most of what it holds, and whether it holds this item. Only then does silence mean that none does.
func (t *Table) Covers(i store.Index) bool {
	return t.complete && !t.Store.IsChunk(i) && i < t.covered[pageOf(t.Store.Entry(i).Key)] &&
		!(t.edited.has(i) && slices.ContainsFunc(t.neighbours, func(n *Neighbour) bool { return slices.Contains(n.edited, i) && t.Member(n.id) }))
}

// Near reports whether some neighbour with a usable link held an item a moment ago.
func (t *Table) Near(i store.Index) bool { return t.near.has(i) }

// Lacks notes that a neighbour has shown that it does not hold an item.
func (t *Table) Lacks(id item.DeviceID, i store.Index) {
	if n := t.Of(id); n != nil {
		n.holds.set(i, false)
	}
}
