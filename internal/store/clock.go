package store

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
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
	longestOff = 10 * year
	// Beyond latestEpoch device time starts again from 0, long before a sum of times could overflow.
	latestEpoch = 50 * year

	setBackNote = "clock-set-back"
)

// checkpoint ties device time to the wall clock.
type checkpoint struct {
	now  time.Duration
	wall time.Time
}

// Epoch returns device time at Open: that of the last checkpoint, plus the time
// since by the wall clock, if that can be true. It is 0 in a new folder. After
// decades it returns to 0, so a time that was kept in a note may lie beyond it.
func (s *Store) Epoch() time.Duration { return s.epoch }

// SetBackAt returns the Epoch of the latest Open at which the wall clock could not
// tell the time since the last checkpoint, or wire.LongAgo. Ages from before then are too short.
func (s *Store) SetBackAt() time.Duration {
	r := wire.NewReader(s.Note(setBackNote))
	if at := r.Int(); r.OK() {
		return time.Duration(at)
	}
	return wire.LongAgo
}

// resumeClock returns what the time spent switched off adds to the Guess of every age.
func (s *Store) resumeClock(last checkpoint, wall time.Time) Guess {
	off := wall.Sub(last.wall)
	guess := GuessFor(off)
	if off < -clockJump || off > longestOff {
		// Its low digits keep it apart from other devices' blind guesses, which are wrong by other amounts.
		off, guess = 0, blindGuess+Guess(uint32(wall.UnixMilli())^s.header.diskID)
		s.setNumberNote(setBackNote, int64(last.now))
	}
	s.checkpoint, s.epoch = last, last.now+max(0, off)
	s.clock = checkpoint{s.epoch, wall}
	return guess
}

// rewindClock moves device time back to 0 if wrong clocks have driven it far ahead. Ages stay the same.
func (s *Store) rewindClock() {
	if s.epoch >= 0 && s.epoch <= latestEpoch {
		return
	}
	s.shiftTimes(func(Index, item.Version) bool { return true }, -s.epoch)
	for n := range s.slots {
		s.slots[n].Since = 0
	}
	s.SetNote(setBackNote, nil)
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
