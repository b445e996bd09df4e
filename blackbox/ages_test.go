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
		{"an undated key may have had a try that was lost", "needless-bound", kept, func(s *sample) { s.named["edit"].Key = "k"; s.boundAge(60, 50*second) }},
		{"a first try has had none", "needless-bound", broken, func(s *sample) {
			s.named["edit"].Key, s.named["edit"].First = "k", true
			s.boundAge(60, 50*second)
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

// checkAfterUnsetClock has a device show at 140 s that it has just been level with ada, by an item that is younger than cy's start.
func (s *sample) checkAfterUnsetClock(device int) {
	s.unsetClock()
	s.checkBy(device, 140)
}

// checkBy has a device show that it has just been level with ada, by an item that she wrote 5 s before. Its number is below the hazard's.
func (s *sample) checkBy(device int, at Millis) { s.checkByVersion(device, at, 5, 15) }

func (s *sample) checkByVersion(device int, at, age Millis, version int64) {
	s.put("", at-age, closed, 20, Exchange{Status: http.StatusCreated, Version: version})
	s.get("", at, device, closed, Exchange{NoFloor: true, Version: version, Age: age * second, Checked: second, Content: sampleBody(20)})
}

// checkByAnUndatedWrite gives the hazard's edit a key and no date, and returns it.
func (s *sample) checkByAnUndatedWrite() *Exchange {
	s.checkBy(dee, 140)
	s.named["edit"].Key = "k"
	return s.named["edit"]
}

func (s *sample) checkAfterRestart() {
	s.restartAda()
	s.checkByVersion(dee, 150, 7, 85)
}

// editAfterCheck has bob level with ada at 89 s. Cy is off from 100 to 105 s.
func (s *sample) editAfterCheck(at Millis) {
	s.checkBy(bob, 90)
	s.put("", at, hazard, 21, Exchange{Version: 25})
}

func TestEdgesOfWhatAnOwnerVouchesFor(t *testing.T) {
	checkEdges(t, []edge{
		{"a device that has been level does not join again", "needless-doubt", broken, func(s *sample) {
			s.checkBy(bob, 90)
			s.get("", 95, bob, closed, Exchange{Joining: true, Version: 15, Age: 10 * second, Checked: second, Content: sampleBody(20)})
		}},
		{"nor does it say so of a write", "needless-doubt", broken, func(s *sample) {
			s.get("", 135, ada, hazard, Exchange{NoFloor: true, Version: 20, Age: 100 * second, Content: sampleBody(2)})
			s.put("", 142, hazard, 9, Exchange{Joining: true, Version: 28, First: true})
		}},
		{"a read that is sent just before a start reaches the new process", "needless-doubt", kept, func(s *sample) {
			s.checkBy(bob, 90)
			s.Faults = append(s.Faults, Fault{At: 91 * second, Kind: "kill", Device: bob}, Fault{At: 95*second + 1, Kind: "start", Device: bob})
			s.get("", 95, bob, closed, Exchange{Joining: true, Version: 15, Age: 10 * second, Checked: second, Content: sampleBody(20)})
		}},
		{"one that is sent as its process is killed does not", "needless-doubt", broken, func(s *sample) {
			s.checkBy(bob, 90)
			s.Faults = append(s.Faults, Fault{At: 95 * second, Kind: "kill", Device: bob}, Fault{At: 99 * second, Kind: "start", Device: bob})
			s.get("", 95, bob, closed, Exchange{Joining: true, Version: 15, Age: 10 * second, Checked: second, Content: sampleBody(20)})
		}},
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
		{"but not what its new disk has saved", "needless-doubt", broken, func(s *sample) { s.doubt(150, dee, forked) }},
		{"unless a lost version has a higher number", "needless-doubt", kept, func(s *sample) {
			s.poll("", 44, bob, nil, backup(s.checkWithDee(), 81))
			s.doubt(150, dee, forked)
		}},
		{"or the write was first sent before the loss", "needless-doubt", kept, func(s *sample) {
			s.put("", 52, forked, 6, Exchange{})
			s.named[""].Status = noAnswer
			s.get("", 70, dee, hazard, Exchange{NoFloor: true, Version: 20, Age: 60 * second, Content: sampleBody(1)})
			s.doubt(150, dee, forked)
		}},
		{"it may doubt an item whose write has long been unconfirmed", "needless-doubt", kept, func(s *sample) {
			s.leaveUnconfirmed(90, hazard)
			s.doubt(150, ada, hazard)
		}},
		{"but not sooner", "needless-doubt", broken, func(s *sample) { s.leaveUnconfirmed(110, hazard); s.doubt(150, ada, hazard) }},
		{"an owner that has restarted may doubt what an earlier run wrote", "needless-doubt", kept, func(s *sample) { s.restartAda(); s.doubt(205, ada, hazard) }},
		{"also after a marked check", "needless-doubt", kept, func(s *sample) {
			read := s.restartAda()
			read.Checked, read.CheckedAtLeast = 0, true
			s.doubt(150, ada, hazard)
		}},
		{"or a repeat that it has saved since", "needless-doubt", kept, func(s *sample) {
			s.restartAda()
			s.put("", 142, hazard, 20, Exchange{Version: 25})
			s.put("", 143, hazard, 21, Exchange{Status: http.StatusServiceUnavailable})
			s.put("", 145, hazard, 21, Exchange{Version: 26})
			s.doubt(150, ada, hazard)
		}},
		{"but no new write", "needless-doubt", broken, func(s *sample) {
			s.restartAda()
			s.put("", 145, hazard, 20, Exchange{Version: 25})
			s.doubt(150, ada, hazard)
		}},
		{"no word covers an age that cannot be known", "needless-doubt", kept, func(s *sample) { s.checkAfterUnsetClock(cy); s.doubt(150, cy, hazard) }},
		{"until it can", "needless-doubt", broken, func(s *sample) {
			s.unsetClock()
			s.get("", 20, ada, hazard, Exchange{Version: 20, Age: 10 * second, Content: sampleBody(1)})
			s.doubt(195, ada, hazard)
		}},
		{"also on the device whose clock it was", "needless-doubt", broken, func(s *sample) {
			s.poll("", 24, cy, nil, Entry{Item: hazard, Version: 20})
			s.checkAfterUnsetClock(cy)
			s.get("", 190, cy, closed, Exchange{Version: 15, Age: 55 * second, Checked: second, Content: sampleBody(20)})
			s.doubt(195, cy, hazard)
		}},
		{"or the device has given it", "needless-doubt", broken, func(s *sample) {
			s.checkAfterUnsetClock(cy)
			s.get("", 145, cy, hazard, Exchange{Version: 20, Age: 135 * second, Checked: 135 * second, Content: sampleBody(1)})
			s.doubt(150, cy, hazard)
		}},
		{"another device may have taken the bound", "needless-doubt", kept, func(s *sample) { s.checkAfterUnsetClock(dee); s.doubt(150, dee, hazard) }},
		{"but not one that had the version before", "needless-doubt", broken, func(s *sample) { s.unsetClock(); s.doubt(150, ada, hazard) }},
		{"an undated key leaves an age unknown too", "needless-doubt", kept, func(s *sample) { s.checkByAnUndatedWrite(); s.doubt(150, dee, hazard) }},
		{"but not a first try", "needless-doubt", broken, func(s *sample) { s.checkByAnUndatedWrite().First = true; s.doubt(150, dee, hazard) }},
		{"nor one whose age the device has given", "needless-doubt", broken, func(s *sample) {
			s.checkByAnUndatedWrite()
			s.get("", 145, dee, hazard, Exchange{Version: 20, Age: 135 * second, Checked: 135 * second, Content: sampleBody(1)})
			s.doubt(150, dee, hazard)
		}},
		{"a run's word covers no earlier write", "needless-doubt", kept, func(s *sample) { s.checkAfterRestart(); s.doubt(155, dee, hazard) }},
		{"but its own", "needless-doubt", broken, func(s *sample) { s.checkAfterRestart(); s.doubt(155, dee, closed) }},
		{"and later ones, though the device has never served them", "needless-doubt", broken, func(s *sample) {
			s.checkAfterRestart()
			s.put("", 144, hazard, 21, Exchange{Version: 86})
			s.doubt(155, dee, hazard)
		}},
		{"a version that came after the check may have a guessed age", "needless-doubt", kept, func(s *sample) { s.editAfterCheck(95); s.doubt(110, bob, hazard) }},
		{"but only across a restart", "needless-doubt", broken, func(s *sample) { s.editAfterCheck(107); s.doubt(110, bob, hazard) }},
		{"and not one that came before", "needless-doubt", broken, func(s *sample) { s.editAfterCheck(85); s.doubt(110, bob, hazard) }},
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
