package outbox

import (
	"time"

	"example.com/cairn/internal/api/schema"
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

// losesTime reports whether until leaves out a time that no clock could tell.
func (m moment) losesTime(now moment) bool {
	return m.guessed != nil && (*now.guessed - *m.guessed).AtLeast()
}

// Waited returns the time since the write's client first handed it over, and whether that is only a lower bound.
func (e Entry) Waited(clock Clock) (_ time.Duration, atLeast bool) {
	now := now(clock)
	return e.handedOver.until(now), e.lostTime || e.handedOver.losesTime(now)
}
