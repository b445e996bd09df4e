// Package aim says where a saved version should be, given where it is. It is pure: package
// holding gathers the facts, and takes the steps in the order that this package gives them.
package aim

import (
	"cmp"
	"math"
	"time"
)

const (
	// A version is saved on two devices, and Safe on four: then even several losses at once seldom start a race (journal/four-holders.md).
	saved, Safe = 2, 4
	// In its lastMinute a device hands over before all copies.
	lastMinute = time.Minute
	// A sound holder fails with the chance deviceRisk, and a whole crew with crewRisk. Only their ratio matters.
	deviceRisk, crewRisk = 0.01, 0.0001
	// One that fades may yet outlast the wait for the air.
	fadingRisk = 0.5
	// Losses this close together count as one.
	sameLoss = 4 * time.Second
)

// Standing is how far a holder can be counted on. One that has walked out of reach is Sound.
type Standing uint8

// The standings.
const (
	Sound    Standing = iota
	Unproven          // nothing is against it, but another will not last, and it has yet to say that it stands in
	Silent            // it fell silent while it stood close by
	Missing           // the same, for long, and most who stood with it did not
	Unheard           // there has been no word of it for half an hour
	Fading            // its battery is low, or it is being switched off
	Crowded           // it has asked to be rid of the version
	Full              // the same, and its backups leave it no room to receive what it reads
	Leaving           // it hands over, and no device that stays has the version
)

// Lasts reports whether a holder is likely to be there when its version is needed.
func (s Standing) Lasts() bool { return s < Missing || s > Fading }

// Holder is a device that has a version pinned.
type Holder struct {
	Standing
	Left time.Duration // if it is Fading
}

// IsEnding reports whether it is in its last minute.
func (h Holder) IsEnding() bool { return h.Standing == Fading && h.Left < lastMinute }

// Version is what one device that has a version knows of it.
type Version struct {
	Holders []Holder      // this device among them, unless it has a mere copy
	Since   time.Duration // when it came to have them
	Air     int           // the bytes that another holder would cost: none if a neighbour has them
	Leads   bool          // it falls to this device to find another holder, if fewer than two are sound
	TopsUp  bool          // and also while it has too few to be Safe
	Backlog bool          // it is one of so many that their air would take hours
	Extra   bool          // it is a copy that is handed over, and its holders are elsewhere
}

// Step is what brings a version nearer to where it should be.
type Step uint8

// The steps.
const (
	Rest     Step = iota
	Pin           // here, since nobody has
	Second        // find a partner
	HandOver      // to a device that stays
	Move          // find a partner in place of the crowded one
	Third         // find one more holder
)

// Pace says which air a step may take.
type Pace uint8

// The paces, slowest first.
const (
	Idle  Pace = iota // what nobody else wants
	Fair              // what it wins among copies, as if it saved a few reads
	Ahead             // that of fetching ahead
	Soon              // all that repairs and writes leave
	Due               // whatever it needs for the promised minute
)

// Need is a step and its claim to the air.
type Need struct {
	Step
	Pace
	Race   time.Duration // if all its holders are going: the longer, the sooner it goes
	AtRisk bool          // it has two holders, but they are not both sound
	Short  bool          // nor are two known to last
	Abroad bool          // the Third is to be in another crew

	since       time.Duration // 0 unless it is Due
	air         int
	riskPerByte float64
}

// Of returns what a version needs next.
func Of(v Version) Need {
	n := Need{air: v.Air, riskPerByte: risk(v.Holders) / float64(v.Air+1)}
	switch count := len(v.Holders); {
	case count == 0:
		n.Step, n.Pace = Pin, Ahead
	case count < saved && !v.Extra:
		n.Step, n.Pace, n.since = Second, Due, v.Since
	case v.count(Leaving) > 0:
		n.Step, n.Pace = HandOver, Ahead
	case v.count(Full) > 0:
		n.Step, n.Pace = Move, Soon
	case v.count(Crowded) > 0:
		n.Step, n.Pace = Move, Ahead
	case v.Leads && (v.count(Sound) < saved || v.TopsUp && v.lasting() < Safe):
		n.Step, n.AtRisk, n.Short = Third, v.count(Sound) < saved, v.lasting()-v.count(Unproven) < saved
		likely := v.count(Sound) + v.count(Unproven)
		if v.TopsUp && !v.Backlog && v.lasting() < Safe {
			n.Pace = Fair
		}
		for _, h := range v.Holders {
			if n.AtRisk {
				n.Pace = max(n.Pace, h.pace(likely))
			}
		}
		if likely == 0 && v.count(Fading) > 0 {
			n.Race = race(n.riskPerByte)
		}
	}
	return n
}

// race ranks a version all of whose holders are going. Many devices then have such, and the air may not
// carry them all, so among those devices too the most risk per byte goes first.
func race(riskPerByte float64) time.Duration {
	const least, perDoubling, leastRiskPerByte = 12 * time.Second, 5 * time.Second, 2e-6
	return least + time.Duration(float64(perDoubling)*max(math.Logb(riskPerByte/leastRiskPerByte), 0))
}

// Abroad is the need of a version that only one crew has. A backlog would take the air of hours, so it gets only what is idle.
func Abroad(air int, backlog bool) Need {
	n := Need{Step: Third, Pace: Fair, Abroad: true, air: air, riskPerByte: crewRisk / float64(air+1)}
	if backlog {
		n.Pace = Idle
	}
	return n
}

func (v Version) lasting() (count int) {
	for _, h := range v.Holders {
		if h.Lasts() {
			count++
		}
	}
	return count
}

func (v Version) count(s Standing) (count int) {
	for _, h := range v.Holders {
		if h.Standing == s {
			count++
		}
	}
	return count
}

// pace is that at which a version gets another holder in this one's place, if it has fewer than two that are sound.
func (h Holder) pace(sound int) Pace {
	switch {
	case h.Standing == Missing, h.IsEnding(), h.Standing == Fading && sound == 0:
		return Soon
	case h.Standing == Fading:
		return Ahead
	case h.Standing == Unheard:
		return Fair
	}
	return Idle
}

// risk ranks versions by the chance that all their holders fail.
func risk(holders []Holder) float64 {
	chance := 1.0
	for _, h := range holders {
		if h.Standing <= Unproven {
			chance *= deviceRisk
		} else if h.Standing == Fading && !h.IsEnding() {
			chance *= fadingRisk
		}
	}
	return chance
}

// Compare puts first the faster pace, then what costs no air, then the earlier deadline, and then the most risk per byte.
func Compare(a, b Need) int {
	return cmp.Or(
		cmp.Compare(b.Pace, a.Pace),
		cmp.Compare(min(a.air, 1), min(b.air, 1)),
		cmp.Compare(a.since/sameLoss, b.since/sameLoss),
		cmp.Compare(b.riskPerByte, a.riskPerByte),
	)
}

// Presses reports whether a third is needed so much that any device is asked, whatever it said before, and a slow card is no reason to refuse.
func (n Need) Presses() bool { return n.AtRisk && n.Pace >= Ahead }

// Free reports whether the step takes only a handshake.
func (n Need) Free() bool { return n.air == 0 }
