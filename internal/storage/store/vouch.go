package store

import "slices"

// A start cannot tell what a killed process had made durable, so it syncs before it serves. A failing disk refuses that.
// So the log notes each pinned body once no crash can take its item back. Such a note is true even if it was never synced.

// takeVouchers adds those notes to the log's next records.
func (s *Store) takeVouchers(f *frameWriter, whole bool) {
	s.unvouched = slices.DeleteFunc(s.unvouched, func(id bodyID) bool {
		n := s.slotOf[id]
		if n == 0 || !s.isCurrentPin(s.slot(n)) {
			return true
		}
		if !s.mayVouch(id) {
			return false
		}
		if s.slot(n).vouched = true; !whole {
			f.voucher(s.Entry(id.index).Key, id.version)
		}
		return true
	})
	for n := 0; whole && n < len(s.slots); n++ {
		if body := &s.slots[n]; body.vouched {
			f.voucher(s.Entry(body.Index).Key, body.Version)
		}
	}
}

func (s *Store) isCurrentPin(body *slot) bool {
	return body.Role == Pinned && body.Version == s.Entry(body.Index).Version
}

func (s *Store) mayVouch(id bodyID) bool {
	n, e := s.slotOf[id], s.Entry(id.index)
	return n != 0 && s.settled && s.slot(n).Role == Pinned && e.Version == id.version && e.logged() && !e.is(unlinked) && !s.Writing(id.index)
}

func (s *Store) isVouched(i Index) bool {
	n := s.Entry(i).held
	return n != 0 && s.slot(n).vouched && s.isCurrentPin(s.slot(n))
}

// resumeVouchers takes those that Open has found.
func (s *Store) resumeVouchers(found map[versionID]bool) {
	for n := range s.slots {
		if body := &s.slots[n]; body.Role == Pinned {
			if body.vouched = found[versionID{s.Entry(body.Index).Key, body.Version}]; !body.vouched {
				s.unvouched = append(s.unvouched, body.id())
			}
		}
	}
}
