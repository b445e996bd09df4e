package bases

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/retire"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// latestOwn bounds the writes that are taken back, and so the chance that a total of 32 bits matches by accident.
const latestOwn = 1024

// ownWrite is one that has taken an item from a version to the next.
type ownWrite struct {
	index         store.Index
	version, over item.Version
	at            time.Duration
}

// recallLatestOwn spares what this device has written since an order was drafted, and before that came. A slow clock, or a write that may
// be a repeat, has a number under the limit. If its items add up to the order's total without those writes, the bases have nothing above them.
func (b *Bases) recallLatestOwn() {
	o, self := b.Book.Order(), b.Identity.DeviceID
	var left []ownWrite // each item's latest that has not been taken back, the latest last
	for i := range store.Index(b.Store.Len()) {
		if e := b.Store.Entry(i); b.Holder.Owns(i) && e.Version > 0 && o.UpTo(self, b.Store.Name(i)) > 0 {
			left = append(left, ownWrite{index: i, version: e.Version, at: e.SavedAt})
		}
	}
	byTime := func(p, q ownWrite) int { return cmp.Or(cmp.Compare(p.at, q.at), cmp.Compare(q.index, p.index)) }
	slices.SortFunc(left, byTime)
	total := retire.Totals(o, b.Store)[self]
	var since []store.Index
	for len(left) > 0 && len(since) < latestOwn {
		w := left[len(left)-1]
		i, e := w.index, b.Store.Entry(w.index)
		if left, since = left[:len(left)-1], append(since, i); w.version == e.Version {
			held, _ := b.Store.Held(i)
			if held.Version != e.Version || b.Holder.Shelf.Commit(held) == nil {
				return
			}
			w.over = b.Holder.Shelf.Commit(held).Parent
		}
		for _, version := range [...]item.Version{w.version, w.over} {
			if o.Covers(self, b.Store.Name(i), e.Key, version) {
				total ^= uint32(item.VersionHash(e.Key, version))
			}
		}
		if total == o.Totals[self] {
			b.Book.NoteOwnPast()
			for _, i := range since {
				b.recall(i)
			}
			return
		}
		if over, at, signed := b.Host.SignedOver(e.Key, w.over); signed {
			earlier := ownWrite{i, w.over, over, min(at, w.at)}
			place, _ := slices.BinarySearchFunc(left, earlier, byTime)
			left = slices.Insert(left, place, earlier)
		}
	}
}
