package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
)

const (
	behindAfter = 5 * time.Second
	// doubtAfter leaves 20 s of the convergence promise for the news to reach a neighbour, and for that to be heard.
	doubtAfter = 40 * time.Second

	// A gap goes on counting for this long after its link has ceased to be steady.
	credibleFor = 8 * time.Second
)

// evidence is what a gap says about the convergence promise.
type evidence struct {
	credible   bool
	from       time.Duration // since when it has been, without a break
	credibleAt time.Duration
	// A credible gap counts unless a nearer neighbour stands for it. Who is nearer keeps changing, so that must not reset its age.
	counts bool
}

// Behind reports whether news is known to exist that has not arrived here. Only Tick changes it.
func (n *News) Behind() bool { return n.behindFor > behindAfter }

func (n *News) late() bool { return n.behindFor > overdueAfter }

// InDoubt reports whether the device Doubts any owner's items. Only Tick changes it.
func (n *News) InDoubt() bool { return n.inDoubt || len(n.deafAhead) > 0 }

// Doubts reports that the device may have lacked news of an owner's items for so long that its copies may not be served.
func (n *News) Doubts(owner item.DeviceID) bool {
	return owner != n.self && (n.inDoubt || slices.Contains(n.deafAhead, owner))
}

// weighGaps returns how long this device has been behind a neighbour, and raises the alarm.
func (n *News) weighGaps(now time.Duration) (behindFor time.Duration) {
	n.deafAhead = n.deafAhead[:0]
	for _, g := range n.gaps.list {
		// A link that works one way joins no island, so it says nothing of other owners' news.
		l := n.Links.Link(g.peer)
		if l == nil || l.OneWay() {
			if g.counts, g.credible = false, false; l != nil && g.richer && n.Links.Steady(l) && now > g.since+doubtAfter {
				n.deafAhead = append(n.deafAhead, g.peer)
			}
			continue
		}
		// A neighbour with less may yet have something that this device lacks. But it may also be a recording.
		drowned := n.drowned(l) && (g.richer || n.Proven(g.peer))
		if drowned || n.Links.Steady(l) && (g.richer || n.Proven(g.peer) && n.Links.Linked(g.peer, n.self)) {
			if g.credibleAt = now; !g.credible {
				g.from, g.credible = now, true
			}
		}
		g.credible = g.credible && now < g.credibleAt+credibleFor
		if g.counts = g.credible && (now <= g.since+behindAfter || !n.bypassed(now, l)); !g.counts {
			continue
		}
		age := n.openUntil(now, g, l) - g.from
		if g.richer || drowned || age > doubtAfter {
			behindFor = max(behindFor, age)
		}
		unanswered := g.theirs.mass > n.order.mass || g.richer && g.heardAt > n.mendedAt
		if unanswered && age > alarmAfter && n.start.level && !l.Silent() {
			n.raise(now, alarm{since: now - age, until: now + alarmLasts})
		}
	}
	return behindFor
}

// openUntil returns how far a gap's age may be counted. One with more mass is surely still open. Any other may have been
// closed since in a way that the digest cannot show, so it waits for the neighbour's next state, which in a crowd can take a minute.
func (n *News) openUntil(now time.Duration, g *gap, l *link.Link) time.Duration {
	if g.theirs.mass > n.order.mass {
		return min(now, l.HeardAt()+silentAfter)
	}
	return min(now, g.heardAt+silentAfter)
}

// bypassed reports whether a neighbour's news would also come through a nearer one, which has the better link to it and
// raises the alarm if that fails. The links that are left still join every island.
func (n *News) bypassed(now time.Duration, far *link.Link) bool {
	return slices.ContainsFunc(n.Links.Neighbours(), func(via *link.Link) bool {
		g := n.gaps.byPeer[via.ID]
		return link.Between(via, far) && now < via.HeardAt()+silentAfter && (g == nil || g.richer || now < g.since+overdueAfter)
	})
}
