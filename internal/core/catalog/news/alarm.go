package news

import (
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Claims are an addition to a state, and so may be lost on a device that does not know them. What stays true without them are
// two alarms, which say when the doubt of each lot was last renewed. One counts among devices with the same catalog,
// and the other everywhere, below a ceiling. Both are drawn from the claims, and are read only in a state that has none.

const renewalUnit = time.Second / 8

// alarm is one of them as it travels.
type alarm struct {
	lots    owners
	at      [lots]time.Duration
	ceiling item.Version
}

// alarmsOf sums up the claims of a state.
func alarmsOf(list []claims.Claim) (alike, everywhere alarm) {
	for _, c := range list {
		switch {
		case !c.CastsDoubt():
		case c.OneWay || c.Subject == claims.Nobody:
			everywhere.add(&c)
		default:
			alike.add(&c)
		}
	}
	return alike, everywhere
}

func (a *alarm) add(c *claims.Claim) {
	for lot := range owners(c.Lacking.Lots()).each {
		if a.lots>>lot&1 == 0 || c.Renewed > a.at[lot] {
			a.lots, a.at[lot] = a.lots|1<<lot, c.Renewed
		}
	}
	a.ceiling = max(a.ceiling, c.Below)
}

func (a *alarm) write(now time.Duration, w *wire.Writer) {
	a.lots.write(w)
	for lot := range a.lots.each {
		w.Byte(byte((now - a.at[lot] + renewalUnit - 1) / renewalUnit)) // rounded up, or it would grow younger as it goes round
	}
}

func readRenewal(now time.Duration, r *wire.Reader) time.Duration {
	return now - time.Duration(r.Byte())*renewalUnit
}

func readAlarm(now time.Duration, r *wire.Reader) alarm {
	a := alarm{lots: readOwners(r), ceiling: item.MaxVersion}
	for lot := range a.lots.each {
		a.at[lot] = readRenewal(now, r)
	}
	return a
}

// writeWithCeiling leaves the all-clear empty, so that the alarm can only lapse.
func (a *alarm) writeWithCeiling(now time.Duration, w *wire.Writer) {
	a.write(now, w)
	owners(0).write(w)
	w.Uint(uint64(a.ceiling))
	w.Byte(0)
}

func readAlarmWithCeiling(now time.Duration, r *wire.Reader) alarm {
	a := readAlarm(now, r)
	readAlarm(now, r)
	a.ceiling = item.Version(r.Uint(uint64(item.MaxVersion)))
	readRenewal(now, r)
	return a
}

// skipAcquittals passes over a part of a state that claims have replaced.
func skipAcquittals(r *wire.Reader) {
	for range r.Uint(32) {
		r.Raw(4 + massBytes)
		r.Age(renewalUnit)
	}
}

// claimsIn returns the claims that a state without any comes to. What has only come back from here is left out.
func (n *News) claimsIn(now time.Duration, from claims.Teller, quotes []quote, alike, everywhere alarm) (list []claims.Claim) {
	for _, q := range quotes {
		list = append(list, claims.Claim{
			Subject: q.peer, ID: claims.ID(item.Scramble(uint64(q.heardAt/(2*silentAfter))<<lots | uint64(q.lots))),
			First: q.since, AsOf: q.heardAt, Lacking: claims.InLots(uint32(q.lots)), Below: item.MaxVersion,
			Renewed: q.heardAt, Ripe: q.heardAt > q.since+doubtAfter,
		})
	}
	if alike.lots|everywhere.lots == 0 {
		return list
	}
	ownAlike, own := alarmsOf(n.claims.Open(now))
	for lot := range alike.lots.each {
		alike.lots &^= owners(b2i(!from.Alike || ownAlike.covers(&alike, lot) || own.covers(&alike, lot))) << lot
	}
	for lot := range everywhere.lots.each {
		everywhere.lots &^= owners(b2i(own.covers(&everywhere, lot))) << lot
	}
	return everywhere.appendClaims(alike.appendClaims(list))
}

func (a *alarm) covers(b *alarm, lot int) bool {
	return a.lots>>lot&1 != 0 && a.ceiling >= b.ceiling && a.at[lot]+claims.RenewEvery/2 > b.at[lot]
}

// appendClaims gives no lot a later renewal than its own, or one could keep another going round.
func (a alarm) appendClaims(list []claims.Claim) []claims.Claim {
	for first := range a.lots.each {
		var same owners
		for lot := range a.lots.each {
			same |= owners(b2i(a.at[lot] == a.at[first])) << lot
		}
		if a.lots &^= same; same != 0 {
			list = append(list, claims.Alarm(a.at[first], uint32(same), a.ceiling))
		}
	}
	return list
}
