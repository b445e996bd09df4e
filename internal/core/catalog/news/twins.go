package news

import (
	"maps"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
)

// Gaps, tallies and claims go by name, so where two devices have one name, the word of one answers for the news of the other.
// Each run of such a name therefore has a clock of its own, and casts its doubt as an alarm, which nobody can answer.

type run struct {
	device item.DeviceID
	number uint32
}

// twinGap is open while this catalog is not known to include that of one of two twins.
type twinGap struct {
	theirs         state
	since, heardAt time.Duration
	live           bool // it is no recording of an earlier run
	twinned        bool // or it may only have lost its disk. The clock cannot wait for word of the other
}

// hearTwinState follows any state, and reports whether its sender has such a gap and has yet to prove that it is live.
func (n *News) hearTwinState(now time.Duration, from item.DeviceID, theirs *state, includes bool) (unproven bool) {
	l := n.Links.Link(from)
	if l == nil {
		return false
	}
	number, byTurns := l.Run()
	r, maybe, surely := run{from, number}, false, false
	if n.Twinned != nil {
		maybe, surely = n.Twinned(now, from)
	}
	if includes || !byTurns && !maybe {
		delete(n.twinGaps, r)
		return false
	}
	g, open := n.twinGaps[r]
	if !open || n.includes(&g.theirs) {
		g.since = now
	}
	g.theirs, g.heardAt, g.live = *theirs, now, g.live || n.Proven(from)
	g.twinned = byTurns || surely
	n.twinGaps[r] = g
	return g.twinned && !g.live
}

// weighTwinGaps is called once a second. Each of two runs that are heard by turns can be ignored for a while, so a gap outlasts a silence.
func (n *News) weighTwinGaps(now time.Duration) {
	maps.DeleteFunc(n.twinGaps, func(_ run, g twinGap) bool { return now > g.heardAt+maxClaim/2 })
	for _, g := range n.twinGaps {
		if g.twinned && g.live && now > g.since+doubtAfter && !n.includes(&g.theirs) {
			n.claims.Raise(now, claims.Alarm(now, uint32(allOwners), item.MaxVersion))
		}
	}
}
