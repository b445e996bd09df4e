package outbox

import (
	"time"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/store"
)

// Clock is the device's.
type Clock interface {
	Wall() time.Time
	// Time goes on across restarts and suspensions, and does not jump when the wall clock is set.
	Time() time.Duration
	// Guessed grows at each start, by how far the time switched off rests on the wall clock.
	Guessed() store.Guess
}

// moment is a reading of the clocks. The files of earlier releases lack some.
type moment struct {
	wall    time.Time
	time    *time.Duration
	guessed *store.Guess
}

func now(clock Clock) moment { return moment{clock.Wall(), new(clock.Time()), new(clock.Guessed())} }

func (m moment) earlier(by time.Duration) moment {
	return moment{m.wall.Add(-by), new(*m.time - by), m.guessed}
}

// until goes by the wall clock only if the device's time is unknown, or has started again since.
func (m moment) until(now moment) time.Duration {
	if m.time != nil && (*m.time <= *now.time || m.losesTime(now)) {
		return max(*now.time-*m.time, 0)
	}
	return min(max(now.wall.Sub(m.wall), 0), schema.MaxRepeatAfter)
}

// wasOffUntil reports whether the device has started again since.
func (m moment) wasOffUntil(now moment) bool { return m.guessed == nil || *m.guessed != *now.guessed }

// losesTime reports whether until leaves out a time that no clock could tell.
func (m moment) losesTime(now moment) bool {
	return m.guessed != nil && (*now.guessed - *m.guessed).AtLeast()
}

// Waited returns the time since the write's client first handed it over, and what that rests on.
func (e Entry) Waited(clock Clock) (time.Duration, history.Trust) {
	now, trust := now(clock), history.Measured
	if e.lostTime || e.handedOver.losesTime(now) {
		trust = history.SetBack
	} else if e.wasOff || e.handedOver.wasOffUntil(now) || e.stamp.From == history.Unknown {
		trust = history.WallClock
	}
	return e.handedOver.until(now), trust
}
