package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A neighbour that is heard but hears no question may keep its news from an island for as long as it stays.
// So its doubt has an alarm of its own, which goes as far as any, but never widens: it is only of the lots that the
// neighbour's tallies leave open, and of the versions below its highest. Nor does it date any gap back.

const (
	// Such a radio may pass from one device's earshot to the next, and none knows how long the others have heard it.
	// So one that has heard it for oneWayAfter keeps its gap for oneWayHeld after it was last heard, unless the news comes.
	// That is longer than doubtAfter, so each hearer's doubt lasts until the next one's has begun.
	oneWayAfter, oneWayHeld = 10 * time.Second, time.Minute
	// oneWayLasts is how long its origin stands by a renewal. A second origin's next one can count two steps later, and then has to cross a link.
	oneWayLasts = 3 * alarmStep
)

// oneWayAlarm is that alarm.
type oneWayAlarm struct {
	alarm
	upTo ceiling
}

// ceiling is the highest version that the news behind an alarm can be, and when its origin last said so.
type ceiling struct {
	version item.Version
	at      time.Duration
}

// raise keeps the highest of those that still stand.
func (c *ceiling) raise(now time.Duration, to ceiling) {
	if to.version > c.version && now <= to.at+alarmLasts || to.at > c.at && (to.version == c.version || now > c.at+alarmLasts) {
		*c = to
	}
}

// oneWayWord is that alarm and its all-clear as they travel.
type oneWayWord struct {
	raised, cleared *renewals
	upTo            ceiling
}

func (n *News) oneWayToTell(now time.Duration) (raised, cleared owners) {
	raised, cleared = n.oneWay.toTell(now, n.mendedAt)
	return raised, cleared &^ n.unasked
}

func (n *News) hasOneWayWord(now time.Duration) bool {
	raised, cleared := n.oneWayToTell(now)
	return raised|cleared != 0
}

func (n *News) writeOneWayWord(now time.Duration, w *wire.Writer) {
	a := &n.oneWay
	raised, cleared := n.oneWayToTell(now)
	a.write(now, w, raised)
	a.write(now, w, cleared)
	w.Uint(uint64(a.upTo.version))
	writeRenewal(now, w, max(a.upTo.at, now-maxRenewalAge))
}

func readOneWayWord(now time.Duration, r *wire.Reader) *oneWayWord {
	return &oneWayWord{readRenewals(now, r), readRenewals(now, r), ceiling{item.Version(r.Uint(uint64(item.MaxVersion))), readRenewal(now, r)}}
}

func (a *oneWayAlarm) take(now time.Duration, word *oneWayWord) {
	for lot := range word.raised.owners.each {
		a.alarm.take(now, lot, word.raised.at[lot])
		a.upTo.raise(now, word.upTo)
	}
}

// resumeOneWay follows a pause, which has shown no end of the cause. The alarm then stands as if another had raised it.
func (n *News) resumeOneWay(now time.Duration) {
	for lot := range n.beyondAsking.each {
		if n.oneWay.byLot[lot].renewedAt > now-maxClaim {
			n.oneWay.alarm.take(now, lot, now)
		}
	}
}

// hearOneWayWord takes a neighbour's alarm, unless that is known to lack old news of this device's, which may be all its cause.
// Nothing is known of the cause of one that has no ceiling, so that is always taken. A later release counts on this: see docs/code.md.
func (n *News) hearOneWayWord(now time.Duration, from item.DeviceID, theirs *state, word *oneWayWord) {
	if word.upTo.version == item.MaxVersion || theirs.mass > n.order.mass || n.lacksTheSame(now, theirs) {
		if n.oneWay.take(now, word); word.raised.owners != 0 && !n.leadsBeyond(from) {
			n.oneWay.tellings = 0
		}
	}
}

// mayBeBeyondAsking reports whether an owner's news may have long been on a device that hears no question. One that
// hears nobody recites what it holds. One that hears others sees no need to, so it may hold that of any lot which its tallies do not clear.
func (n *News) mayBeBeyondAsking(owner item.DeviceID, v item.Version) bool {
	return n.beyondAsking.has(owner) && v < n.oneWay.upTo.version || slices.Contains(n.deafAhead, owner)
}

// spell is a time through which something has been so of a link, but for moments.
type spell struct{ from, until time.Duration }

func (s *spell) note(now time.Duration, holds bool) (lasts bool) {
	if now >= s.until {
		s.from = now
	}
	if holds {
		s.until = now + credibleFor
	}
	return now < s.until
}

// weighOneWay notes the doubt that a neighbour casts which cannot be asked. Its filter can list this device by chance, and
// a few lost frames can make its link unsteady. So once begun, that doubt lasts until the news has come or oneWayHeld has passed.
func (n *News) weighOneWay(now time.Duration, g *gap, l *link.Link) {
	mayBeOneWay := false
	if l != nil {
		steady := n.Links.Steady(l) || n.Links.HeardWell(l)
		g.steady.note(now, steady)
		mayBeOneWay = now > g.steady.from+behindAfter && !l.Regard().Well
		if !l.HearsAnybody() {
			if steady && l.OneWay() && g.richer && now > g.since+doubtAfter {
				n.deafAhead = append(n.deafAhead, g.peer)
			}
			g.oneWayUntil = 0 // it recites what it holds
			return
		}
		// On busy air many do not hear this device for a while, but they hear its neighbours, who can ask them.
		// In a jam they hear none of those either, and calling each for a minute would keep the jam going.
		outsider := n.jam == 0 && mayBeOneWay && l.Unheard() && g.heardAt > g.since+oneWayAfter && n.Links.Covered(l.ID).Without(n.Links.MaskOf(l.ID)).Empty()
		if steady && (outsider || l.OneWay() && now > g.since+doubtAfter || now < g.oneWayUntil) {
			g.oneWayUntil = g.heardAt + oneWayHeld
		}
	}
	doubts := now < g.oneWayUntil && now > g.since+doubtAfter
	// An alarm that stands may be about this very neighbour, from before a restart.
	standing := n.oneWay.standing(now)
	if !doubts && (standing == 0 || !mayBeOneWay || g.agreed == nil) {
		return
	}
	asOf := now - doubtAfter
	if a := g.agreed; a != nil {
		a.clear(n.includedOf(a.last))
		asOf = min(asOf, max(a.heardAt, g.heardAt-quoteAfter)) // its last tally stands while it is not heard
	}
	open := ^g.agreed.since(asOf)
	if doubts {
		n.unasked |= open
	} else {
		open &= standing
	}
	if open != 0 {
		n.oneWay.raise(now, open, oneWayLasts)
		n.oneWay.upTo.raise(now, ceiling{g.agreed.highestSince(asOf), now})
	}
}
