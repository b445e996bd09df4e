package core

import (
	"fmt"
	"time"

	"example.com/cairn/internal/core/cache"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// urgentFor is how long after it was written an urgent version goes first and is not evicted.
	urgentFor = 10 * time.Minute
	// newFor is how long a version counts as new.
	newFor = time.Hour
	// safeHolders is how many members keep a gone owner's version from eviction.
	safeHolders = 3
	// noticeBodyBytes is the largest body that shares its notice's frame.
	noticeBodyBytes = 500
	dutiesEvery     = 10 * time.Second
)

func (n *Node) urgent(i store.Index) bool {
	e := n.store.Entry(i)
	return n.now < e.SavedAt+urgentFor && e.Size <= item.MaxUrgentBytes && item.IsUrgent(n.store.Type(i))
}

// isNew leaves out what was saved before this start, or every start would set off a round of copying.
func (n *Node) isNew(i store.Index) bool {
	savedAt := n.store.Entry(i).SavedAt
	return n.now < savedAt+newFor && savedAt > n.startedAt+tickEvery
}

// followsItsNotice reports whether a small body goes to everybody. Those of a whole region are too many for one site's air,
// so amid many writes only the owners that have been heard of by radio have that right (journal/region.md).
func (n *Node) followsItsNotice(i store.Index) bool {
	return n.isNew(i) && (n.presence.Near(n.store.Entry(i).OwnerID) || !n.news.Busy(n.now))
}

// duty says why this device should hold an item that it may never read.
func (n *Node) duty(i store.Index) cache.Duty {
	e, holds := n.store.Entry(i), n.holdsCurrent(i)
	switch {
	case e.Deleted || e.Version == 0:
		return cache.NoDuty
	case n.urgent(i):
		return cache.Urgent
	case !n.provident:
		return cache.NoDuty
	case holds && (!n.group.Contains(e.OwnerID) && n.keeper.Gone(n.now, e.OwnerID) || n.keeper.OwnerMayLack(n.now, i)): // its holders may all be gone
		if n.guardsLastCopy(i) {
			return cache.Scarce
		}
	}
	if n.keepsOverheard(i) {
		return cache.Overheard
	} else if !holds && n.followsItsNotice(i) && transfer.WholeBytes(e) <= transfer.PieceBytes {
		return cache.Small
	}
	return cache.NoDuty
}

// guardsLastCopy reports whether this device is among the first few members that hold an item, in an order that they share.
// Were each to count all the others, all could evict it at once. Of a large one they may have only the list, so none is counted.
func (n *Node) guardsLastCopy(i store.Index) bool {
	e := n.store.Entry(i)
	if e.ChunkBytes() > 0 {
		return n.holdsWhole(i)
	}
	place := func(id item.DeviceID) uint64 { return item.Scramble(uint64(e.Key) ^ uint64(id)) }
	ahead := 0
	for id := range n.exchange.Copies(i) {
		if place(id) < place(n.self) {
			ahead++
		}
	}
	return ahead < safeHolders
}

const lastCopiesEvicted = "last_copies_evicted"

// noteLastCopy counts the eviction of a copy that this device guarded, and whose owner may be dead. Only a person can tell.
func (n *Node) noteLastCopy(b store.Body) {
	if n.cache.Duty(b.Index) == cache.Scarce && n.keeper.MayBeDead(n.store.Entry(b.Index).OwnerID) {
		n.count(lastCopiesEvicted, 1)
	}
}

func (n *Node) lastCopyRisks() []string {
	if n.counters[lastCopiesEvicted] == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Copies of silent members' or revoked devices' items that were evicted for lack of room since the start, and may have been the last: %d. "+
		"If those devices are lost, export here, and keep their items.", n.counters[lastCopiesEvicted])}
}

// recallLastCopies precedes any eviction after a start. A stopped device that imports never reviews its duties.
func (n *Node) recallLastCopies() {
	for b := range n.store.Bodies() {
		if b.Role == store.Copy && n.duty(b.Index) == cache.Scarce {
			n.cache.SetDuty(b.Index, cache.Scarce)
		}
	}
}

// takeDuty follows up a new version.
func (n *Node) takeDuty(i store.Index) (wanted bool) {
	d := n.duty(i)
	n.cache.SetDuty(i, d)
	return d == cache.Urgent || d == cache.Small
}

// reviewDuties looks again at the items that have a duty or are held.
func (n *Node) reviewDuties() {
	if n.now < n.dutiesDue {
		return
	}
	n.dutiesDue = n.now + max(dutiesEvery, time.Duration(n.store.Len())*time.Second/2000)
	for i := range store.Index(n.store.Len()) {
		if n.cache.Duty(i) != cache.NoDuty || n.inventory.Holds(i) {
			n.cache.SetDuty(i, n.duty(i))
		}
	}
}

// telling sends a new small body ahead of its notice: whoever brings the news may be gone before it can be asked.
func (n *Node) telling(i store.Index) {
	if e := n.store.Entry(i); n.provident && n.followsItsNotice(i) && e.Stored() <= noticeBodyBytes && n.holdsCurrent(i) && !e.Deleted && !n.doubts(i) {
		n.exchange.Accompany(n.now, i)
	}
}
