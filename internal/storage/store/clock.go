package store

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// checkpointEvery bounds the running time that is forgotten if the wall
	// clock is set back while the device is off.
	checkpointEvery = 5 * time.Minute
	// clockJump is how far the wall clock may stray from device time unrecorded.
	clockJump = 500 * time.Millisecond
	// jumpRetry is how soon a failing disk is asked again to record that. Until it has, a crash would bend every age.
	jumpRetry = time.Second

	year = 365 * 24 * time.Hour
	// A longer time switched off means that the wall clock was unset, as on a board that starts in 1970.
	longestOff = 5 * year
	longestAge = 2 * longestOff
	// A wall clock that shows an earlier year than this has not been set, so it has not run either.
	firstYear = 2020
	// Beyond latestEpoch device time starts again from 0, long before a sum of times could overflow.
	latestEpoch = 50 * year

	leadNote = "clock-lead" // the wall clock's, before it was set back
)

// checkpoint ties device time to the wall clock.
type checkpoint struct {
	now  time.Duration
	wall time.Time
}

// lead is how far the wall clock is ahead of device time, in milliseconds.
func (c checkpoint) lead() int64 { return c.wall.UnixMilli() - c.now.Milliseconds() }

// timeOff is what a start makes of the time for which the device was switched off.
type timeOff struct {
	guess Guess // to add to that of every age
	// wayBack is the part of it that may only be a clock's return from having been set back. A lower bound must not count it.
	wayBack time.Duration
}

// Epoch returns device time at Open: that of the last checkpoint, plus the time
// since by the wall clock, if that can be true. It is 0 in a new folder. After
// decades it returns to 0, so a time that was kept in a note may lie beyond it.
func (s *Store) Epoch() time.Duration { return s.epoch }

func (s *Store) resumeClock(last checkpoint, wall time.Time) (t timeOff) {
	off, lead := wall.Sub(last.wall), s.numberNote(leadNote, last.lead())
	if t.guess = GuessFor(off); off < -clockJump || off >= longestOff {
		off, t.guess = 0, BlindGuess(uint32(wall.UnixMilli())^s.header.diskID)
		s.setNumberNote(leadNote, max(lead, last.lead()))
	} else if back := min(lead-last.lead(), off.Milliseconds()); back > 0 && 2*back >= lead-last.lead() { // a far shorter time is just time
		t.wayBack = time.Duration(back) * time.Millisecond
		s.setNumberNote(leadNote, lead-back)
	}
	s.checkpoint, s.epoch = last, last.now+max(0, off)
	s.clock = checkpoint{s.epoch, wall}
	return t
}

// rewindClock moves device time back to 0 if wrong clocks have driven it far ahead. Ages stay the same.
func (s *Store) rewindClock() {
	if s.epoch >= 0 && s.epoch <= latestEpoch {
		return
	}
	s.shiftTimes(func(Index, item.Version, time.Duration) bool { return true }, -s.epoch)
	for n := range s.slots {
		s.slots[n].Since = 0
	}
	s.SetNote(leadNote, nil)
	if until := s.timeNote(unsureNote); until != wire.LongAgo {
		s.setNumberNote(unsureNote, int64(until-s.epoch))
	}
	s.epoch, s.clock.now, s.inspectedAt, s.flushes.due, s.log.mustRewrite = 0, 0, 0, 0, true
}

func (s *Store) clockJumped() bool {
	return (s.clock.wall.Sub(s.checkpoint.wall) - (s.clock.now - s.checkpoint.now)).Abs() > clockJump
}

func (s *Store) setNumberNote(key string, number int64) {
	var w wire.Writer
	w.Int(number)
	s.SetNote(key, w)
}

func (s *Store) numberNote(key string, otherwise int64) int64 {
	r := wire.NewReader(s.Note(key))
	if number := r.Int(); r.OK() {
		return number
	}
	return otherwise
}

func (s *Store) timeNote(key string) time.Duration {
	return time.Duration(s.numberNote(key, int64(wire.LongAgo)))
}
