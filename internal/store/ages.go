package store

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// Guess is how much of an age was read off wall clocks, in milliseconds: the time
// that the devices which carried it spent switched off. Of two ages the one with the
// lower Guess is the better. Ages with the same Guess have come through the same
// starts, so they are wrong by the same amount.
type Guess int64

const (
	// Measured is the Guess of an age that only running clocks have counted.
	Measured Guess = 0
	// blindGuess stands for a start at which the wall clock told nothing.
	blindGuess = Guess(longestOff / time.Millisecond)

	guessedNote = "guessed"
)

// GuessFor returns the Guess of a time that a wall clock gave. It is never Measured.
func GuessFor(d time.Duration) Guess { return Guess(max(d.Milliseconds(), 1)) }

// Guess returns how far the age of an item's version rests on wall clocks.
func (c *catalog) Guess(i Index) Guess { return c.guessed - c.Entry(i).measuredAt }

// SetGuess corrects the Guess of a version, which Learn and Raise take to be Measured.
func (c *catalog) SetGuess(i Index, g Guess) {
	c.Entry(i).measuredAt = c.guessed - g
	c.markUnlogged(i)
}

// DistrustTimeOff says that the wall clock may have stood still before this Open, so that
// the ages from before lose to those of any device whose clock runs while it is off.
func (s *Store) DistrustTimeOff() {
	s.guessed += blindGuess / 2
	s.setNumberNote(guessedNote, int64(s.guessed))
}

// Redate moves the times at which the chosen items were saved, and gives them another Guess. A body
// above the catalog's version keeps its time, since it may have been written after whatever bent the item's.
func (s *Store) Redate(chosen func(Index) bool, by time.Duration, g Guess) {
	is := make([]bool, s.count) // the choice may depend on what changes here
	for i := range Index(s.count) {
		is[i] = chosen(i)
	}
	if by != 0 {
		s.shiftTimes(func(i Index, v item.Version) bool { return is[i] && v <= s.Entry(i).Version }, by)
	}
	for i := range Index(s.count) {
		if is[i] {
			s.SetGuess(i, g)
		}
	}
}

func (s *Store) shiftTimes(chosen func(Index, item.Version) bool, by time.Duration) {
	for i := range Index(s.count) {
		if chosen(i, s.Entry(i).Version) {
			s.Entry(i).SavedAt += by
		}
	}
	for n := range s.slots {
		if body := &s.slots[n]; body.file != "" && chosen(body.Index, body.Version) {
			s.retime(body, body.SavedAt+by)
		}
	}
}

// resumeAges adds a start's guess to every age, without a change to any entry.
func (s *Store) resumeAges(start Guess) {
	noted := wire.NewReader(s.Note(guessedNote))
	s.guessed = Guess(noted.Int())
	for i := range Index(s.count) {
		s.guessed = max(s.guessed, s.Entry(i).measuredAt) // in case damage took the note
	}
	s.guessed += start
	s.setNumberNote(guessedNote, int64(s.guessed))
	s.rewindClock()
	for i := range Index(s.count) {
		// Such an age is wrong, and by an amount of its own: earlier builds counted each start in 1970 as decades.
		if e := s.Entry(i); e.Version > 0 && (e.SavedAt < s.epoch-longestOff || e.SavedAt > s.epoch+longestOff) {
			e.SavedAt = s.epoch - year
			s.SetGuess(i, 2*blindGuess+Guess(uint32(e.Key)))
		}
	}
}

// age follows an entry's record. Without it, the age counts as guessed at every start so far.
func (f *frameWriter) age(e *Entry) {
	if e.measuredAt != 0 {
		w := f.record(recordAge)
		w.Fixed(uint64(e.Key), 8)
		w.Uint(uint64(e.Version))
		w.Int(int64(e.SavedAt))
		w.Int(int64(e.measuredAt))
	}
}

func (c *catalog) replayAge(r *wire.Reader) {
	key, version, savedAt, measuredAt := item.Key(r.Fixed(8)), item.Version(r.Uint(uint64(item.MaxVersion))), r.Int(), r.Int()
	if i, known := c.Find(key); known && r.OK() && c.Entry(i).Version == version {
		c.Entry(i).SavedAt, c.Entry(i).measuredAt = time.Duration(savedAt), Guess(measuredAt)
	}
}
