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
	// An alarm lasts this long after its origin last raised it, and is passed on whenever it has been extended by alarmStep.
	alarmLasts, alarmStep = 12 * time.Second, 4 * time.Second
	maxAlarmAge           = time.Hour
)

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
