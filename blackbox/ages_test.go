package blackbox

import (
	"net/http"
	"testing"
)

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

// checkWithDee has bob show at 64 s that he has just been level with dee, whose disk is new at 55 s. It returns another item of hers.
func (s *sample) checkWithDee() (other int) {
	s.Items = append(s.Items, Item{dee, "other", 1, false})
	s.named["fresh"].NoFloor = true
	s.get("", 64, bob, forked, Exchange{Version: 80, Age: 4 * second, Checked: second, Content: sampleBody(6)})
	return len(s.Items) - 1
}

// serveOther has bob serve a version of that item, which gives only its age as the time since a check.
func (s *sample) serveOther(other int, savedAt Millis) {
	s.put("", savedAt, other, 20, Exchange{Status: http.StatusCreated, Version: 85})
	age := (70 - savedAt) * second
	s.get("", 70, bob, other, Exchange{Version: 85, Age: age, Checked: age, Content: sampleBody(20)})
}

// restartAda returns a read which shows that she is level again, and gives only its age as the time since a check.
func (s *sample) restartAda() *Exchange {
	s.Faults = append(s.Faults, Fault{134 * second, "kill", ada, 0}, Fault{135 * second, "start", ada, 0})
	s.get("", 140, ada, hazard, Exchange{NoFloor: true, Version: 20, Age: 130 * second, Checked: 130 * second, Content: sampleBody(1)})
	return s.named[""]
}

func TestEdgesOfWhatAnOwnerVouchesFor(t *testing.T) {
	checkEdges(t, []edge{
		{"a check outlasts the disk that it was made with", "needless-doubt", broken, func(s *sample) {
			other := s.checkWithDee()
			s.get("", 45, bob, forked, Exchange{Version: 70, Age: 5 * second, Checked: second, Content: sampleBody(5)})
			s.doubt(80, bob, other)
		}},
		{"a new disk does not cover older versions", "needless-doubt", kept, func(s *sample) {
			other := s.checkWithDee()
			s.serveOther(other, 30)
			s.doubt(80, bob, other)
		}},
		{"but the one that it was checked for", "needless-doubt", broken, func(s *sample) { s.checkWithDee(); s.doubt(80, bob, forked) }},
		{"and younger ones", "needless-doubt", broken, func(s *sample) {
			other := s.checkWithDee()
			s.serveOther(other, 66)
			s.doubt(80, bob, other)
		}},
		{"an owner may doubt what it had before its disk", "needless-doubt", kept, func(s *sample) { s.doubt(150, dee, s.checkWithDee()) }},
		{"and an item whose write has long been unconfirmed", "needless-doubt", kept, func(s *sample) {
			s.leaveUnconfirmed(90, hazard)
			s.doubt(150, ada, hazard)
		}},
		{"but not sooner", "needless-doubt", broken, func(s *sample) { s.leaveUnconfirmed(110, hazard); s.doubt(150, ada, hazard) }},
		{"an owner that has restarted may await its holders", "needless-doubt", kept, func(s *sample) { s.restartAda(); s.doubt(150, ada, hazard) }},
		{"until it has vouched for an earlier version", "needless-doubt", broken, func(s *sample) {
			s.restartAda().Checked = 0
			s.doubt(199, ada, hazard)
		}},
		{"and never for one that it has saved since", "needless-doubt", broken, func(s *sample) {
			s.restartAda()
			s.put("", 145, hazard, 20, Exchange{Version: 25})
			s.doubt(150, ada, hazard)
		}},
		{"no word covers an age that cannot be known", "needless-doubt", kept, func(s *sample) { s.unsetClock(); s.doubt(150, ada, hazard) }},
		{"until it can", "needless-doubt", broken, func(s *sample) {
			s.unsetClock()
			s.get("", 20, ada, hazard, Exchange{Version: 20, Age: 10 * second, Content: sampleBody(1)})
			s.doubt(195, ada, hazard)
		}},
		{"a lost disk does not excuse a false check", "checked-too-lately", broken, func(s *sample) {
			s.wipe(25, ada)
			s.serveFirst(40, cy)
			s.named[""].Checked = second
		}},
		{"a later write may have the lower number", "checked-too-lately", kept, func(s *sample) {
			s.named["overwrite"].Version = 65
			s.get("", 64, bob, forked, Exchange{Version: 65, Age: 4 * second, Checked: second, Content: sampleBody(6)})
		}},
	})
}
