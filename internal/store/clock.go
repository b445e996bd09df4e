package store

import (
	"time"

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

	setBackNote = "clock-set-back"
)

// checkpoint ties device time to the wall clock.
type checkpoint struct {
	now  time.Duration
	wall time.Time
}

// Epoch returns device time at Open: that of the last checkpoint, plus the time
// since by the wall clock, if that is positive. It is 0 in a new folder.
func (s *Store) Epoch() time.Duration { return s.epoch }

// SetBackAt returns the Epoch of the latest Open that found the wall clock behind
// the last checkpoint, or wire.LongAgo. Ages from before then are too short.
func (s *Store) SetBackAt() time.Duration {
	r := wire.NewReader(s.Note(setBackNote))
	if at := r.Int(); r.OK() {
		return time.Duration(at)
	}
	return wire.LongAgo
}

func (s *Store) resumeClock(last checkpoint, wall time.Time) {
	off := wall.Sub(last.wall)
	s.checkpoint, s.epoch = last, last.now+max(0, off)
	s.clock = checkpoint{s.epoch, wall}
	if off < -clockJump {
		var at wire.Writer
		at.Int(int64(s.epoch))
		s.SetNote(setBackNote, at)
	}
}

func (s *Store) clockJumped() bool {
	return (s.clock.wall.Sub(s.checkpoint.wall) - (s.clock.now - s.checkpoint.now)).Abs() > clockJump
}
