package news

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

// A few minutes apart from a busy incident leave thousands of versions to fetch. That takes only seconds of air, but over the
// poor link by which crews first meet, and beside senders that go back to their copies as soon as they are level themselves.
// journal/bugs/773 has what each part gains.
const (
	// backlogFrames is about what one answer takes.
	backlogFrames = noticesPerAnswer * usualNoticeBytes / noticeRoom
	// feedingLasts outlasts a hush, in which the next question may be the first to cross.
	feedingLasts = 3 * time.Second
	// A device that awaits a backlog repeats a question so many times as soon, and as often.
	pressingPace = 3
	// After a filter has gone unanswered, it sends those of so many ranges. Each is of use without the others.
	filtersOnRetry = 3
	// barrenFilters is how many ranges in a row must show nothing before a pass turns back.
	barrenFilters = 2
)

// awaitsBacklog reports whether a neighbour has the rest of a backlog that this device has begun on. That of a start has no deadline.
func (n *News) awaitsBacklog(now time.Duration, g *gap) bool {
	c := &n.compare
	begun := now < max(c.fedAt, c.farAt)+lateAfter && n.start.level
	return begun && g != nil && g.leads(now, n.order.mass) && now < g.heardAt+silentAfter && now < max(g.since, c.fedAt)+maxClaim
}

// backlogSince returns since when a backlog has been due to or from this device, or wire.Never. Both ends ask
// for room on the air, since the senders that drown a question drown its asker's need too.
func (n *News) backlogSince(now time.Duration) time.Duration {
	if p := &n.pages.proof; len(p.listing) > 0 {
		return p.beganAt - behindAfter
	}
	for _, g := range n.gaps.list {
		if g.counts && n.awaitsBacklog(now, g) {
			return g.since
		}
	}
	if now < n.feedingAt+feedingLasts {
		return n.feedingAt - behindAfter
	}
	return wire.Never
}

// pass is the filters' way down from the highest version. What a split or a lost frame leaves lacking is near the top, and a large
// catalog has hundreds of ranges below that. So a pass that finds no more begins again.
// Each goes further than the last, and twice as far if that has found nothing.
type pass struct {
	high         bound // where the next filter begins; after the bottom, that is the top
	depth, limit int   // in filters
	fruitful     bool
}

func (p *pass) advance(low bound, found bool) {
	if p.high, p.depth = low, p.depth+1; found || p.limit == 0 {
		p.limit = max(p.limit, p.depth+barrenFilters)
	}
	p.fruitful = p.fruitful || found && p.depth > 1 // the first range has what is in flight
	if low == bottom || p.depth >= p.limit {
		*p = pass{limit: p.depth*(2-b2i(p.fruitful)) + 1}
	}
}

// Busy reports whether versions are coming at more than a few a second.
func (n *News) Busy(now time.Duration) bool { return n.busy(now) }
