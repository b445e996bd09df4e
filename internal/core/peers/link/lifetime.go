package link

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// Every link's condition is noted this often, and its fate is then followed for this many steps.
	stepSeconds = 15.0
	followSteps = 20

	// A condition is a class of each: the link's age, its bond, and how close its ends are about to be.
	ageClasses, bondClasses, outlookClasses = 3, 3, 4
	conditions                              = ageClasses * bondClasses * outlookClasses

	lifetimeMemory = 3600.0 // seconds
	// People turn, so a course is followed for no more seconds than this.
	courseSeconds = 30.0
	// What is assumed of a condition weighs as much as this many links.
	assumedLinks = 10.0
)

// lifetimes holds a Kaplan-Meier life table for each condition: of the links that
// were in it, how many were still up each step later, and how many broke then.
// Links that never end, as within a crew, count as fully as those that do.
//
// A link's fate is booked to the conditions that it was in earlier, and not to its
// last. Links grow distant before they break, so close ones would seem immortal.
type lifetimes struct {
	table     [conditions][followSteps]struct{ atRisk, breaks float32 }
	sinceStep float64
}

// history is a link's conditions at the latest steps, newest first.
type history struct {
	conditions [followSteps]uint8
	steps      uint8
}

func (t *Table) condition(l *Link) (age, bond, outlook int) {
	switch {
	case l.Age >= 3*time.Minute:
		age = 2
	case l.Age >= 30*time.Second:
		age = 1
	}
	soon := l.Quality() / t.par
	soon *= soon
	if l.Located {
		metres := max(l.Distance, l.motion.offset.plus(l.motion.trusted(), courseSeconds).length())
		soon = clamp(1.25-metres/t.curve.reach, 0, 1)
	}
	return age, min(int(l.Bond*bondClasses), bondClasses-1), min(int(soon*outlookClasses), outlookClasses-1)
}

func conditionNumber(age, bond, outlook int) uint8 {
	return uint8((age*bondClasses+bond)*outlookClasses + outlook)
}

// followUp books another step survived by every link that is up.
func (t *Table) followUp(seconds float64) {
	s := &t.lifetimes
	if s.sinceStep += seconds; s.sinceStep < stepSeconds {
		return
	}
	s.sinceStep = 0
	const keep = 1 - stepSeconds/lifetimeMemory
	for c := range s.table {
		for step := range s.table[c] {
			if cell := &s.table[c][step]; cell.atRisk > 1 {
				cell.atRisk, cell.breaks = cell.atRisk*keep, cell.breaks*keep
			}
		}
	}
	for _, l := range t.neighbours {
		h := &l.history
		for step, c := range h.conditions[:h.steps] {
			s.table[c][step].atRisk++
		}
		copy(h.conditions[1:], h.conditions[:])
		h.conditions[0], h.steps = conditionNumber(t.condition(l)), min(h.steps+1, followSteps)
	}
}

// broke books the end of a link. That shows only after a step of silence, so it
// falls in the step before, which the link was already counted as at risk for.
func (s *lifetimes) broke(l *Link) {
	h := &l.history
	for step, c := range h.conditions[:h.steps] {
		if step == 0 {
			s.table[c][0].atRisk++
		}
		s.table[c][max(step-1, 0)].breaks++
	}
	*h = history{}
}

// Lasts returns the chance that the link to a device stays up for horizon more, or 0 if it is not up.
func (t *Table) Lasts(id item.DeviceID, horizon time.Duration) float64 {
	l := t.Link(id)
	if l == nil {
		return 0
	}
	age, bond, outlook := t.condition(l)
	// Until links have been seen to break, the closest are assumed to last half an hour, and the furthest a minute.
	assumedRisk := 0.25 / float64(int(1)<<(outlook+min(bond, outlook)))
	table := &t.lifetimes.table[conditionNumber(age, bond, outlook)]
	chance := 1.0
	for step, left := 0, horizon.Seconds()/stepSeconds; left > 0; step, left = step+1, left-1 {
		cell := table[step]
		risk := min((float64(cell.breaks)+assumedRisk*assumedLinks)/(float64(cell.atRisk)+assumedLinks), 1)
		if step == followSteps-1 {
			return chance * math.Pow(1-risk, left)
		}
		chance *= 1 - risk*min(left, 1)
	}
	return chance
}
