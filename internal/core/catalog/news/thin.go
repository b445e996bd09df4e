package news

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Among many neighbours somebody always makes up for a lost frame, and a poor link has a good one beside it.
// In a row of relays neither is so. There a device says things as often as its links need, and any usable link counts.

const (
	// untoldShare is how much of what is told may fail to cross a link.
	untoldShare = 0.05
	// maxTellings does for a loss of 60%.
	maxTellings = 6
)

// lifeline is the time through which a link has counted for want of good ones. It outlasts the link's own timeouts, which are frequent at such loss.
type lifeline struct {
	from, to time.Duration
	// No gap is held to a neighbour while it copies a catalog. If it ends up with news, that may have waited there since copyingAt.
	copyingAt time.Duration
}

// thinlyLinked reports whether this device has too few good links to pass anything on by them alone.
func (n *News) thinlyLinked() bool { return n.Links.Good().Count() < 2 }

// carries reports whether news is to cross a link.
func (n *News) carries(l *link.Link) bool {
	return !l.OneWay() && (n.sound(l) || n.thinlyLinked() && l.Quality() >= usableLink)
}

// measureLinks is called once a second. It finds how often to say a thing so that the worst link is likely to carry it.
func (n *News) measureLinks(now time.Duration) {
	worst := 1.0
	for _, l := range n.Links.Neighbours() {
		if !n.carries(l) {
			continue
		}
		if !n.Links.Close(l) { // or its loss is interference, which more frames would add to. The hushes are for that
			worst = min(worst, max(l.Quality(), usableLink))
		}
		if line := n.lifelines[l.ID]; line != nil {
			line.to = now
		} else if n.thinlyLinked() {
			n.lifelines[l.ID] = &lifeline{now, now, wire.Never}
		}
	}
	maps.DeleteFunc(n.lifelines, func(_ item.DeviceID, line *lifeline) bool { return now > line.to+claims.Lasts })
	alone := min(math.Log(untoldShare)/math.Log(1-worst), maxTellings)
	n.tellings = max(int(math.Round(alone*2/float64(n.rivals()+2))), 1)
}

// keepTelling has a device that knows of late news say its state every second, as often as its worst link needs.
// Each step towards doubt waits for a state to cross, and such a link can lose every beacon for a quarter of the promised minute.
func (n *News) keepTelling() {
	if n.tellings > 1 && n.late() {
		n.retellings = n.tellings
	}
}

// mayDateFromStart reports whether a gap's news may have been on its way ever since this relay was switched on. Relays that start
// together get level with each other's half-filled catalogs, so in their first minute a neighbour's own clock proves nothing.
func (n *News) mayDateFromStart(g *gap, line *lifeline) bool {
	return n.tellings > 1 && line.from < n.start.at+overdueAfter && g.since < n.start.at+maxClaim && line.to > g.since+behindAfter
}

// rivals is how many others could pass on what a neighbour has told: all but that one, and one to hear it.
func (n *News) rivals() int { return max(len(n.Links.Neighbours())-2, 0) }

// leadsBeyond reports whether this device has a link for news that a neighbour's frames do not make up for.
func (n *News) leadsBeyond(from item.DeviceID) bool {
	return slices.ContainsFunc(n.Links.Neighbours(), func(l *link.Link) bool {
		return l.ID != from && n.carries(l) && !n.Links.Linked(from, l.ID)
	})
}
