package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A device that has itself seen cause for doubt raises the alarm, and all who have the same catalog pass it on.
// Only its origin renews it, so it cannot go round for ever. Once it stops, it gives the all-clear, which spreads among those who have all its news.
const (
	alarmStep = 4 * time.Second // between renewals
	// Renewals that are closer together are taken for one: ticks differ, and frames wait in radios.
	sameRenewal = alarmStep - time.Second/2
	// An origin stands by its last renewal for so long. By then another's has come, if the alarm has a second cause.
	renewalLasts = alarmStep * 3 / 2
	// Without an all-clear, others stand by it for alarmLasts, so that a few lost frames do not lift the doubt.
	alarmLasts = 24 * time.Second
	// Nothing is told of a renewal that is older than maxRenewalAge.
	maxRenewalAge, renewalUnit = 30 * time.Second, time.Second / 8
)

// lotAlarm is the alarm for one lot of owners.
type lotAlarm struct {
	renewedAt      time.Duration // by its origin
	takenAt, until time.Duration // here
	raisedAt       time.Duration // when this device last saw cause, or heard of it
	// The origin knows that the cause has ended once the renewal does, and others when they hear so. Otherwise it has only lapsed.
	endsClear bool
}

type alarm struct {
	byLot    [lots]lotAlarm
	until    time.Duration // none lasts longer
	tellings int           // that are owed ahead of the next beacon
	least    int           // that the links call for, as of the last tick
}

func newAlarm() (a alarm) {
	for lot := range a.byLot {
		a.byLot[lot].renewedAt = wire.LongAgo
	}
	return a
}

func (a *alarm) standing(now time.Duration) (doubted owners) {
	for lot := 0; lot < lots && now < a.until; lot++ {
		doubted |= owners(b2i(now < a.byLot[lot].until)) << lot
	}
	return doubted
}

// renewals is an alarm or an all-clear as it travels.
type renewals struct {
	owners owners
	at     [lots]time.Duration
}

func (a *alarm) write(now time.Duration, w *wire.Writer, of owners) {
	of.write(w)
	for lot := range of.each {
		writeRenewal(now, w, a.byLot[lot].renewedAt)
	}
}

func writeRenewal(now time.Duration, w *wire.Writer, at time.Duration) {
	w.Byte(byte((now - at + renewalUnit - 1) / renewalUnit)) // rounded up, or it would grow younger as it goes round
}

func readRenewal(now time.Duration, r *wire.Reader) time.Duration {
	return now - time.Duration(r.Byte())*renewalUnit
}

func readRenewals(now time.Duration, r *wire.Reader) *renewals {
	rs := &renewals{owners: readOwners(r)}
	for lot := range rs.owners.each {
		rs.at[lot] = readRenewal(now, r)
	}
	return rs
}

// toTell leaves out an alarm that late news may have answered since. Beside a catalog that is now complete, that
// would put in doubt everybody who has the same. While more keeps coming, that news tells its own lateness.
func (a *alarm) toTell(now, mendedAt time.Duration) (raised, cleared owners) {
	for lot, l := range a.byLot {
		if now <= l.renewedAt+maxRenewalAge {
			raised |= owners(b2i(now < l.until && l.raisedAt > mendedAt)) << lot
			cleared |= owners(b2i(now >= l.until && l.endsClear)) << lot
		}
	}
	return raised, cleared
}

func (a *alarm) renew(lot int, next lotAlarm) {
	l := &a.byLot[lot]
	if l.raisedAt = next.takenAt; next.renewedAt < l.renewedAt+sameRenewal {
		return
	}
	if a.tellings = max(a.tellings, a.least, 1); next.takenAt >= l.until {
		a.tellings = max(a.tellings, firstTellings)
	}
	next.raisedAt = next.takenAt
	*l, a.until = next, max(a.until, next.until)
}

// answeredBy returns the owners for which an all-clear is about the latest renewal.
func (a *alarm) answeredBy(allClear *renewals) (answered owners) {
	for lot := range allClear.owners.each {
		answered |= owners(b2i(allClear.at[lot]+sameRenewal > a.byLot[lot].renewedAt)) << lot
	}
	return answered
}

// clear takes an all-clear, once this catalog includes the state that it came with.
func (a *alarm) clear(heardAt time.Duration, answered owners) {
	for lot := range (a.standing(heardAt) & answered).each {
		if l := &a.byLot[lot]; l.takenAt <= heardAt {
			l.until, l.endsClear, a.tellings = heardAt, true, max(a.least, firstTellings)
		}
	}
}

// raise gives the alarm, or renews it.
func (a *alarm) raise(now time.Duration, doubted owners, lasts time.Duration) {
	for lot := range doubted.each {
		a.renew(lot, lotAlarm{renewedAt: now, takenAt: now, until: now + lasts, endsClear: true})
	}
}

// owesAlarm reports whether a renewal or an all-clear has yet to be passed on. In a crowd, some beacon is always about to do so.
func (n *News) owesAlarm() bool { return n.alarm.tellings+n.oneWay.tellings > 0 && !n.Links.Crowded() }

// planTelling has the state told ahead of the next beacon, if an alarm or the end of a doubt is to be passed on.
func (n *News) planTelling(now time.Duration) {
	if n.owesAlarm() || n.start.level && n.toldDoubted&^n.doubtedNow(now) != 0 {
		n.levelDue = min(n.levelDue, now+n.hop()+n.turn(0, 0.5))
	}
}

// lacksTheSame reports whether this device lacks whatever a neighbour waits for. If it has old news that the neighbour lacks, that may be just it.
func (n *News) lacksTheSame(now time.Duration, theirs *state) bool {
	missed, includes := n.missedBy(*theirs)
	return includes && !slices.ContainsFunc(missed, func(c change) bool { return now > n.Store.Entry(c.index).SavedAt+freshFor })
}

func (a *alarm) take(now time.Duration, lot int, renewedAt time.Duration) {
	a.renew(lot, lotAlarm{renewedAt: renewedAt, takenAt: now, until: now + alarmLasts})
}

func (n *News) hearAlarm(now time.Duration, from item.DeviceID, raised *renewals) {
	for lot := range raised.owners.each {
		n.alarm.take(now, lot, raised.at[lot])
	}
	if !n.leadsBeyond(from) {
		n.alarm.tellings = 0
	}
}
