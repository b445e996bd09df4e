package policy

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A group's library is one copy of every item. Each item has a steward, and what a member is steward of is its share.

// libraryPart of the budget is the most that a share may take. The rest is for what is read most.
const libraryPart = 0.5

// Steward returns the member whose share an item is in. All who know the same members agree on it, and one who joins or leaves moves only its own share.
func Steward(key item.Key, members []item.DeviceID) (steward item.DeviceID) {
	var best uint64
	for _, id := range members {
		if draw := item.Rendezvous(key, id); draw >= best {
			steward, best = id, draw
		}
	}
	return steward
}

// InShare reports whether this device is an item's steward.
func (v *View) InShare(i store.Index) bool {
	return Steward(v.Catalog.Entry(i).Key, v.Members) == v.Self
}

// LibraryFits reports whether the members have room for a whole library. It looks at every item.
func (v *View) LibraryFits() bool {
	var bytes float64
	for i := range store.Index(v.Catalog.Len()) {
		if e := v.Catalog.Entry(i); !e.Deleted && !v.Catalog.IsChunk(i) {
			bytes += float64(e.Stored()) + float64(e.ChunkBytes())
		}
	}
	return bytes <= libraryPart*float64(v.BudgetBytes)*float64(len(v.Members))
}
