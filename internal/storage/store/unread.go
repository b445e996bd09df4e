package store

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// slowestReread bounds the pause between two tries, which grows since a bad sector can hold up the writes for seconds.
const slowestReread = time.Minute

// outrankedNotes name the pinned files that were outranked while unread. If the disk refuses to set one aside, nothing else tells a start
// that it has not been judged.
const outrankedNotes = "outranked/"

// unread is the bodies that the disk has failed to read. They count as lost, so that other devices make up for them.
// But a loose contact looks like a bad sector, so their files stay, and are tried again until something takes their place.
type unread struct {
	unreadBodies []slot // the next to be tried first
	strays       []stray
	regained     []Body // those that Regained has yet to return
	hopeSince    time.Duration
	rereadAt     time.Duration
}

// reread is a batch's try at one of them.
type reread struct {
	slot
	tried bool
	aside bool // it was read under the name of a damaged file
	data  []byte
	err   error
}

// Regained returns the bodies other than copies that were lost and have turned out to be sound since it was last called.
// They are held as before, or as displaced if a higher version has come since, and their partners may be out of date.
func (s *Store) Regained() []Body {
	regained := s.regained
	s.regained = nil
	return regained
}

// Unread returns the bodies that are still to be tried again, and whose place nothing has taken.
func (s *Store) Unread() (bodies []Body) {
	for _, body := range s.unreadBodies {
		if !body.outranked {
			bodies = append(bodies, body.Body)
		}
	}
	return bodies
}

// Misses reports whether a version should be on the disk, and is lost or cannot be read.
func (s *Store) Misses(i Index, version item.Version) bool {
	return slices.ContainsFunc(slices.Concat(s.missing, s.Unread()), func(b Body) bool { return b.id() == bodyID{i, version} })
}

func (s *Store) markUnread(n slotNumber) {
	i := s.slot(n).Index
	held, _ := s.Held(i)
	s.unreadBodies, s.hopeSince, s.rereadAt = append(s.unreadBodies, s.unshelve(n)), s.clock.now, s.clock.now
	s.announceChange(i, held)
}

// giveUpUnread takes the files of some of an item's unread bodies out of use for good.
func (s *Store) giveUpUnread(i Index, chosen func(Body) bool) {
	s.unreadBodies = slices.DeleteFunc(s.unreadBodies, func(old slot) bool {
		if old.Index != i || !chosen(old.Body) {
			return false
		}
		s.enqueue(&change{index: i, was: []slot{old}, aside: old.Role != Copy})
		return true
	})
}

// replaceUnread puts an unread body back for a moment, so that the new file of its version takes the place of its own.
func (s *Store) replaceUnread(id bodyID) {
	if at := slices.IndexFunc(s.unreadBodies, func(old slot) bool { return old.id() == id && !old.outranked }); at >= 0 {
		s.unreadBodies[at].wasUnread = true
		s.shelve(s.unreadBodies[at])
		s.unreadBodies = slices.Delete(s.unreadBodies, at, at+1)
	}
	s.giveUpUnread(id.index, func(old Body) bool { return old.id() == id })
}

// outrankUnread sets an item's unread body aside, since a higher version is to be served. A pinned one is
// still tried again, and comes back as displaced: only its commit can tell whether its owner had seen it.
func (s *Store) outrankUnread(i Index, by item.Version) {
	outranked := func(old Body) bool { return old.Index == i && old.Role.servable() && old.Version < by }
	at := slices.IndexFunc(s.unreadBodies, func(old slot) bool { return outranked(old.Body) })
	if at < 0 {
		return
	}
	old := s.unreadBodies[at]
	if s.giveUpUnread(i, outranked); old.Role == Pinned {
		s.SetNote(outrankedNotes+old.file, []byte{1})
		s.flushes.due = s.clock.now
		old.Role, old.outranked, old.vouched = Displaced, true, false
		s.unreadBodies = append(s.unreadBodies, old)
	}
}

func (s *Store) takeRereads() (rereads []reread) {
	bytes := 0
	for _, body := range s.unreadBodies {
		if s.clock.now < s.rereadAt || len(rereads) == maxBatchChanges || bytes >= maxBatchWriteBytes {
			break
		}
		rereads, bytes = append(rereads, reread{slot: body}), bytes+body.Bytes
	}
	return rereads
}

// runRereads stops at the first error of the medium.
func runRereads(folder disk.FS, rereads []reread) {
	for n := range rereads {
		r := &rereads[n]
		if r.data, r.err = folder.Reread(r.file); r.outranked && errors.Is(r.err, fs.ErrNotExist) {
			r.aside = true
			r.data, r.err = folder.Reread(r.file + damagedSuffix)
		}
		if r.tried = true; r.err != nil && !errors.Is(r.err, fs.ErrNotExist) {
			return
		}
	}
}

func (s *Store) finishRereads(b *Batch) {
	for _, r := range b.rereads {
		at := slices.IndexFunc(s.unreadBodies, func(body slot) bool { return body.file == r.file && body.Role == r.Role })
		if !r.tried || at < 0 || r.outranked && s.Writing(r.Index) {
			continue
		}
		if _, err := s.check(&r.slot, s.Entry(r.Index).Key, r.data, r.err); err == nil {
			s.unreadBodies = slices.Delete(s.unreadBodies, at, at+1)
			if r.aside {
				r.file += damagedSuffix
			}
			s.regain(r.slot)
		} else if r.err == nil {
			s.giveUpUnread(r.Index, func(body Body) bool { return body.Version == r.Version })
		} else {
			s.unreadBodies = append(slices.Delete(s.unreadBodies, at, at+1), r.slot)
		}
		s.delayRereads()
	}
}

func (s *Store) delayRereads() {
	s.rereadAt = s.clock.now + min((s.clock.now-s.hopeSince)/4, slowestReread)
}

func (s *Store) regain(body slot) {
	held, _ := s.Held(body.Index)
	if from := body.file; body.outranked {
		body.file, body.outranked = s.bodyName(s.Entry(body.Index).Key, &body.Body), false
		s.misnamed, s.mendDue = append(s.misnamed, renaming{body.id(), from, body.file}), true
	}
	s.shelve(body)
	s.hopeSince, s.inspectDue = s.clock.now, len(s.unreadBodies)+len(s.strays) > 0
	if body.Role != Copy {
		s.forgetMissing(body.Index, body.Version, body.Version)
		s.markBodyUnlogged(body.id())
		s.regained = append(s.regained, body.Body)
		s.problems = slices.DeleteFunc(s.problems, func(problem string) bool { return problem == s.describeLoss(body.Body) })
	}
	s.announceChange(body.Index, held)
}
