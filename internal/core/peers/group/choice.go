package group

import (
	"math"
	"math/bits"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// A device joins a group whose mean bond with it reaches joinFit, and leaves one below leaveFit.
	joinFit, leaveFit = 0.7, 0.4
	// It gives up a group for a larger one that fits nearly as well, or for any that fits much better.
	mergeSlack, switchGain = 0.15, 0.3
	// A lone device joins a group of this size as soon as it is near, without waiting for a bond to grow.
	establishedSize = 4
	// A link supports joining if it is likely to last this long.
	supportHorizon = 5 * time.Minute
	supportChance  = 0.6

	// A wish must last this many seconds before the label changes. Soon after a start it
	// is a share of the time so far, so that the first groups form quickly.
	joinHold, leaveHold = 20.0, 30.0
	holdShare           = 12.0
	// Nothing is decided in the first seconds, before most neighbours have been heard twice.
	firstLook = 7.0
)

// candidate sums up some neighbours that wear one label.
type candidate struct {
	label      uint32
	heard      int
	claimed    int // sum of the sizes that they give
	bond, near float64
	supports   int
	lowest     item.DeviceID
}

// size counts the devices of a group that is not this device's, those out of earshot too.
func (c *candidate) size() float64 {
	return max(float64(c.heard), float64(c.claimed)/float64(c.heard))
}

// reconsider changes the label once another has been better for long enough, and reports whether it did.
func (g *Group) reconsider(now time.Duration) bool {
	age := g.links.Watched()
	if age < firstLook {
		return false
	}
	wish, hold := g.prefer()
	if g.wish == g.label {
		g.wishedAt = now
	}
	g.wish = wish
	if wish == g.label || (now-g.wishedAt).Seconds() < min(hold, (age-firstLook)/holdShare) {
		return false
	}
	g.label = wish
	return true
}

// survey sums up the neighbours by label. Those with this device's own are kin
// if it has kept close to them, and otherwise estranged.
func (g *Group) survey() (kin, estranged candidate, others []candidate) {
	kin.lowest, estranged.lowest = g.self, math.MaxUint32
	others = g.candidates[:0]
	for _, l := range g.links.Neighbours() {
		p := g.peer(l)
		var c *candidate
		switch {
		case p.size == 0:
			continue
		case p.label == g.label && l.Bond >= leaveFit:
			c = &kin
		case p.label == g.label:
			c = &estranged
		default:
			i := 0
			for i < len(others) && others[i].label != p.label {
				i++
			}
			if i == len(others) {
				others = append(others, candidate{label: p.label})
			}
			c = &others[i]
			if c.supports < 2 && l.Near >= joinFit && g.links.Lasts(l.ID, supportHorizon) >= supportChance {
				c.supports++
			}
		}
		c.heard++
		c.claimed += int(p.size)
		c.bond += l.Bond
		c.near += l.Near
		c.lowest = min(c.lowest, l.ID)
	}
	g.candidates = others
	return kin, estranged, others
}

// prefer returns the label that suits this device best now, and for how long it must do so.
func (g *Group) prefer() (label uint32, hold float64) {
	kin, estranged, others := g.survey()
	heard := float64(max(kin.heard+estranged.heard, 1))
	if label, ok := g.better((kin.bond+estranged.bond)/heard, others); ok {
		return label, joinHold
	}
	// A label that is worn by two separate bodies of devices is left to one of
	// them. All in the other work out the same new one, with no word between them.
	divided := kin.heard > 0 && estranged.heard >= max(2, kin.heard/2) && estranged.lowest < kin.lowest
	stray := kin.heard == 0 && estranged.heard > 0 && estranged.near/heard < leaveFit && len(g.members) > 1
	if divided || stray {
		return g.derivedLabel(kin.lowest), leaveHold
	}
	// Devices that join at the same moment can overfill a group, and then half of them leave together.
	if heard >= MaxMembers && (g.label^uint32(g.self))*spread>>31 == 1 {
		return g.derivedLabel(1), leaveHold
	}
	return g.label, 0
}

// spread is the multiplier of Fibonacci hashing.
const spread = 0x9e3779b1

func (g *Group) derivedLabel(salt item.DeviceID) uint32 {
	return (bits.RotateLeft32(g.label, 13) ^ uint32(salt)) * spread
}

// better returns the best of the other groups that this device would move to.
func (g *Group) better(ownFit float64, others []candidate) (label uint32, ok bool) {
	ownSize, alone := float64(len(g.members)), len(g.members) == 1
	best := 0.0
	for i := range others {
		c := &others[i]
		size := c.size()
		if size >= MaxMembers || c.near/size < joinFit {
			continue
		}
		fit := c.bond / size
		larger := size > ownSize || size == ownSize && c.label < g.label
		// No single link may hold a group together, unless the group is that link.
		lasting := c.supports >= min(2, c.heard) && fit >= joinFit
		merges := larger && size+ownSize <= MaxMembers && fit >= ownFit-mergeSlack
		switches := !alone && fit >= ownFit+switchGain
		adopted := alone && size >= establishedSize
		if (lasting && (merges || switches) || adopted) && c.bond > best {
			label, best = c.label, c.bond
		}
	}
	return label, best > 0
}
