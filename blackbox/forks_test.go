package blackbox

import (
	"net/http"
	"testing"
)

// In the sample, write 5 is saved as version 70 before dee's wipe, and write 6 as version 80 after it.
func TestEdgesOfForks(t *testing.T) {
	// No device has version 70 at the end, and dee has given a write a number since its wipe.
	lostAfter := func(at Millis, write int, version int64) func(*sample) {
		return func(s *sample) {
			s.dropDisplaced()
			s.put("", at, forked, write, Exchange{Version: version})
		}
	}
	checkEdges(t, []edge{
		{"a body that was saved again before the edit has been seen", "displaced-lost", kept, lostAfter(58, 5, 75)},
		{"also under a lower number", "displaced-lost", kept, lostAfter(58, 5, 3)},
		{"not if its repeat only got the old number", "displaced-lost", broken, lostAfter(58, 5, 70)},
		{"nor if it was saved again after the edit", "displaced-lost", broken, lostAfter(63, 5, 85)},
		{"even under a lower number", "displaced-lost", broken, lostAfter(63, 5, 3)},
		{"nor if that was before the wipe", "displaced-lost", broken, lostAfter(45, 5, 75)},
		{"nor if another write was saved", "displaced-lost", broken, lostAfter(58, 9, 75)},
		{"nor if its repeat was refused", "displaced-lost", broken, func(s *sample) { s.dropDisplaced(); s.refuseRepeat(0) }},
		{"nor if only an earlier write was saved again", "displaced-lost", broken, func(s *sample) { s.succeed(1); lostAfter(58, 5, 75)(s) }},
	})
}

func TestEdgesOfARepeatWhoseFirstSaveNobodyRead(t *testing.T) {
	// Only bob's listing shows version 70 before the wipe. Its first read comes after the repeat.
	answered := func(version int64) func(*sample) {
		return func(s *sample) {
			s.named["unseen"].Status, s.named["unseen"].Version = http.StatusGatewayTimeout, 0
			s.repeatForked(70)
			s.named[""].Version = version
			s.get("", 75, bob, forked, Exchange{Version: 70, Content: sampleBody(5)})
		}
	}
	checkEdges(t, []edge{
		{"it gets the number that was listed", "repeat-forgotten", kept, answered(70)},
		{"and no new one", "repeat-forgotten", broken, answered(85)},
		{"even if that is listed before the answer", "repeat-forgotten", broken, func(s *sample) {
			answered(85)(s)
			s.poll("", 68, dee, nil, Entry{Item: forked, Version: 85})
		}},
	})
}

func TestEdgesOfAPause(t *testing.T) {
	// Ada is paused from 140 to 150 s. She answers what was sent meanwhile, and then flags a conflict and a lower bound.
	sentAt := func(times ...Millis) func(*sample) {
		return func(s *sample) {
			s.Faults = append(s.Faults, Fault{140 * second, "pause", ada, 0}, Fault{150 * second, "resume", ada, 0})
			for n, at := range times {
				if s.put("", at, hazard, 9+n, Exchange{Version: int64(29 - n)}); at > 140 {
					s.named[""].End = 151 * second
				}
			}
			s.get("", 160, ada, hazard, Exchange{Version: 29, Displaced: 28, Conflict: true, Age: 10 * second, AgeAtLeast: true, Content: sampleBody(9)})
		}
	}
	checkEdges(t, []edge{
		{"two writes that wait it out may conflict", "needless-conflict", excused, sentAt(142, 145)},
		{"but only with each other", "needless-conflict", broken, func(s *sample) { sentAt(142, 145)(s); s.named[""].Displaced = 10 }},
		{"one may not", "needless-conflict", broken, sentAt(135, 145)},
		{"such a write's age may be a lower bound", "needless-bound", kept, sentAt(142)},
		{"not that of one before it", "needless-bound", broken, sentAt(135)},
	})
}

func TestEdgesOfAnOutdatedBase(t *testing.T) {
	// Ada saves 28 at 142 s and 29 at 145 s, each over the base given, and then flags 28.
	savedOver := func(base int64, before ...Exchange) func(*sample) {
		return func(s *sample) {
			for _, x := range before {
				s.put("", 135, hazard, 12, x)
				s.named[""].Status, s.named[""].Version = http.StatusGatewayTimeout, 0
			}
			s.put("", 142, hazard, 9, Exchange{Version: 28, First: true, Base: 20})
			s.put("", 145, hazard, 10, Exchange{Version: 29, First: true, Base: base})
			s.get("", 160, ada, hazard, Exchange{Version: 29, Displaced: 28, Conflict: true, Age: 15 * second, Content: sampleBody(10)})
		}
	}
	checkEdges(t, []edge{
		{"it makes a conflict", "needless-conflict", kept, savedOver(20)},
		{"which a right one does not", "needless-conflict", broken, savedOver(28)},
		{"whatever was left unconfirmed before", "needless-conflict", broken, savedOver(28, Exchange{First: true, Base: 20})},
		{"nor does it excuse the write that settles it", "conflict-unsettled", broken, func(s *sample) {
			savedOver(20)(s)
			s.put("", 165, hazard, 11, Exchange{Version: 30, First: true, Base: 29})
			s.get("", 260, ada, hazard, Exchange{Version: 30, Displaced: 28, Conflict: true, Age: 95 * second, Content: sampleBody(11)})
		}},
	})
}

func TestEdgesOfTwoDisplacedVersions(t *testing.T) {
	// Dee has 70 displaced, and also the lower 65. The write of 80 had the base given.
	told := func(number, base int64, conflict bool, holders ...int) func(*sample) {
		return func(s *sample) {
			s.put("", 57, forked, 12, Exchange{Version: 65})
			s.named["overwrite"].First, s.named["overwrite"].Base = true, base
			for _, device := range holders {
				s.get("", sampleAudit/second, device, forked, Exchange{Kind: kindDisplaced, Version: 65, Content: sampleBody(12)})
			}
			s.named["told"].Displaced, s.named["told"].Conflict = number, conflict
		}
	}
	checkEdges(t, []edge{
		{"readers are told of the higher", "displaced-untold", kept, told(70, 70, false, dee, bob)},
		{"or of the lower, if it is in conflict", "displaced-untold", kept, told(65, 70, true, dee, bob)},
		{"but not without the flag", "displaced-untold", broken, told(65, 70, false, dee, bob)},
		{"nor if the write named it", "displaced-untold", broken, told(65, 65, true, dee, bob)},
		{"nor if that hides a higher one which no write named", "displaced-untold", broken, told(65, 1, true, dee, bob)},
		{"nor if nobody has it", "displaced-untold", broken, told(65, 70, true)},
		{"nor of none", "displaced-untold", broken, told(0, 70, true, dee, bob)},
	})
}
