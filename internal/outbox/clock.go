package outbox

import (
	"time"

	"example.com/cairn/internal/api/schema"
)

// Clock is the device's.
type Clock interface {
	Wall() time.Time
	// Time goes on across restarts and suspensions, and does not jump when the wall clock is set.
	Time() time.Duration
}

// moment is a reading of both clocks.
type moment struct {
	wall time.Time
	time *time.Duration // nil in the files of earlier releases
}

func now(clock Clock) moment { return moment{clock.Wall(), new(clock.Time())} }

func (m moment) earlier(by time.Duration) moment { return moment{m.wall.Add(-by), new(*m.time - by)} }

// until goes by the wall clock only if the device's time is unknown, or has started again since.
func (m moment) until(now moment) time.Duration {
	if m.time != nil && *m.time <= *now.time {
		return *now.time - *m.time
	}
	return min(max(now.wall.Sub(m.wall), 0), schema.MaxRepeatAfter)
}

// Waited returns the time since the write's client first handed it over.
func (e Entry) Waited(clock Clock) time.Duration { return e.handedOver.until(now(clock)) }
