package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/wire"
)

const (
	behindAfter = 5 * time.Second
	// alarmAfter is when a device tells the island that news is stuck.
	alarmAfter = 20 * time.Second
	// doubtAfter leaves 20 s of the convergence promise for the news to reach a neighbour, and for that to be heard.
	doubtAfter = 40 * time.Second
	// An alarm lasts this long after its origin last raised it, and is passed on whenever it has been extended by alarmStep.
	alarmLasts, alarmStep = 12 * time.Second, 4 * time.Second

	// A gap goes on counting for this long after its link has ceased to be steady.
	credibleFor = 8 * time.Second

	maxAlarmAge = time.Hour
)

// evidence is what a gap says about the convergence promise.
type evidence struct {
	credible   bool
	from       time.Duration // since when it has been, without a break
	credibleAt time.Duration
	// A credible gap counts unless a nearer neighbour stands for it. Who is nearer keeps changing, so that must not reset its age.
	counts bool
}

// alarm says that news exists which has not reached the devices that raise or pass it on.
// Only its origin extends it, so it cannot go round for ever.
type alarm struct {
	since, until time.Duration
	raisedAt     time.Duration
	airedUntil   time.Duration // as far as the neighbours have been told
}

func (a *alarm) age(now time.Duration) time.Duration {
	if now >= a.until {
		return 0
	}
	return now - a.since
}

// writeAlarm keeps quiet about an alarm that late news may have answered since. Beside a
// catalog that is now complete, it would put in doubt everybody who has the same.
func (n *News) writeAlarm(now time.Duration, w *wire.Writer) {
	a := &n.alarm
	if a.age(now) < time.Second || a.raisedAt < n.mendedAt {
		w.Age(0, time.Second)
		return
	}
	w.Age(a.age(now).Truncate(time.Second), time.Second)
	w.Uint(uint64((a.until - now) / time.Second))
	a.airedUntil = a.until
}

func readAlarm(now time.Duration, r *wire.Reader) (a alarm) {
	if age := min(r.Age(time.Second), maxAlarmAge); age > 0 {
		a.since, a.until = now-age, now+time.Duration(r.Uint(uint64(alarmLasts/time.Second)))*time.Second
	}
	return a
}

// Behind reports whether news is known to exist that has not arrived here. Only Tick changes it.
func (n *News) Behind() bool { return n.behindFor > behindAfter }

func (n *News) late() bool { return n.behindFor > overdueAfter }

// InDoubt reports whether the device Doubts any owner's items. Only Tick changes it.
func (n *News) InDoubt() bool { return n.inDoubt || len(n.unasked) > 0 }

// Doubts reports that the device may have lacked news of an owner's items for so long that its copies may not be served.
func (n *News) Doubts(owner item.DeviceID) bool {
	return owner != n.self && (n.inDoubt || slices.Contains(n.unasked, owner))
}

// weighGaps returns how long this device has been behind a neighbour, and raises the alarm.
func (n *News) weighGaps(now time.Duration) (behindFor time.Duration) {
	n.unasked = n.unasked[:0]
	for _, g := range n.gaps.list {
		// A link that works one way joins no island, so it says nothing of other owners' news.
		l := n.Links.Link(g.peer)
		if l == nil || l.OneWay() {
			if g.counts, g.credible = false, false; l != nil && g.richer && n.Links.Steady(l) && now > g.since+doubtAfter {
				n.unasked = append(n.unasked, g.peer)
			}
			continue
		}
		// A neighbour with less may yet have something that this device lacks. But it may also be a recording.
		if n.Links.Steady(l) && (g.richer || n.Proven(g.peer) && n.Links.Linked(g.peer, n.self)) {
			if g.credibleAt = now; !g.credible {
				g.from, g.credible = now, true
			}
		}
		g.credible = g.credible && now < g.credibleAt+credibleFor
		if g.counts = g.credible && (now <= g.since+behindAfter || !n.bypassed(now, l)); !g.counts {
			continue
		}
		age := n.openUntil(now, g, l) - g.from
		if g.richer || age > doubtAfter {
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

func (n *News) raise(now time.Duration, raised alarm) {
	a := &n.alarm
	switch {
	case now >= a.until || raised.since < a.since-alarmStep:
		*a = alarm{since: raised.since, until: raised.until, raisedAt: now, airedUntil: now}
	case raised.since < a.since+alarmStep && raised.until > a.until:
		a.since, a.until, a.raisedAt = raised.since, raised.until, now
	}
	if a.until >= a.airedUntil+alarmStep {
		n.levelDue = min(n.levelDue, now+n.turn(0, 1))
	}
}

// hearAlarm takes up a neighbour's alarm, unless this catalog has old news that the neighbour's lacks. That may be just what it is waiting for.
func (n *News) hearAlarm(now time.Duration, from item.DeviceID, raised alarm, theirs *state) {
	if raised.age(now) == 0 || !n.Proven(from) {
		return
	}
	missed, includes := n.missedBy(*theirs)
	if !includes || slices.ContainsFunc(missed, func(c change) bool { return now > n.Store.Entry(c.index).SavedAt+freshFor }) {
		return
	}
	n.raise(now, raised)
	if a := &n.alarm; n.Links.Good().Without(n.Links.Covered(from)).Empty() && len(n.start.echoes) == 0 {
		a.airedUntil, n.levelDue = max(a.airedUntil, raised.until), wire.Never
	}
}
