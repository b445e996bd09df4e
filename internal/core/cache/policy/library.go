package policy

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A group's library is one copy of every item but the large ones. Each item has a steward, and what a member is steward of is its share.

const (
	// libraryPart of the budget is the most that a share may take. The rest is for what is read most.
	libraryPart = 0.5
	// The library is measured every measureEvery, and when the catalog has grown by one part in measuredPart.
	measureEvery, measuredPart = time.Minute, 16
	// A group is stocked while it lacks under one part in lackedPart of the library. That allows for a squad that is away.
	lackedPart = 3
	// A stocked group has few first copies to leave the air to, so it credits a further copy with this many seconds of reads.
	stockedHorizon = 320
	// These take the place of stewardTrust and dearSeconds: a member has the item, but the air is all taken by such reads (journal/a-stocked-shift.md).
	libraryTrust, libraryDearSeconds = 0.9, 0.1
	// onlyCopyGain lifts what the group has nowhere else above the rest of a share, by more than a cache asks for a swap.
	// Backups can leave a share too little room, and are themselves copies of the library.
	onlyCopyGain = 4
)

// library is what a device knows of its group's.
type library struct {
	bytes   float64
	entries int // of the catalog, when it was measured
	due     time.Duration
	rank    float32  // the least of an item in this device's share, or 0 if the members have no room for their shares
	held    []uint64 // a bit for each item that another member had, at the last ranking
	stocked bool     // when it was measured
}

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

// Plan ranks a share as the library as a whole: by all the members' reads, over all its bytes. What this device reads more
// than that per byte takes no more room than a share does, so a share is never evicted, and yet what is read most comes first.
func (c cairn) Plan() {
	l, members := &c.library, len(c.Members)
	due := c.Now >= l.due || c.Catalog.Len() > l.entries+l.entries/measuredPart
	if due {
		l.entries, l.due = c.Catalog.Len(), c.Now+measureEvery
		l.bytes = c.libraryBytes(func(store.Index) bool { return true })
	}
	if l.rank = 0; members > 1 && l.bytes > 0 && l.bytes <= libraryPart*float64(c.BudgetBytes)*float64(members) {
		reads := max(c.Demand.ReadRate(), mostAppeal*unreadRate*float32(l.entries))
		l.rank = reads * float32(members) / float32(l.bytes)
		l.held = append(l.held[:0], make([]uint64, c.Catalog.Len()/64+1)...)
		for _, id := range c.Members {
			told := c.Inventory(id)
			for w := range l.held {
				l.held[w] |= told.Word(w)
			}
		}
	}
	if due {
		l.stocked = l.rank > 0 && c.libraryBytes(c.missing) < l.bytes/lackedPart
	}
}

// libraryBytes adds up some of the items that belong in a library.
func (c cairn) libraryBytes(counts func(store.Index) bool) (bytes float64) {
	for i := range store.Index(c.Catalog.Len()) {
		if e := c.Catalog.Entry(i); !e.Deleted && e.ChunkBytes() == 0 && c.Catalog.IsNews(i) && counts(i) {
			bytes += float64(c.Bytes(i))
		}
	}
	return bytes
}

// holdInLibrary is Hold for an item of the library, given this device's own reads of it per byte.
func (c cairn) holdInLibrary(i store.Index, steward item.DeviceID, rank float32) float32 {
	bytes := c.Bytes(i)
	if steward != c.Self && !c.standsIn(i, steward) {
		return rank * (1 - libraryTrust*c.byAir(bytes, libraryDearSeconds))
	}
	rank = max(rank, c.Demand.CommonRate(int(i))/bytes) * float32(len(c.Members))
	switch {
	case steward != c.Self:
		return rank
	case c.library.heldElsewhere(i):
		return max(rank, c.library.rank)
	}
	return max(rank, c.library.rank) * onlyCopyGain
}

// heldElsewhere reports whether another member had an item at the last ranking.
func (l *library) heldElsewhere(i store.Index) bool {
	return int(i/64) < len(l.held) && l.held[i/64]>>(i%64)&1 != 0
}

// inLibrary reports whether the group has room for a library, and the item belongs in it.
func (c cairn) inLibrary(i store.Index) bool {
	return c.library.rank > 0 && c.Catalog.Entry(i).ChunkBytes() == 0
}

// missing reports whether the library lacks an item.
func (c cairn) missing(i store.Index) bool {
	if !c.inLibrary(i) || c.library.heldElsewhere(i) {
		return false
	}
	_, here := c.Catalog.Held(i)
	return !here
}

// standsIn reports whether the group relies on this device's copy of another's share. Of several holders only the highest
// draw does, or all could evict it at once. A steward out of reach, as at camp, is taken to have its share.
func (c cairn) standsIn(i store.Index, steward item.DeviceID) bool {
	if _, here := c.Catalog.Held(i); !here || c.Links.Link(steward) == nil {
		return false
	}
	key := c.Catalog.Entry(i).Key
	mine := item.Rendezvous(key, c.Self)
	return !slices.ContainsFunc(c.Members, func(id item.DeviceID) bool {
		return item.Rendezvous(key, id) > mine && c.Inventory(id).Word(int(i/64))>>(i%64)&1 != 0
	})
}
