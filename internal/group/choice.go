package group

import (
	"time"
)

var (
	// A device joins a group whose mean bond with it reaches joinFit, and leaves one below leaveFit.
	joinFit, leaveFit = 0.6, 0.3
	// It gives up a group for a larger one that fits nearly as well, or for any that fits much better.
	mergeSlack, switchGain = 0.2, 0.3
	// A link supports joining if it is likely to last this long.
	supportHorizon = time.Minute
	supportChance  = 0.5

	// A wish must last this long before the label changes. Soon after a start it
	// is a share of the time so far, so that the first groups form quickly.
	joinHold, leaveHold = 20 * time.Second, 40 * time.Second
	holdShare           = 12
	// Nothing is decided before most neighbours have been heard twice.
	firstLook = 6 * time.Second
)

// candidate sums up the neighbours that wear one label.
type candidate struct {
	label      uint32
	heard      int
	claimed    int // sum of the sizes that they give
	bond, near float64
	supports   int
}

// size counts the devices of a group that is not this device's, those out of earshot too.
func (c *candidate) size() float64 {
	return max(float64(c.heard), float64(c.claimed)/float64(c.heard))
}

// reconsider changes the label once another has been better for long enough, and reports whether it did.
func (g *Group) reconsider(now time.Duration) bool {
	age := now - g.startedAt
	if age < firstLook {
		return false
	}
	wish, hold := g.prefer(now)
	if g.wish == g.label {
		g.wishedAt = now
	}
	g.wish = wish
	if wish == g.label || now-g.wishedAt < min(hold, (age-firstLook)/time.Duration(holdShare)) {
		return false
	}
	g.label = wish
	return true
}

// survey sums up the neighbours by label, those with this device's own apart.
func (g *Group) survey() (own candidate, others []candidate) {
	others = g.candidates[:0]
	for _, l := range g.links.Neighbours() {
		p := g.peer(l)
		if p.size == 0 {
			continue
		}
		c := &own
		if p.label != g.label {
			i := 0
			for i < len(others) && others[i].label != p.label {
				i++
			}
			if i == len(others) {
				others = append(others, candidate{label: p.label})
			}
			c = &others[i]
		}
		c.heard++
		c.claimed += int(p.size)
		c.bond += l.Bond
		c.near += l.Near
		if c != &own && c.supports < 2 && l.Near >= joinFit && g.links.Lasts(l.ID, supportHorizon) >= supportChance {
			c.supports++
		}
	}
	g.candidates = others
	return own, others
}

// prefer returns the label that suits this device best now, and for how long it must do so.
func (g *Group) prefer(now time.Duration) (label uint32, hold time.Duration) {
	own, others := g.survey()
	ownSize := float64(len(g.members))
	ownFit := 0.0
	if own.heard > 0 {
		ownFit = own.bond / float64(own.heard)
	}
	label = g.label
	best := 0.0
	for i := range others {
		c := &others[i]
		size := c.size()
		// No single link may hold a group together, unless the group is that link.
		if c.supports < min(2, c.heard) || size >= MaxMembers || c.near/size < joinFit {
			continue
		}
		fit := c.bond / size
		larger := size > ownSize || size == ownSize && c.label < g.label
		alone := len(g.members) == 1
		switch {
		case alone && larger && (fit >= joinFit || size >= 3):
		case fit >= joinFit && larger && fit >= ownFit-mergeSlack:
		case fit >= joinFit && !alone && fit >= ownFit+switchGain:
		default:
			continue
		}
		if score := c.bond - leaveFit*size + size; score > best {
			label, best = c.label, score
		}
	}
	if label == g.label && own.heard > 0 && ownFit < leaveFit && len(g.members) > 1 {
		return uint32(g.self) + uint32(g.changes+1)*0x9e3779b1, leaveHold
	}
	return label, joinHold
}
