package bases

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/core/catalog/retire"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// latestOwn bounds the writes that are taken back, and so the chance that a total of 32 bits matches by accident.
const latestOwn = 1024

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
