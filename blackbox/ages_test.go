package blackbox

import "testing"

// boundAge has cy mark the age of the hazard, which was written at 10 s.
func (s *sample) boundAge(at, age Millis) {
	s.get("", at, cy, hazard, Exchange{Version: 20, Age: age, AgeAtLeast: true, Content: sampleBody(1)})
}

// unsetClock puts cy's clock back while it is off. It starts at 105 s, and is with the others again from 130 s.
func (s *sample) unsetClock() {
	s.Faults = append(s.Faults, Fault{102 * second, "skew", cy, -365 * day})
}

func (s *sample) boundCheck() {
	s.serveFirst(110, cy)
	s.named[""].Checked, s.named[""].CheckedAtLeast, s.named[""].AgeAtLeast = second, true, true
}

func TestEdgesOfLowerBounds(t *testing.T) {
	checkEdges(t, []edge{
		{"an unset clock leaves a bound", "needless-bound", kept, func(s *sample) { s.unsetClock(); s.boundAge(110, 5*second) }},
		{"which may be far too low", "wrong-age", kept, func(s *sample) { s.unsetClock(); s.boundAge(110, 5*second) }},
		{"but only if it is marked", "wrong-age", broken, func(s *sample) { s.unsetClock(); s.boundAge(110, 5*second); s.named[""].AgeAtLeast = false }},
		{"it may be the true age", "bound-too-high", kept, func(s *sample) { s.unsetClock(); s.boundAge(110, 100*second) }},
		{"with the error of any age", "bound-too-high", kept, func(s *sample) { s.unsetClock(); s.boundAge(110, 102*second) }},
		{"it has 60 s to give way", "needless-bound", kept, func(s *sample) { s.unsetClock(); s.boundAge(185, 80*second) }},
		{"and no more", "needless-bound", broken, func(s *sample) { s.unsetClock(); s.boundAge(195, 90*second) }},
		{"a clock that changes on a running device leaves none", "needless-bound", broken, func(s *sample) {
			s.Faults = append(s.Faults, Fault{107 * second, "skew", cy, -day})
			s.boundAge(110, 5*second)
		}},
		{"nor one beside an empty disk", "needless-bound", broken, func(s *sample) { s.slowClock(); s.boundAge(60, 5*second) }},
		{"nor one before the write", "needless-bound", broken, func(s *sample) {
			s.unsetClock()
			s.named["delivered"].AgeAtLeast = true
		}},
		{"the time since a check may be a bound too", "checked-too-lately", kept, func(s *sample) { s.unsetClock(); s.boundCheck() }},
		{"but not without cause", "checked-too-lately", broken, (*sample).boundCheck},
		{"nor once the age is known", "checked-too-lately", broken, func(s *sample) { s.unsetClock(); s.boundCheck(); s.named[""].AgeAtLeast = false }},
	})
}
