package store

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Guess is how much of an age was read off wall clocks, in milliseconds: the time
// that the devices which carried it spent switched off. Of two ages the one with the
// lower Guess is as a rule the better. Ages with the same Guess have come through the same
// starts, so they are wrong by the same amount. What stands for a time that no clock told is a multiple of
// blindStep, so that a wall clock's time still shows beside it.
type Guess int64

const (
	// Measured is the Guess of an age that only running clocks have counted.
	Measured Guess = 0
	// blindGuess stands for a start at which the wall clock told nothing.
	blindGuess = Guess(longestAge / time.Millisecond)
	// stoodGuess stands for one at which it may have stood still. It is more than any time off that is believed.
	stoodGuess       = blindGuess / 2
	blindStep  Guess = 1 << 16

	guessedNote = "guessed"
	unsureNote  = "unsure-until"
	bootNote    = "boot"
	// runsNote has what had been guessed in each of the latest maxRuns runs.
	runsNote, maxRuns = "guessed-in-runs", 32
)

// GuessFor returns the Guess of a time that a wall clock gave. It is never Measured.
func GuessFor(d time.Duration) Guess { return Guess(max(d.Milliseconds(), 1)) }

// BlindGuess returns the Guess of an age that is only a lower bound. The random number keeps it apart from others, which are short by other amounts.
func BlindGuess(random uint32) Guess { return blindGuess.apart(random) }

func (g Guess) apart(steps uint32) Guess { return (g/blindStep + 1 + Guess(steps)) * blindStep }

// OnWallClock reports whether some of an age was read off a wall clock. Even a lower bound is then too high if that clock had jumped.
func (g Guess) OnWallClock() bool { return g != Measured && (!g.AtLeast() || g%blindStep != 0) }

// Beats reports whether an age is better than one with another Guess. Of two lower bounds, one that cannot be too high is.
func (g Guess) Beats(other Guess) bool {
	if g.AtLeast() && other.AtLeast() && g.OnWallClock() != other.OnWallClock() {
		return other.OnWallClock()
	}
	return g < other
}

// AtLeast reports whether an age is only a lower bound, since it leaves out a time that no clock could tell.
func (g Guess) AtLeast() bool { return g >= stoodGuess }

// Guess returns how far the age of an item's version rests on wall clocks.
func (c *catalog) Guess(i Index) Guess { return c.guessed - c.measuredAt(i) }

// SetGuess corrects the Guess of a version, which Learn and Raise take to be Measured.
func (s *Store) SetGuess(i Index, g Guess) {
	s.setMeasuredAt(i, s.guessed-g)
	s.markUnlogged(i)
	if g.OnWallClock() {
		s.guessedUntil = max(s.guessedUntil, s.Entry(i).SavedAt)
	}
}

// SetMeasured gives an item's version the time that running clocks have kept for it. Its bodies keep their own.
func (s *Store) SetMeasured(i Index, savedAt time.Duration) {
	s.edit(i).SavedAt = savedAt
	s.SetGuess(i, Measured)
}

// AgeAtLeast reports whether the age of a version that was saved at this time is only a lower bound.
// Only the catalog's version has a Guess. Any other is in doubt if it was so then, or is from before a start that no clock could date.
func (s *Store) AgeAtLeast(i Index, v item.Version, savedAt time.Duration) bool {
	if v == s.Entry(i).Version {
		return s.Guess(i).AtLeast()
	}
	return savedAt <= s.timeNote(unsureNote) || slices.Contains(s.bounds(), versionID{s.Entry(i).Key, v})
}

// AgeGuessed reports in the same way whether an age rests on a wall clock, which may have changed while it was off.
func (s *Store) AgeGuessed(i Index, v item.Version, savedAt time.Duration) bool {
	if v == s.Entry(i).Version {
		return s.Guess(i).OnWallClock()
	}
	return savedAt <= max(s.guessedUntil, s.epoch)
}

func (s *Store) unsureUntil(at time.Duration) {
	// A body's time is cut to milliseconds, towards 0.
	s.setNumberNote(unsureNote, int64(max(s.timeNote(unsureNote), at+time.Millisecond)))
}

// unsureOfAll covers the versions that a start has found, and no later one.
func (s *Store) unsureOfAll() {
	latest := wire.LongAgo
	for i := range Index(s.count) {
		if e := s.Entry(i); e.Version > 0 {
			latest = max(latest, e.SavedAt)
		}
	}
	for n := range s.slots {
		if body := &s.slots[n]; body.file != "" {
			latest = max(latest, body.SavedAt)
		}
	}
	if latest > wire.LongAgo {
		s.unsureUntil(latest)
	}
}

// NoteBoot takes the name of the machine's present boot, if it has one, and whether its wall clock stops while it is off.
// If that clock may have stood still, the ages from before are lower bounds, and lose to those of a device whose clock ran.
func (s *Store) NoteBoot(boot string, clockStops bool) {
	sameBoot := boot != "" && string(s.Note(bootNote)) == boot
	if boot != "" {
		s.SetNote(bootNote, []byte(boot))
	}
	if clockStops && !sameBoot || s.clock.wall.Year() < firstYear {
		s.guessed += stoodGuess.apart(uint32(uint16(s.header.diskID))) // another board's has stood for another time
		s.setNumberNote(guessedNote, int64(s.guessed))
		s.unsureOfAll()
	}
}

// Redate moves the times at which the chosen items were saved, and gives them another Guess. A body
// above the catalog's version keeps its time, since it may have been written after whatever bent the item's.
// So does one below, unless that was this device's own clock.
func (s *Store) Redate(chosen func(Index) bool, by time.Duration, g Guess) {
	is := make([]bool, s.count) // the choice may depend on what changes here
	for i := range Index(s.count) {
		is[i] = chosen(i)
	}
	if by != 0 {
		runs, bounds := s.runs(), s.outdatedBounds()
		s.shiftTimes(func(i Index, v item.Version, _ time.Duration) bool {
			e := s.Entry(i)
			return is[i] && (v == e.Version || v < e.Version && slices.Contains(runs, s.measuredAt(i)))
		}, by)
		for _, body := range bounds {
			s.keepBound(body)
		}
	}
	for i := range Index(s.count) {
		if is[i] {
			s.SetGuess(i, g)
		}
	}
}

// runs returns the values of measuredAt that mean an age was right in an earlier run, and has only come through this device's starts since.
func (s *Store) runs() (guessed []Guess) {
	for r := wire.NewReader(s.Note(runsNote)); r.More(); {
		guessed = append(guessed, Guess(r.Int()))
	}
	return guessed
}

// OnOwnClock reports whether an item's age was right in an earlier run, and has since rested on this device's wall clock alone.
func (s *Store) OnOwnClock(i Index) bool { return slices.Contains(s.runs(), s.measuredAt(i)) }

func (s *Store) noteRun(guessed Guess) {
	var w wire.Writer
	runs := append(s.runs(), guessed)
	for _, g := range runs[max(len(runs)-maxRuns, 0):] {
		w.Int(int64(g))
	}
	s.SetNote(runsNote, w)
}

func (s *Store) shiftTimes(chosen func(Index, item.Version, time.Duration) bool, by time.Duration) {
	for i := range Index(s.count) {
		if e := s.Entry(i); chosen(i, e.Version, e.SavedAt) {
			s.edit(i).SavedAt += by
			s.markUnlogged(i)
		}
	}
	for n := range s.slots {
		if body := &s.slots[n]; body.file != "" && chosen(body.Index, body.Version, body.SavedAt) {
			s.retime(body, body.SavedAt+by)
		}
	}
}

// resumeAges adds a start's guess to every age, without a change to any entry.
func (s *Store) resumeAges(start timeOff) {
	s.guessed = Guess(s.numberNote(guessedNote, 0))
	for i := range Index(s.count) {
		s.guessed = max(s.guessed, s.measuredAt(i)) // in case damage took the note
	}
	if back := start.wayBack; back > 0 {
		s.shiftTimes(s.AgeAtLeast, back)
		s.unsureUntil(s.timeNote(unsureNote) + back)
	}
	s.noteRun(s.guessed)
	s.guessed += start.guess
	s.setNumberNote(guessedNote, int64(s.guessed))
	if s.rewindClock(); start.guess.AtLeast() {
		s.unsureOfAll()
	}
	for i := range Index(s.count) {
		// Such an age is wrong, and by an amount of its own: earlier builds counted each start in 1970 as decades.
		if e := s.Entry(i); e.Version > 0 && (e.SavedAt < s.epoch-longestAge || e.SavedAt > s.epoch+longestAge) {
			s.edit(i).SavedAt = s.epoch
			s.SetGuess(i, 2*blindGuess+Guess(uint32(e.Key)))
		}
	}
}

// age follows an entry's record. Without it, the age counts as guessed at every start so far.
func (f *frameWriter) age(e *Entry, measuredAt Guess) {
	if measuredAt != 0 {
		w := f.record(recordAge)
		w.Fixed(uint64(e.Key), 8)
		w.Uint(uint64(e.Version))
		w.Int(int64(e.SavedAt))
		w.Int(int64(measuredAt))
	}
}

func (c *catalog) replayAge(r *wire.Reader) {
	key, version, savedAt, measuredAt := item.Key(r.Fixed(8)), item.Version(r.Uint(uint64(item.MaxVersion))), r.Int(), r.Int()
	if i, known := c.Find(key); known && r.OK() {
		c.resumeAge(i, version, time.Duration(savedAt), Guess(measuredAt))
	}
}

// resumeAge gives a version the age in the log's latest record of it.
func (c *catalog) resumeAge(i Index, version item.Version, savedAt time.Duration, measuredAt Guess) {
	if c.Entry(i).Version == version {
		c.edit(i).SavedAt = savedAt
		c.setMeasuredAt(i, measuredAt)
	}
}
