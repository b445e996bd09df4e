package tak

import (
	"time"

	"example.com/cairn/internal/apps/cot"
)

// clockSlack is the difference between two clocks that matters to no client.
const clockSlack = 5 * time.Second

// clock is a client's. A client judges staleness by it, and a device's own may never have been set.
type clock struct {
	ahead time.Duration // of this device's
	known bool          // otherwise it is that of the last client that has shown its own, if any
}

// setClock takes an event that the client has just made by itself.
func (c *session) setClock(e event) {
	ahead := time.Until(e.Moment("time"))
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.clock.known || (ahead-c.clock.ahead).Abs() > clockSlack {
		c.clock = clock{ahead, true}
		c.server.clientsAhead.Store(int64(ahead))
		nudge(c.wake)
	}
}

func (c *session) itsClock() clock {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clock.known && !c.isGateway { // whose first report may be an old one of somebody else
		return c.clock
	}
	return clock{ahead: time.Duration(c.server.clientsAhead.Load())}
}

// madeAt returns the earliest and the latest that the client's clock may have said when an entry was made.
// One that has not shown its clock may agree with this device's other clients, or with the entry's writer.
func (k clock) madeAt(e *entry) (earliest, latest time.Time) {
	made := time.Now().Add(-time.Since(e.made)).Add(k.ahead)
	if k.known {
		return made, made
	}
	if made.After(e.word.At) {
		return e.word.At, made
	}
	return made, e.word.At
}

// served returns an entry as a client gets it, dated no earlier than least.
func (k clock) served(e *entry, least time.Time) event {
	out, at, stale := e.Clone(), e.Moment("time"), e.Moment("stale")
	earliest, latest := k.madeAt(e)
	if e.isDevices {
		at = latest
		out.SetMoment("start", at)
	}
	switch {
	case e.word.Kind != cot.Track:
		stale = later(stale, later(time.Now(), latest.Add(time.Since(e.made))).Add(cot.StandsFor))
	case e.hasLapsed():
		stale = earliest.Add(min(e.word.Holds, time.Since(e.made)))
	default:
		stale = latest.Add(e.word.Holds)
	}
	if at = later(at, least); !at.Equal(e.Moment("time")) {
		out.SetMoment("time", at)
	}
	out.SetMoment("stale", stale)
	out.DropDetails("marti") // or a client that keeps it would send its edit only to those
	out.MarkAsSent()
	return out
}
