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

	// takeOverAt is the oldest that a gap is when it comes back from those who attended to its neighbour.
	// With their doubtAfter, that makes the promised minute.
	takeOverAt = 20 * time.Second

	// A link that was sound must be poor both ways for this long before its gap is excused.
	credibleFor = 8 * time.Second

	// unheardFor is how long two devices that are both drowned are taken to have been together before either heard the other.
	// That cannot be known, so it is enough to put them in doubt as soon as their link has shown itself to be drowned.
	unheardFor = doubtAfter - link.SettlesIn
)

// evidence is what a gap says about the convergence promise. Its clock runs from the first sign of the gap, or earlier
// if the neighbour says so. Only that neighbour's word can set it back, and only unanswered calls can end it unheard.
type evidence struct {
	from      time.Duration
	excusedAt time.Duration // nothing sets it back further
	wellFrom  time.Duration // the same as far as this device hears: what it tells that neighbour
	credible  bool          // the link has been sound since then
	soundAt   time.Duration // when it last was
	live      bool          // it is no recording, which must not stop a whole island
	// A credible gap counts unless another neighbour stands for it. Who does keeps changing, so that must not reset its age.
	counts   bool
	attended bool // others have been seen to do so since its last state
	calls    int  // unanswered
	sudden   bool // it was already close when it was first sighted, and has not been level with this device since
	drowned  bool // its frames are known to have been lost to interference
}

// excuse notes a moment at which the link was too poor to join an island.
func (e *evidence) excuse(at time.Duration) {
	e.from, e.wellFrom, e.excusedAt = max(e.from, at), max(e.wellFrom, at), max(e.excusedAt, at)
	e.credible, e.counts, e.drowned, e.sudden = false, false, false, false
}

// Behind reports whether news is known to exist that has not arrived here. Only Tick changes it.
func (n *News) Behind() bool { return n.behindFor > behindAfter }

func (n *News) late() bool { return n.behindFor > overdueAfter }

// InDoubt reports whether the device Doubts any owner's items. Only Tick changes it.
func (n *News) InDoubt() bool { return n.inDoubt || len(n.deafAhead) > 0 }

// Doubts reports that the device may have lacked news of an owner's items for so long that its copies may not be served.
func (n *News) Doubts(owner item.DeviceID) bool {
	return n.inDoubt || slices.Contains(n.deafAhead, owner)
}

// weighGaps returns how long this device has been behind a neighbour, and raises the alarm.
func (n *News) weighGaps(now time.Duration) (behindFor time.Duration) {
	n.deafAhead = n.deafAhead[:0]
	for _, g := range n.gaps.list {
		l := n.Links.Link(g.peer)
		n.weighLink(now, g, l)
		// A link that works one way joins no island, so it says nothing of other owners' news.
		if l != nil && l.OneWay() {
			if g.counts = false; g.richer && n.Links.Steady(l) && now > g.since+doubtAfter {
				n.deafAhead = append(n.deafAhead, g.peer)
			}
			continue
		}
		if g.attended = g.attended || g.credible && n.attended(now, g, l); g.attended && (l == nil || !l.Good()) {
			g.from = max(g.from, now-takeOverAt)
		}
		if g.counts = g.credible && !g.attended && (l == nil || now <= g.since+behindAfter || n.stuck(now, g) || !n.bypassed(now, l)); !g.counts {
			continue
		}
		// A gap to more mass is surely still open. Any other may have been closed in a way that only a new state can show.
		age, heard := now-n.begun(g), l != nil && !l.Silent() && (g.theirs.mass > n.order.mass || now < g.heardAt+silentAfter)
		if heard && (g.richer || n.drowned(l)) || age > doubtAfter {
			behindFor = max(behindFor, age)
		}
		// An alarm stops a whole island and outlasts its cause, so one for a gap that may be empty, or whose neighbour may have left, waits.
		unanswered := heard && (g.theirs.mass > n.order.mass || g.richer && g.heardAt > n.mendedAt)
		if n.start.level && g.live && (unanswered && age > alarmAfter || (heard || g.drowned) && age > doubtAfter || age > lastAlarmAfter) {
			lasts := min(alarmLasts, n.callsLast(now, g))
			n.raise(now, renewal{since: now - age, at: now, lasts: max(lasts, alarmStep)}, now+lasts)
		}
	}
	return behindFor
}

// weighLink notes whether a gap's link may join the two in one island. A link that is down has said nothing to the contrary.
func (n *News) weighLink(now time.Duration, g *gap, l *link.Link) {
	if l == nil {
		return
	}
	regard := l.Regard()
	g.drowned = g.drowned && !n.Links.Far(l)
	firstHeard, levelAt := now-l.Age, n.gaps.included[g.peer].at
	g.sudden = g.sudden || l.Sudden() && levelAt < firstHeard && g.excusedAt < firstHeard
	near, live := regard.Well || n.Links.Close(l), g.richer || n.Proven(g.peer)
	// Among many, a poor link is only crowded out, and each neighbour was another chance for a first frame.
	smothered := g.sudden && l.Smothered() && n.Links.Close(l) && len(n.Links.Neighbours()) <= 2*maxNamed && !n.heardByOthers(g.peer)
	switch {
	case l.OneWay():
		if !n.sound(l) {
			g.excuse(now)
		} else if g.calls >= drownedCalls { // until then it may only be drowned
			g.from, g.credible = now, false
		}
	// A neighbour with less may yet have something that this device lacks. But it may also be a recording.
	// To disprove that takes frames both ways within a second, for which a smothered one cannot wait.
	case (near || n.sound(l)) && live || smothered:
		if !g.credible && !near {
			g.excuse(now - credibleFor) // it has only just begun to carry frames, and will now carry the news
		}
		if g.credible, g.soundAt, g.live = true, now, g.live || live; smothered {
			g.from = min(g.from, max(firstHeard-unheardFor, levelAt, n.start.at))
		}
	case regard.At > 0 && !regard.Well && !n.sound(l) && (!g.credible || now > g.soundAt+credibleFor):
		g.excuse(regard.At)
	}
}

// heardByOthers reports whether good neighbours have good links to a device, over which its news has had another way.
func (n *News) heardByOthers(id item.DeviceID) bool {
	return n.Links.Attended(id, func(item.DeviceID) bool { return true })
}

// sound reports whether this device's own measures put a neighbour within the reach of a good link.
func (n *News) sound(l *link.Link) bool { return l.Good() || n.Links.Steady(l) || n.Links.Close(l) }

// attended reports whether a neighbour that is seldom heard here is better heard by others, who get its news or raise the alarm.
func (n *News) attended(now time.Duration, g *gap, l *link.Link) bool {
	stale := now > g.heardAt+silentAfter
	if n.Links.Crowded() && n.Air.Hushed(now) {
		// No filter can list a crowd, and no hush hold its calls. But each of its devices is another chance to hear.
		return !g.richer || stale && (g.theirs.mass <= n.order.mass || l == nil || l.Silent())
	}
	// At a crowd's edge few links are good, but calls are still too rare to show in time that one with no more mass has left.
	if stale && g.theirs.mass <= n.order.mass && n.Air.Hushed(now) && len(n.Links.Neighbours()) > 2*maxNamed && unansweredCalls*n.callPause() > doubtAfter {
		return true
	}
	return (l == nil || !l.Good()) && n.Links.Attended(g.peer, func(via item.DeviceID) bool {
		return n.gaps.included[via].at > g.heardAt // this device has since had all that it has
	})
}

// stuck reports that news has surely been lacking for so long that no nearer neighbour can be relied on. One that is starting raises no alarm.
func (n *News) stuck(now time.Duration, g *gap) bool {
	return g.lead > n.order.mass && now > g.leadAt+alarmAfter
}

// bypassed reports whether a neighbour's news would also come through a nearer one, which has the better link to it and
// raises the alarm if that fails. The links that are left still join every island.
func (n *News) bypassed(now time.Duration, far *link.Link) bool {
	return slices.ContainsFunc(n.Links.Neighbours(), func(via *link.Link) bool {
		g := n.gaps.byPeer[via.ID]
		return link.Between(via, far) && now < via.HeardAt()+silentAfter && (g == nil || g.richer || now < g.since+overdueAfter)
	})
}
