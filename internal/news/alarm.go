package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// alarmAfter is when a device tells the island that news is stuck.
	alarmAfter = 20 * time.Second
	// lastAlarmAfter is when it does so at the latest, since the alarm has still to cross the island.
	lastAlarmAfter = 50 * time.Second
	// An alarm's origin renews it every alarmStep, for alarmLasts at most. Each renewal is passed on at once.
	alarmLasts, alarmStep = 12 * time.Second, 4 * time.Second
	// A renewal that has been on its way for longer than maxRenewalAge is not taken.
	maxRenewalAge, renewalUnit = 30 * time.Second, 100 * time.Millisecond
	maxAlarmAge                = time.Hour
)

// renewal is an alarm as it travels.
type renewal struct {
	since time.Duration // when the news entered the island
	at    time.Duration // when the origin gave it
	lasts time.Duration
}

// grave reports whether the news is so late that those who lack it are in doubt.
func (r renewal) grave(now time.Duration) bool { return now > r.since+doubtAfter }

// alarm says that news exists which has not reached the devices that raise or pass it on.
// Only its origin renews it, so it cannot go round for ever.
type alarm struct {
	renewal  // the latest
	until    time.Duration
	raisedAt time.Duration
	aired    time.Duration // the time of the latest renewal that the neighbours have been told
}

func (a *alarm) age(now time.Duration) time.Duration {
	if now >= a.until {
		return 0
	}
	return now - a.since
}

// alarmedFor is the alarm's age, which stands still once late news may have answered it.
func (n *News) alarmedFor(now time.Duration) time.Duration {
	if a := &n.alarm; a.raisedAt < n.mendedAt {
		return min(a.age(now), n.mendedAt-a.since)
	}
	return n.alarm.age(now)
}

// writeAlarm keeps quiet about an alarm that late news may have answered since. Beside a catalog that is
// now complete, it would put in doubt everybody who has the same. While more keeps coming, that news tells its own lateness.
func (n *News) writeAlarm(now time.Duration, w *wire.Writer) {
	a := &n.alarm
	if a.age(now) < time.Second || a.raisedAt < n.mendedAt || now > a.at+maxRenewalAge {
		w.Age(0, time.Second)
		return
	}
	w.Age(a.age(now).Round(time.Second), time.Second)
	w.Uint(uint64((now - a.at + renewalUnit - 1) / renewalUnit)) // rounded up, or it would grow younger as it goes round
	w.Uint(uint64(a.lasts / time.Second))
	n.writeQuotes(now, w)
	a.aired = a.at
}

// heardAlarm is a neighbour's alarm. It lasts for no time if there is none.
type heardAlarm struct {
	renewal
	quotes []quote
}

func readAlarm(now time.Duration, r *wire.Reader) (raised heardAlarm) {
	if age := min(r.Age(time.Second), maxAlarmAge); age > 0 {
		raised.since, raised.at = now-age, now-time.Duration(r.Uint(uint64(maxRenewalAge/renewalUnit)))*renewalUnit
		raised.lasts = time.Duration(r.Uint(uint64(alarmLasts/time.Second))) * time.Second
		raised.quotes = readQuotes(now, r)
	}
	return raised
}

func (n *News) raise(now time.Duration, raised renewal, until time.Duration) {
	a := &n.alarm
	// Of two grave ones either will do. If the younger had to wait for the older to end, there would be a lull between them.
	same := (raised.since-a.since).Abs() < alarmStep || now < a.until && a.grave(now) && raised.grave(now)
	switch {
	case until <= now:
		return
	case same && raised.at < a.at+alarmStep-time.Second/2: // ticks differ, and frames wait in radios
		a.raisedAt = now
	case same:
		a.renewal, a.until, a.raisedAt = raised, max(a.until, until), now
	case now >= a.until || raised.since < a.since:
		*a = alarm{renewal: raised, until: until, raisedAt: now, aired: wire.LongAgo}
	}
	if n.owesAlarm(now) {
		n.levelDue = min(n.levelDue, now+n.turn(0, 1))
	}
}

// owesAlarm reports whether a renewal has yet to be passed on. In a crowd, some beacon is always about to do so.
func (n *News) owesAlarm(now time.Duration) bool {
	return now < n.alarm.until && n.alarm.aired < n.alarm.at && !n.Links.Crowded()
}

// hearAlarm takes up a neighbour's alarm, unless this catalog has old news that the neighbour's lacks. That may be just what it is waiting for.
func (n *News) hearAlarm(now time.Duration, from item.DeviceID, raised heardAlarm, theirs *state) {
	if raised.lasts == 0 || !n.Proven(from) {
		return
	}
	missed, includes := n.missedBy(*theirs)
	if !includes || slices.ContainsFunc(missed, func(c change) bool { return now > n.Store.Entry(c.index).SavedAt+freshFor }) {
		n.hearQuotes(now, from, raised.quotes)
		return
	}
	until := raised.at + raised.lasts
	if raised.grave(now) {
		until = now + 2*raised.lasts // so that a few lost frames do not lift the doubt, however far away its origin is
	}
	n.raise(now, raised.renewal, until)
	if a := &n.alarm; n.Links.Good().Without(n.Links.Covered(from)).Empty() && len(n.start.echoes) == 0 {
		a.aired, n.levelDue = max(a.aired, raised.at), wire.Never
	}
}
