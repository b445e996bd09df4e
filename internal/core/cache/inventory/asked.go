package inventory

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// NoteHolder takes a neighbour's answer that it holds an item's current version.
func (t *Table) NoteHolder(id item.DeviceID, i store.Index) {
	if n := t.Of(id); n != nil {
		n.holds.set(i, true)
		t.near.set(i, true)
	}
}
