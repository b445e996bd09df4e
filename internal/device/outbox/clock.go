package outbox

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/storage/store"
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
func (m moment) wasOffUntil(now moment) bool {
	return m.guessed == nil || *m.guessed != *now.guessed || m.time != nil && *m.time > *now.time // a new log has guessed nothing
}

// losesTime reports whether until leaves out a time that no clock could tell.
func (m moment) losesTime(now moment) bool {
	return m.guessed != nil && (*now.guessed - *m.guessed).AtLeast()
}

// handover is when a write's client first handed it over.
type handover struct {
	came       moment // on the clocks of the run that queued it, as in its file
	handedOver moment // on this run's
	guessed    bool   // only a wall clock tells how long ago
	lostTime   bool   // no clock tells all of that time
}

// handoverOf takes the date of an accepted write from the core, which knows of any earlier request for it.
func (o *Outbox) handoverOf(write writing.Request) handover {
	now, sent := now(o.host), o.host.Waiting(write.IdempotencyKey).Timing
	came := now.earlier(max(*now.time-sent.At, 0))
	return handover{came, came, sent.Trust < history.Measured, sent.Trust == history.SetBack}
}

func (h *handover) moveBack(by time.Duration) {
	h.came, h.handedOver = h.came.earlier(by), h.handedOver.earlier(by)
}

// dateEarlierRuns puts the writes from before this start on its clock.
func (o *Outbox) dateEarlierRuns() {
	now := now(o.host)
	later, logLost := *now.guessed, false
	for _, q := range slices.Backward(o.queue) {
		if guessed := q.came.guessed; guessed != nil { // which only grows, unless the device's time has started again
			logLost, later = logLost || *guessed > later, *guessed
		}
		q.guessed = q.guessed || q.came.wasOffUntil(now)
		q.lostTime = q.lostTime || logLost || q.came.losesTime(now)
		q.handedOver = now.earlier(q.came.until(now))
	}
}

// Waited returns the time since the write's client first handed it over, and what that rests on.
func (e Entry) Waited(clock Clock) (time.Duration, history.Trust) {
	trust := history.Measured
	if e.lostTime {
		trust = history.SetBack
	} else if e.guessed {
		trust = history.WallClock
	}
	return e.handedOver.until(now(clock)), trust
}

// dated returns the write with its age as of now.
func (e Entry) dated(clock Clock) writing.Request {
	write := e.Write
	waited, trust := e.Waited(clock)
	if write.SentWall, write.Waited = e.came.wall, waited; trust != history.Measured {
		write.Trust = trust
	}
	return write
}
