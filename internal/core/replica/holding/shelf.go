package holding

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// setBackNotes are how earlier releases marked a body whose age came as a lower bound.
const setBackNotes = "set-back/"

// Shelf is the bodies that are not mere copies.
type Shelf struct {
	*Device
	Notices         *notices
	witnesses       *witnesses
	recital         recital
	inquiries       map[item.Key]inquiry      // see listed.go
	Records         map[store.Index][]*record // may name bodies that have gone
	scrubbed        int
	extra, unjudged marks       // of bodies that were handed over, see cargo.go
	entrusted       marks       // likewise
	third, fast     marks       // see thirds.go
	mates           marks       // for each device, a time up to which it may have been of the group or the crew
	fellows         *fellows    // the holders beside the partners
	neighbours      *neighbours // know the room and standing of each device nearby
	receipts        *receipts
	tally           tally
	swap            swap
	watch           watch
	thirdsAsked     thirdsAsked
	askedUntil      time.Duration // see awaitsThirds
	trimAgainAt     time.Duration // see trimThirds; 0 if none is due
	undone          uint64        // the store's count, when the records were made

	// These are made anew after a change, and never altered, so a caller may change the store while it ranges over them.
	fresh          bool
	changed        sparse.Set   // the items whose bodies are not yet listed as they are, while the rest are fresh
	kept, replaced []store.Body // only earlier releases have made replaced ones

	// For the next review of partners.
	toCompare []item.DeviceID
}

// record is what this run knows of a body, beyond what the store does.
type record struct {
	version item.Version
	commit  *item.Commit // nil until it has been read
	timing  history.Timing
	before  history.Trust // of its time at the start, if it was the highest version then
	latest  time.Duration // see Latest
	descent descent
	atStart bool // it was on the disk when this run began

	unconfirmed bool // it is a write that this run has taken, and has given no receipt for

	confirmed []fellow        // see reliance.go
	checking  time.Duration   // since when, see checkForLowPartners; wire.Never once it is found sound
	heldBack  []item.DeviceID // see memory.go
	named     naming
	askedAt   time.Duration // when a holder that was short of others last asked for it

	answerBy, askAgainAt time.Duration   // see thirds_ask.go
	awaited              []item.DeviceID // the partners that have yet to answer it
}

func newShelf(d *Device, notices *notices) *Shelf {
	s := &Shelf{Device: d, Notices: notices, witnesses: loadWitnesses(d.Store, d.Host.Flags, d.Rows(maxWitnesses)), Records: map[store.Index][]*record{}, undone: d.Store.Undone()}
	s.inquiries, s.fellows, s.neighbours = map[item.Key]inquiry{}, loadFellows(d), newNeighbours(s)
	s.watch.whole, s.fellows.changed = true, s.watch.add
	s.receipts, s.swap.offeredUntil, s.thirdsAsked = loadReceipts(d), d.Now, thirdsAsked{}
	s.loadHandedOver()
	for _, b := range slices.Concat(s.Bodies(), s.replaced) {
		// The store knows more of a version's age while it is the highest.
		if s.record(b).atStart = true; s.current(b) && s.Timing(b).Trust > history.SetBack {
			s.record(b).before = s.Timing(b).Trust
		}
	}
	for _, note := range slices.Sorted(maps.Keys(maps.Collect(s.Store.Notes(setBackNotes)))) {
		if id, _ := ParseNoteName(setBackNotes, note); s.Find(id).Version == 0 {
			s.Store.SetNote(note, nil)
		}
	}
	return s
}

// Changed has all bodies listed, counted and reviewed anew.
func (s *Shelf) Changed() { s.fresh, s.tally.counted, s.watch.whole = false, nil, true }

// wasUndone reports whether a disk error has taken changes back since the last call.
func (s *Shelf) wasUndone() bool {
	was := s.undone
	s.undone = s.Store.Undone()
	return was != s.undone
}

// Bodies lists all but the replaced, smallest first, which is the order that makes most of them safe soonest.
func (s *Shelf) Bodies() []store.Body {
	changed := s.changed
	if s.changed = nil; s.fresh && changed == nil {
		return s.kept
	} else if s.fresh && s.isLarge() && len(s.replaced) == 0 {
		s.kept = s.relisted(changed)
		return s.kept
	}
	s.fresh, s.kept, s.replaced = true, make([]store.Body, 0, len(s.kept)+1), nil
	for b := range s.Store.Bodies() {
		if b.Role == store.Copy || s.AtBases(b) && !s.Owns(b.Index) {
			continue
		}
		b = s.weighed(b)
		if s.record(b); b.Role == store.Replaced {
			s.replaced = append(s.replaced, b)
		} else if !s.AtBases(b) {
			s.kept = append(s.kept, b)
		}
	}
	slices.SortStableFunc(s.kept, bySize)
	return s.kept
}

func (s *Shelf) record(b store.Body) *record {
	records := s.Records[b.Index]
	at, found := slices.BinarySearchFunc(records, b.Version, func(r *record, v item.Version) int { return cmp.Compare(r.version, v) })
	if !found {
		records = slices.Insert(records, at, &record{version: b.Version, latest: s.listedBy(b)})
		s.Records[b.Index] = records
	}
	return records[at]
}

// Of returns an item's saved bodies, other than a copy, lowest version first.
func (s *Shelf) Of(i store.Index) (saved []store.Body) {
	s.Records[i] = slices.DeleteFunc(s.Records[i], func(r *record) bool {
		b, _ := s.Store.Body(i, r.version)
		if b.Role == store.Pinned || b.Role.SetAside() {
			saved = append(saved, b)
		}
		return b.Role == store.Copy
	})
	if len(s.Records[i]) == 0 {
		delete(s.Records, i)
	}
	if pin, rests := s.resting(i); rests && !slices.Contains(saved, pin) {
		saved = append(saved, pin)
	}
	return saved
}

func (s *Shelf) keepsAny(i store.Index) bool {
	_, rests := s.resting(i)
	return rests || len(s.Records[i]) > 0
}

func (s *Shelf) isDisplaced(b store.Body) bool { return b.Role == store.Displaced }

func (s *Shelf) HasDisplaced(i store.Index) bool { return slices.ContainsFunc(s.Of(i), s.isDisplaced) }

// listed reports whether people are shown a body as displaced. So is one that an earlier release has kept under a write.
func (s *Shelf) listed(b store.Body) bool {
	return s.isDisplaced(b) && !s.unjudged.has[s.idOf(b)] || b.Role == store.Replaced && b.Version < s.Store.Entry(b.Index).Version
}

// current reports whether b is pinned and the highest version known.
func (s *Shelf) current(b store.Body) bool {
	return b.Role == store.Pinned && b.Version == s.Store.Entry(b.Index).Version
}

// Bound reports whether b is one of the two holdings of its version.
func (s *Shelf) Bound(b store.Body) bool { return b.Role == store.Pinned || s.isDisplaced(b) }

// Find returns a version in whatever role it is here, or the zero Body.
func (s *Shelf) Find(id VersionID) (b store.Body) {
	if i, known := s.Store.Find(id.Key); known {
		b, _ = s.Store.Body(i, id.Version)
	}
	return s.weighed(b)
}

// afresh is Find for a body that was here.
func (s *Shelf) afresh(was store.Body) store.Body {
	b, _ := s.Store.Body(was.Index, was.Version)
	return s.weighed(b)
}

// Read returns a body, or nil if it is gone or damaged.
func (s *Shelf) Read(b store.Body) *item.Sealed {
	sealed, err := s.Store.Get(b.Index, b.Version)
	if err != nil && b.Role != store.Copy {
		s.Changed()
	}
	return sealed
}

// readSoon is Read for a caller that goes through many bodies, and must not hold up the device on a slow card.
// If that is slow to give one, the disk's thread reads it back, and so finds any damage.
func (s *Shelf) readSoon(b store.Body) (_ *item.Sealed, slow bool) {
	sealed, err := s.Store.GetSoon(b.Index, b.Version)
	if slow = errors.Is(err, disk.ErrSlow); slow && !s.wasJustRead(b, s.Now-auditEvery/2) {
		s.Store.ReadBack(b.Index, store.AtLeisure)
	} else if !slow && err != nil && b.Role != store.Copy {
		s.Changed()
	}
	return sealed, slow
}

func (s *Shelf) wasJustRead(b store.Body, since time.Duration) bool {
	held, _ := s.Store.Held(b.Index)
	return held.Version == b.Version && s.Store.SoundSince(b.Index, since)
}

// BodyOf returns a version if this device has it in any role, or as the news of a deletion.
func (s *Shelf) BodyOf(id VersionID) *item.Sealed {
	i, known := s.Store.Find(id.Key)
	if !known {
		return nil
	}
	if tombstone := s.Store.Tombstone(i); tombstone != nil && tombstone.Version == id.Version {
		return tombstone
	}
	return s.Read(s.Find(id))
}

// Commit returns a body's commit, or nil if it cannot be read.
func (s *Shelf) Commit(b store.Body) *item.Commit {
	r := &record{}
	if b.Role != store.Copy {
		r = s.record(b)
	}
	if r.commit == nil {
		if sealed := s.Read(b); sealed != nil {
			r.commit = CommitOf(sealed)
		}
	}
	return r.commit
}

// CommitOf returns a commit that does not keep its body in memory.
func CommitOf(s *item.Sealed) *item.Commit {
	c := s.Commit
	return &c
}

// Timing returns the best that this device knows of when a body's write was handed over.
func (s *Shelf) Timing(b store.Body) history.Timing {
	r, e := s.record(b), s.Store.Entry(b.Index)
	t := history.Timing{At: b.SavedAt, Trust: history.WallClock, Blur: s.Store.Blur(b.Index, b.Version)}
	if b.Version == e.Version {
		t.At = e.SavedAt
	} else if r.timing.Trust != 0 {
		return r.timing
	}
	switch {
	case b.Version == e.Version && s.Store.Guess(b.Index) == store.Measured:
		t.Trust = history.Measured
	case b.Version != e.Version && r.before != 0:
		t.Trust = r.before
	case s.Store.AgeAtLeast(b.Index, b.Version, t.At) || b.Version != e.Version && s.cameSetBack(b):
		t.Trust, t.OnWallClock = history.SetBack, s.Store.AgeGuessed(b.Index, b.Version, t.At)
	case s.Owns(b.Index) && (r.atStart || b.Version == e.Version && s.Store.OnOwnClock(b.Index)): // its news may have come before the start
		t.Trust = history.OwnClock
	}
	if r.timing.Trust >= t.Trust {
		return r.timing
	}
	return t
}

// Latest returns the time by which a body's write had been handed over, whatever any wall clock said.
func (s *Shelf) Latest(b store.Body) time.Duration {
	if t := s.Timing(b); t.Trust == history.Measured {
		return t.At + t.Blur
	}
	return min(s.record(b).latest, s.listedBy(b))
}

// listedBy is Latest by the catalog alone, which knows how much of its highest version's age is a guess.
func (s *Shelf) listedBy(b store.Body) time.Duration {
	e := s.Store.Entry(b.Index)
	if b.Version != e.Version {
		return s.Now
	}
	counted := max((s.Now-e.SavedAt).Milliseconds()-int64(s.Store.Guess(b.Index)), 0)
	return s.Now - time.Duration(counted)*time.Millisecond
}

// Date takes a time for a body, if that is better than the one that it has, and no worse than the one that it had at the start.
func (s *Shelf) Date(b store.Body, t history.Timing) {
	if t.Trust == history.WallClock && b.Version == s.Store.Entry(b.Index).Version && s.Timing(b).Trust == t.Trust {
		return // the catalog's is as good, and the news may yet correct that
	}
	if r := s.record(b); t.Trust > r.timing.Trust && t.Trust >= r.before {
		r.timing = t
	}
}

// cameSetBack reports whether a body's time was a lower bound when it was stored, which a restart must not make pass for sound.
func (s *Shelf) cameSetBack(b store.Body) bool {
	stored, _ := s.Store.Body(b.Index, b.Version)
	return stored.AtLeast || s.Store.Note(NoteName(setBackNotes, s.idOf(b))) != nil
}

// dateOutranked fixes the times of an item's older bodies, which a correction of the highest version's age would move.
func (s *Shelf) dateOutranked(i store.Index) {
	for _, b := range s.Of(i) {
		if b.Version < s.Store.Entry(i).Version {
			s.Date(b, s.Timing(b))
		}
	}
}

// Announce makes a saved version known, unless it already is.
func (s *Shelf) Announce(sealed *item.Sealed, t history.Timing) {
	if sealed.Version != s.Highest(sealed.Key()) { // or the catalog has an age of its own
		s.Store.NoteBlur(s.Now, sealed.Key(), sealed.Version, t.At, t.Blur)
	}
	if i, ok := s.Store.Find(sealed.Key()); ok {
		knowsBetter := s.Owns(i) && t.Trust == history.Measured && t.Blur == 0 && s.Store.Guess(i) != store.Measured // than the backup that has told of its write
		if e := s.Store.Entry(i); e.Version > sealed.Version || e.Version == sealed.Version && e.Deleted == sealed.Deleted && !knowsBetter {
			return
		}
	}
	guess := store.GuessFor(s.Now - t.At)
	switch t.Trust {
	case history.Measured:
		guess = store.Measured
	case history.SetBack:
		if guess = store.BlindGuess(s.Rand.Uint32()); t.OnWallClock {
			guess += store.GuessFor(0)
		}
	}
	l := store.ListingOf(sealed, t.At)
	l.Packed = s.Chunks.Packed(sealed)
	s.Host.Announce(l, guess)
}

// scrub reads a displaced body, as the store does the pinned ones, so that damage is found.
func (s *Shelf) scrub() {
	if displaced := slices.DeleteFunc(slices.Clone(s.Bodies()), func(b store.Body) bool { return b.Role != store.Displaced }); len(displaced) > 0 {
		s.scrubbed++
		s.Read(displaced[s.scrubbed%len(displaced)])
	}
}

// restore pins the bodies that were set aside for a version which the disk then failed to take.
func (s *Shelf) restore() {
	for _, i := range slices.Sorted(maps.Keys(s.Records)) {
		for _, b := range s.Of(i) {
			if _, holds := s.Store.Held(i); !holds && b.Version == s.Store.Entry(i).Version {
				_ = s.Move(b, life.Reinstate, nil) // the next recheck tries again
			}
		}
	}
}
