package store

import (
	"fmt"
	"slices"

	"example.com/cairn/internal/model/item"
)

// A stray is a body that a start could neither read nor find in the log. Only its file can tell
// its item's name, so that stays where it is, and is tried again like an unread body.
type stray struct {
	BodyFile
	sealed *item.Sealed // once it has been read
}

func (s *Store) takeStrayReads() (reads []reread) {
	for _, st := range s.strays {
		if s.clock.now >= s.rereadAt && st.sealed == nil && len(reads) < maxBatchSuspects {
			reads = append(reads, reread{slot: s.slotFor(st.BodyFile)})
		}
	}
	return reads
}

func (s *Store) finishStrayReads(b *Batch) {
	for _, r := range b.strayReads {
		at := slices.IndexFunc(s.strays, func(st stray) bool { return st.Name == r.file })
		if !r.tried || at < 0 {
			continue
		}
		st := s.strays[at]
		s.strays = slices.Delete(s.strays, at, at+1)
		if st.sealed, _ = s.check(&r.slot, st.Key, r.data, r.err); st.sealed != nil {
			s.hopeSince, s.inspectDue = s.clock.now, true
		} else if r.err == nil {
			s.report("%s is damaged, and left unused", st.Name)
			continue
		}
		s.strays = append(s.strays, st)
		s.delayRereads()
	}
}

// AdoptStrays holds the strays that have now been read. announce must tell the catalog of a version that is new to it.
func (s *Store) AdoptStrays(announce func(Listing, Guess) error) {
	s.strays = slices.DeleteFunc(s.strays, func(st stray) bool { return st.sealed != nil && s.adopt(st, announce) })
}

// adopt reports whether it is done with a stray.
func (s *Store) adopt(st stray, announce func(Listing, Guess) error) bool {
	body := s.slotFor(st.BodyFile)
	listing, guess := s.listingOf(&body, st.sealed)
	var err error
	if body.Role == Pending {
		_, err = s.Learn(listing)
	} else {
		err = announce(listing, guess)
	}
	i, known := s.Find(st.Key)
	if err != nil || !known || s.Writing(i) {
		return false
	}
	e := s.Entry(i)
	body.Index, body.outranked = i, body.Role == Pinned && body.Version < e.Version
	if same := s.slotOf[body.id()]; same != 0 && s.slot(same).Role != Copy {
		if s.slot(same).file != body.file {
			s.litter, s.mendDue = append(s.litter, body.file), true
		}
		return true
	}
	if body.Role == Pending && e.OwnerID == s.id.DeviceID { // it was never confirmed, and later writes have not waited for it
		s.enqueue(&change{index: i, was: []slot{body}, aside: true})
		return true
	}
	if body.outranked {
		body.Role = Displaced // only its commit can tell whether its owner had seen it
	}
	if held, holds := s.Held(i); holds && (body.Role == Pinned || held.Version == body.Version) {
		if held.Role != Copy {
			return false // the news has it replaced
		}
		s.takeOff(e.held, false)
	}
	s.regain(body)
	return true
}

// Strays counts the files that have yet to be read, and whose versions are neither held nor known to be outdated.
func (s *Store) Strays() (count int) {
	for _, st := range s.strays {
		i, known := s.Find(st.Key)
		if !known || s.slotOf[bodyID{i, st.Version}] == 0 && (st.Role.SetAside() || s.Entry(i).Version <= st.Version) {
			count++
		}
	}
	return count
}

func (s *Store) strayProblems() []string {
	if s.Strays() == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d bodies cannot be read, and the log does not have their names; they are tried again", s.Strays())}
}
