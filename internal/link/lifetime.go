package link

import (
	"math"
	"math/bits"
	"time"

	"example.com/cairn/internal/item"
)

const (
	// Ages are banded by doubling: under 8 s, under 16 s, and so on.
	firstBandSeconds = 8
	ageBands         = 10
	// Links are told apart by how close their ends have kept.
	bondClasses = 4

	lifetimeMemory = 3600.0 // seconds
	// The assumed rate of breaking weighs as much as this many breaks.
	assumedBreaks = 1.0
)

// lifetimes is a life table, the banded form of the Kaplan-Meier estimate: for
// each age, the breaks seen and the seconds that links spent at risk. Links that
// are still up count too, or those within a crew, which never end, would be missing.
type lifetimes struct {
	cells      [bondClasses][ageBands]struct{ breaks, atRisk float64 }
	sinceDecay float64
}

func ageBand(age time.Duration) int {
	return min(bits.Len64(uint64(age/(firstBandSeconds*time.Second))), ageBands-1)
}

func bondClass(l *Link) int { return min(int(l.Bond*bondClasses), bondClasses-1) }

func (s *lifetimes) observe(l *Link, seconds float64) {
	cell := &s.cells[bondClass(l)][ageBand(l.Age)]
	cell.atRisk += seconds
	if !l.up {
		cell.breaks++
	}
}

func (s *lifetimes) tick(seconds float64) {
	if s.sinceDecay += seconds; s.sinceDecay < lifetimeMemory/60 {
		return
	}
	keep := math.Exp(-s.sinceDecay / lifetimeMemory)
	s.sinceDecay = 0
	for class := range s.cells {
		for band := range s.cells[class] {
			s.cells[class][band].breaks *= keep
			s.cells[class][band].atRisk *= keep
		}
	}
}

// survival returns the chance that a link of this class and age lasts for horizon seconds more.
func (s *lifetimes) survival(class int, age time.Duration, horizon float64) float64 {
	var hazard float64
	from := age.Seconds()
	until := from + horizon
	for band := ageBand(age); from < until; band++ {
		bandEnd := float64(int(firstBandSeconds) << band)
		to := min(bandEnd, until)
		if band == ageBands-1 {
			to = until
		}
		// With nothing seen yet, a link is expected to last a few times its age, and longer the closer it is.
		assumedLife := (60 + bandEnd) * float64(int(1)<<class)
		cell := s.cells[class][band]
		hazard += (to - from) * (cell.breaks + assumedBreaks) / (cell.atRisk + assumedBreaks*assumedLife)
		from = to
	}
	return math.Exp(-hazard)
}

// Lasts returns the chance that the link to a device stays up for horizon more, or 0 if it is not up.
func (t *Table) Lasts(id item.DeviceID, horizon time.Duration) float64 {
	l := t.Link(id)
	if l == nil {
		return 0
	}
	chance := t.lifetimes.survival(bondClass(l), l.Age, horizon.Seconds())
	if l.Located {
		chance *= t.staysInReach(l, horizon.Seconds())
	}
	return chance
}

// staysInReach discounts a link whose ends are on course to part.
func (t *Table) staysInReach(l *Link, horizon float64) float64 {
	const courseSeconds = 15 // people turn, so a course is followed no further than this
	ahead := l.motion.offset.plus(l.motion.trusted(), min(horizon, courseSeconds)).length()
	return clamp(1-(ahead-max(l.Distance, t.curve.reach))/(t.curve.reach/2), 0.05, 1)
}
