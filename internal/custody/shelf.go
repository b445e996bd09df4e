package custody

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"example.com/cairn/internal/custody/life"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const setBackNotes = "set-back/"

// shelf is the bodies that are not mere copies.
type shelf struct {
	*device
	notices         *notices
	lists           *lists
	records         map[store.Index][]*record // may name bodies that have gone
	scrubbed        int
	extra, unjudged marks  // of bodies that were handed over, see cargo.go
	entrusted       marks  // likewise
	undone          uint64 // the store's count, when the records were made

	// These are made anew after a change, and never altered, so a caller may change the store while it ranges over them.
	fresh          bool
	kept, replaced []store.Body
	shared         map[item.DeviceID]int // bytes among the kept, by partner

	// For the next review of partners.
	toCompare []item.DeviceID
	toName    []*item.Commit // of backups that another run of their owner has replaced: it may lack the writes before them
}

// record is what this run knows of a body, beyond what the store does.
type record struct {
	version item.Version
	commit  *item.Commit // nil until it has been read
	timing  history.Timing
	before  history.Trust // of its time at the start, if it was the highest version then
	descent descent
	atStart bool // it was on the disk when this run began
}

func newShelf(d *device, notices *notices, l *lists) *shelf {
	s := &shelf{device: d, notices: notices, lists: l, records: map[store.Index][]*record{}, undone: d.store.Undone()}
	s.loadHandedOver()
	for _, b := range slices.Concat(s.bodies(), s.replaced) {
		// The store knows more of a version's age while it is the highest.
		if s.record(b).atStart = true; s.current(b) && s.timing(b).Trust > history.SetBack {
			s.record(b).before = s.timing(b).Trust
		}
	}
	for _, note := range slices.Sorted(maps.Keys(maps.Collect(s.store.Notes(setBackNotes)))) {
		if id, _ := parseNoteName(setBackNotes, note); s.find(id).Version == 0 {
			s.store.SetNote(note, nil)
		}
	}
	return s
}

func (s *shelf) changed() { s.fresh = false }

// wasUndone reports whether a disk error has taken changes back since the last call.
func (s *shelf) wasUndone() bool {
	was := s.undone
	s.undone = s.store.Undone()
	return was != s.undone
}

// bodies lists all but the replaced, smallest first, which is the order that makes most of them safe soonest.
func (s *shelf) bodies() []store.Body {
	if s.fresh {
		return s.kept
	}
	s.fresh, s.kept, s.replaced, s.shared = true, nil, nil, map[item.DeviceID]int{}
	for b := range s.store.Bodies() {
		if b.Role == store.Copy {
			continue
		}
		if s.record(b); b.Role == store.Replaced {
			s.replaced = append(s.replaced, b)
		} else {
			s.kept, s.shared[b.Partner] = append(s.kept, b), s.shared[b.Partner]+b.Bytes
		}
	}
	slices.SortStableFunc(s.kept, func(a, b store.Body) int { return cmp.Compare(a.Bytes, b.Bytes) })
	return s.kept
}

func (s *shelf) sharedBytes() map[item.DeviceID]int {
	s.bodies()
	return s.shared
}

func (s *shelf) record(b store.Body) *record {
	records := s.records[b.Index]
	at, found := slices.BinarySearchFunc(records, b.Version, func(r *record, v item.Version) int { return cmp.Compare(r.version, v) })
	if !found {
		records = slices.Insert(records, at, &record{version: b.Version})
		s.records[b.Index] = records
	}
	return records[at]
}

// of returns an item's saved bodies, other than a copy, lowest version first.
func (s *shelf) of(i store.Index) (saved []store.Body) {
	s.records[i] = slices.DeleteFunc(s.records[i], func(r *record) bool {
		b, _ := s.store.Body(i, r.version)
		if b.Role == store.Pinned || b.Role.SetAside() {
			saved = append(saved, b)
		}
		return b.Role == store.Copy
	})
	if len(s.records[i]) == 0 {
		delete(s.records, i)
	}
	return saved
}

func (s *shelf) keepsAny(i store.Index) bool { return len(s.records[i]) > 0 }

func (s *shelf) isDisplaced(b store.Body) bool { return b.Role == store.Displaced }

func (s *shelf) hasDisplaced(i store.Index) bool { return slices.ContainsFunc(s.of(i), s.isDisplaced) }

// listed reports whether people are shown a body as displaced. So is any that a deletion has not erased.
func (s *shelf) listed(b store.Body) bool {
	return s.isDisplaced(b) && !s.unjudged.has[s.idOf(b)] || b.Role == store.Replaced && s.store.Entry(b.Index).Deleted && b.Version < s.store.Entry(b.Index).Version
}

// current reports whether b is pinned and the highest version known.
func (s *shelf) current(b store.Body) bool {
	return b.Role == store.Pinned && b.Version == s.store.Entry(b.Index).Version
}

// bound reports whether b is one of the two holdings of its version.
func (s *shelf) bound(b store.Body) bool { return b.Role == store.Pinned || s.isDisplaced(b) }

// find returns a version in whatever role it is here, or the zero Body.
func (s *shelf) find(id versionID) (b store.Body) {
	if i, known := s.store.Find(id.key); known {
		b, _ = s.store.Body(i, id.version)
	}
	return b
}

// read returns a body, or nil if it is gone or damaged.
func (s *shelf) read(b store.Body) *item.Sealed {
	sealed, err := s.store.Get(b.Index, b.Version)
	if err != nil && b.Role != store.Copy {
		s.changed()
	}
	if errors.Is(err, store.ErrDamaged) && s.isDisplaced(b) && b.Partner != 0 {
		s.toCompare = append(s.toCompare, b.Partner)
	}
	return sealed
}

// bodyOf returns a version if this device has it in any role, or as the news of a deletion.
func (s *shelf) bodyOf(id versionID) *item.Sealed {
	i, known := s.store.Find(id.key)
	if !known {
		return nil
	}
	if tombstone := s.store.Tombstone(i); tombstone != nil && tombstone.Version == id.version {
		return tombstone
	}
	return s.read(s.find(id))
}

// commit returns a body's commit, or nil if it cannot be read.
func (s *shelf) commit(b store.Body) *item.Commit {
	r := &record{}
	if b.Role != store.Copy {
		r = s.record(b)
	}
	if r.commit == nil {
		if sealed := s.read(b); sealed != nil {
			r.commit = commitOf(sealed)
		}
	}
	return r.commit
}

// commitOf returns a commit that does not keep its body in memory.
func commitOf(s *item.Sealed) *item.Commit {
	c := s.Commit
	return &c
}

// timing returns the best that this device knows of when a body's write was handed over.
func (s *shelf) timing(b store.Body) history.Timing {
	r, e := s.record(b), s.store.Entry(b.Index)
	t := history.Timing{At: b.SavedAt, Trust: history.WallClock}
	if b.Version == e.Version {
		t.At = e.SavedAt
	} else if r.timing.Trust != 0 {
		return r.timing
	}
	switch {
	case b.Version == e.Version && s.store.Guess(b.Index) == store.Measured:
		t.Trust = history.Measured
	case b.Version != e.Version && r.before != 0:
		t.Trust = r.before
	case s.store.AgeAtLeast(b.Index, b.Version, t.At) || b.Version != e.Version && s.cameSetBack(b):
		t.Trust = history.SetBack
	case r.atStart && s.owns(b.Index):
		t.Trust = history.OwnClock
	}
	if r.timing.Trust >= t.Trust {
		return r.timing
	}
	return t
}

// date takes a time for a body, if that is better than the one that it has.
func (s *shelf) date(b store.Body, t history.Timing) {
	if r := s.record(b); t.Trust > r.timing.Trust {
		r.timing = t
	}
}

// noteSetBack records whether a body's time is from a clock that was set back, or a restart would make it pass for sound.
func (s *shelf) noteSetBack(b store.Body, setBack bool) {
	var note []byte
	if setBack {
		note = []byte{1}
	}
	s.store.SetNote(noteName(setBackNotes, s.idOf(b)), note)
}

func (s *shelf) cameSetBack(b store.Body) bool {
	return s.store.Note(noteName(setBackNotes, s.idOf(b))) != nil
}

// dateOutranked fixes the times of an item's older bodies, which a correction of the highest version's age would move.
func (s *shelf) dateOutranked(i store.Index) {
	for _, b := range s.of(i) {
		if b.Version < s.store.Entry(i).Version {
			s.date(b, s.timing(b))
		}
	}
}

// announce makes a saved version known, unless it already is.
func (s *shelf) announce(sealed *item.Sealed, t history.Timing) {
	if i, ok := s.store.Find(sealed.Key()); ok {
		if e := s.store.Entry(i); e.Version > sealed.Version || e.Version == sealed.Version && e.Deleted == sealed.Deleted {
			return
		}
	}
	guess := store.GuessFor(s.now - t.At)
	switch t.Trust {
	case history.Measured:
		guess = store.Measured
	case history.SetBack:
		guess = store.BlindGuess(s.rand.Uint32())
	}
	s.host.Announce(store.ListingOf(sealed, t.At), guess)
}

// scrub reads a displaced body, as the store does the pinned ones, so that damage is found.
func (s *shelf) scrub() {
	if displaced := slices.DeleteFunc(slices.Clone(s.bodies()), func(b store.Body) bool { return b.Role != store.Displaced }); len(displaced) > 0 {
		s.scrubbed++
		s.read(displaced[s.scrubbed%len(displaced)])
	}
}

// restore pins the bodies that were set aside for a version which the disk then failed to take.
func (s *shelf) restore() {
	for _, i := range slices.Sorted(maps.Keys(s.records)) {
		for _, b := range s.of(i) {
			if _, holds := s.store.Held(i); !holds && b.Version == s.store.Entry(i).Version {
				_ = s.move(b, life.Reinstate, nil) // the next recheck tries again
			}
		}
	}
}
