package bases

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/retire"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/storage/store"
)

// What an owner does about its own items.

const (
	// latestOwn bounds the writes that are taken back, and so the chance that a total of 32 bits matches by accident.
	latestOwn = 1024
	// A handover that has not been renewed for handoverLapse has ended.
	handoverLapse = 10 * time.Second
)

// recallLatestOwn spares what this device has written since an order was drafted, and before that came. A slow clock, or a write that may
// be a repeat, has a number under the limit. If its items add up to the order's total without those writes, the bases have nothing above them.
func (b *Bases) recallLatestOwn() {
	o, self := b.Book.Order(), b.Identity.DeviceID
	var own []store.Index
	for i := range store.Index(b.Store.Len()) {
		if b.Holder.Owns(i) && b.Store.Entry(i).Version > 0 && o.UpTo(self, b.Store.Name(i)) > 0 {
			own = append(own, i)
		}
	}
	slices.SortStableFunc(own, func(p, q store.Index) int { return cmp.Compare(b.Store.Entry(q).SavedAt, b.Store.Entry(p).SavedAt) })
	total := retire.Totals(o, b.Store)[self]
	for at, i := range own[:min(len(own), latestOwn)] {
		e := b.Store.Entry(i)
		held, _ := b.Store.Held(i)
		if held.Version != e.Version || b.Holder.Shelf.Commit(held) == nil {
			return
		}
		for _, version := range [...]item.Version{e.Version, b.Holder.Shelf.Commit(held).Parent} {
			if o.Covers(self, b.Store.Name(i), e.Key, version) {
				total ^= uint32(item.VersionHash(e.Key, version))
			}
		}
		if total == o.Totals[self] {
			b.Book.NoteOwnPast()
			for _, since := range own[:at+1] {
				b.recall(since)
			}
			return
		}
	}
}

// leaving is an owner's handover. Like any other holder, the bases count only by what they say while it runs.
type leaving struct {
	calledAt time.Duration
	shown    sparse.Set
}

func (b *Bases) isLeaving() bool { return b.now < b.leaving.calledAt+handoverLapse }

// unshown yields the pins at rest that the bases have yet to answer for in a handover.
func (b *Bases) unshown(yield func(store.Body) bool) {
	for pin := range b.resting {
		if !b.leaving.shown.Has(int(pin.Index)) && !yield(pin) {
			return
		}
	}
}

// renewLeaving reports whether two bases can be asked.
func (b *Bases) renewLeaving() bool {
	if !b.isLeaving() {
		b.leaving.shown = nil
		b.LookAgain()
	}
	b.leaving.calledAt = b.now
	return b.inReach() && b.way.flags == whole|paired
}
