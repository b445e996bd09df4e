package holding

import (
	"slices"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// An owner whose data is in memory always counts as low. Its version is saved only once two others have it,
// and until then whoever has not taken it keeps the version before.

// InMemory reports whether this device's store goes with the power.
func (d *Device) InMemory() bool { return d.inMemory }

// OnTwoOthers reports whether two other devices are known to have the latest that is here of an own item.
func (h *Holder) OnTwoOthers(key item.Key) bool { return h.Shelf.onTwoOthers(h.HeldOf(key)) }

// onTwoOthers needs no confirmation, since no third gives way beside an owner that is low.
func (s *Shelf) onTwoOthers(b store.Body) bool {
	return b.Role == store.Pinned && len(slices.DeleteFunc(s.others(b), s.fellows.isLost)) >= 2
}

// lacksSecondDisk reports whether an own item's latest version has yet to be saved for that reason.
func (s *Shelf) lacksSecondDisk(i store.Index) bool {
	return s.inMemory && s.Owns(i) && !s.Store.Entry(i).Deleted && !s.onTwoOthers(s.HeldOf(s.KeyOf(i)))
}

// outlasts reports whether a backup stays at the sight of its successor. It then goes on its owner's word, or when that is placed here.
func outlasts(held store.Body, successor *item.Commit) bool {
	return held.Role == store.Pinned && successor.Extra.Has(item.TagFromMemory) && !successor.Deleted
}

// pinInPlace keeps such a successor, since a copy may be evicted. A large one waits for its chunks.
func (s *Shelf) pinInPlace(held store.Body, successor *item.Sealed) error {
	if s.Chunks.Count(chunks.Parts(successor)).Lacking > 0 {
		return nil
	}
	return s.Install(store.Body{Index: held.Index, Partner: held.Partner, PartnerDisk: held.PartnerDisk, Since: s.Now}, life.Place, successor)
}

// holdBack notes a device that has been told to keep the version before. It cannot serve the latest until it is asked again.
func (s *Shelf) holdBack(i store.Index, id item.DeviceID) {
	if held, holds := s.Store.Held(i); holds {
		s.record(held).heldBack = append(Without(s.record(held).heldBack, id), id)
	}
}

// releaseHeldBack does that, once a body has a further holder.
func (s *Shelf) releaseHeldBack(b store.Body) {
	r := s.record(b)
	s.toCompare, r.heldBack = append(s.toCompare, r.heldBack...), nil
}

// tellOfFellow names a new holder to a partner behind a link, which cannot overhear it.
func (s *spread) tellOfFellow(b store.Body, id item.DeviceID) {
	if s.placer.Far != nil && s.placer.Far(b.Partner) {
		w := Message(opFellow, b.Partner, 0)
		s.idOf(b).Write(&w)
		w.Fixed(uint64(id), 4)
		s.broadcast(w)
	}
}

func (s *Shelf) hearFellow(m *Heard) {
	if b, id := s.Find(readVersionID(&m.Reader)), item.DeviceID(m.Fixed(4)); m.OK() && s.Bound(b) && b.Partner == m.From && id != s.Self {
		s.confirm(b, id, true)
	}
}
