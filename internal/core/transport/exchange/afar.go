package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/storage/store"
)

// Lack is an item that is wanted here or nearby, and that no device in reach is known to hold.
type Lack struct {
	Index    store.Index
	Reads    float32       // that it would save
	Deadline time.Duration // of the last read that waits for it, if that has not passed
}

// Lacks yields them, for a device that can look elsewhere. With pressing, it yields only hazards and what reads wait for.
// far reports whether an item is another site's.
func (x *Exchange) Lacks(now time.Duration, pressing bool, far func(store.Index) bool, yield func(Lack) bool) {
	for e := range x.table.all {
		if lack, lacks := x.lack(now, e, pressing, far); lacks && !yield(lack) {
			return
		}
	}
}

// Lack is Lacks for one item.
func (x *Exchange) Lack(now time.Duration, i store.Index, far func(store.Index) bool) (Lack, bool) {
	if e := x.table.find(i); e != nil {
		return x.lack(now, e, false, far)
	}
	return Lack{}, false
}

func (x *Exchange) lack(now time.Duration, e *entry, pressing bool, far func(store.Index) bool) (lack Lack, lacks bool) {
	lack = Lack{Index: e.index, Deadline: e.deadline}
	for at := range e.wants {
		// A reader that has found a way may have found it through this device, or count on it.
		if w := &e.wants[at]; w.stands(now) && w.waits(now) && (!w.is(sourced) || far(e.index)) {
			lack.Deadline = max(lack.Deadline, w.deadline)
		}
		if w := &e.wants[at]; w.stands(now) && !w.is(sourced) {
			lack.Reads = max(lack.Reads, w.once.Amount())
		}
	}
	if pressing && now >= lack.Deadline && !x.Host.Urgent(e.index) {
		return lack, false
	}
	wanted := e.pursued || x.Host.Wished(e.index)
	if !wanted && lack.Reads == 0 && now >= lack.Deadline || x.upToDate(e.index) || e.onAir > 0 {
		return lack, false
	}
	// A read does not wait on hearsay: members that want an item can keep telling each other that the group has it.
	if !x.stocked(e.index) && (x.InReach(e.index) || now >= lack.Deadline && x.source(now, e.index).usable()) {
		return lack, false
	}
	if wanted {
		worth := x.Host.Worth(e.index)
		lack.Reads = max(lack.Reads, worth.Own+worth.Group)
	}
	return lack, true
}

// Seek fetches an item for a far end, whose read waits until the deadline if that has not passed. The reads of whole sites
// come this way, so they are not held to one device's share. What nobody waits for leaves the prompt frames to them.
func (x *Exchange) Seek(now time.Duration, i store.Index, deadline time.Duration) {
	e := x.table.entry(i)
	e.relayed = e.relayed || !e.pursued
	if x.pursue(now, i); now < deadline {
		x.await(now, e, waitReads/2, deadline)
		x.guide(now, e, true)
	} else if x.Host.Urgent(i) {
		x.Pursue(now, i)
	}
}

// BesideLink reports whether a neighbour has a working link, and so asks other sites for what this device wants.
func (x *Exchange) BesideLink() bool {
	return slices.ContainsFunc(x.audience.listeners, func(l listener) bool {
		return l.quality >= sureLink && l.inventory != nil && l.inventory.Linked
	})
}

func (x *Exchange) stocked(i store.Index) bool { return x.Stocked != nil && x.Stocked(i) }

// leftToBase reports whether an item gets no want on the air. What anybody waits for is sought both ways, in case the cable has just been pulled.
func (x *Exchange) leftToBase(now time.Duration, e *entry) bool {
	return x.stocked(e.index) && !e.awaited(now) && !x.Host.Urgent(e.index)
}

func (x *Exchange) comesFromAfar(i store.Index) bool { return x.Afar != nil && x.Afar(i) }
