package air

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

// routeHops of a route share the air, since a sender is sensed about two hops away.
const routeHops = 3

// route is a transfer of which several hops are under way at once.
type route struct {
	until   time.Duration
	trainAt time.Duration // when this device last began to queue pieces
	train   int           // how many
}

func (c *route) sent(now time.Duration) {
	if now >= c.trainAt+tick {
		c.trainAt, c.train = now, 0
	}
	c.train++
}

// OnRoute says that this device is one hop of a route. Its frames then wait for the other hops, which is no reason to back off.
func (s *Scheduler) OnRoute(now time.Duration) { s.route.until = now + s.clock.period }

// RouteTurn returns when a route's first hop may queue its next piece, over a link of this quality. It has fewest rivals, so
// carrier sense would give it the others' air. It sends a tick's worth and waits, and such trains then seldom meet on their way.
func (s *Scheduler) RouteTurn(now time.Duration, quality float32) time.Duration {
	c := &s.route
	airtime := time.Duration(c.train) * s.frameTime
	if now >= c.until || airtime+s.frameTime <= tick {
		return wire.LongAgo
	}
	return c.trainAt + time.Duration(routeHops*quality*float32(airtime))
}
