package blackbox

import (
	"net/http"
	"slices"
	"testing"
)

// In the sample, dee saves write 5 at 40 s with its backup on bob, has a new disk at 55 s, and saves write 6 at 60 s.

// repeatOverEdit has dee save the repeat of write 5 above write 6.
func (s *sample) repeatOverEdit() *Exchange {
	s.repeatForked(63)
	return s.named[""]
}

// repeatNewest leaves out write 6, so that the repeat of write 5 is the newest real edit.
func (s *sample) repeatNewest() {
	s.named["overwrite"].Status, s.named["overwrite"].Version = http.StatusServiceUnavailable, 0
	s.repeatForked(63)
}

// restore has dee serve a write's body under a new number.
func (s *sample) restore(write int) *Exchange {
	s.get("", 90, dee, forked, Exchange{Version: 88, Content: sampleBody(write)})
	return s.named[""]
}

// restoreAt has dee serve the repeat, beside bob, until just before it serves write 6 again.
func (s *sample) restoreAt(at Millis) {
	s.repeatOverEdit()
	s.get("", at-1, dee, forked, Exchange{Version: 85, Content: sampleBody(5)})
	s.get("", at, dee, forked, Exchange{Version: 88, Content: sampleBody(6)})
}

// wakeAway has dee start far from everybody, and come back at 70 s.
func (s *sample) wakeAway() {
	s.Tracks[dee] = []Waypoint{{51, 30, 0}, {52, 30, 4000}, {69, 30, 4000}, {70, 30, 0}}
}

// wakeBehindRelay has dee start two good hops from bob, with only cy in between.
func (s *sample) wakeBehindRelay() {
	s.Tracks[cy], s.Tracks[dee] = []Waypoint{{0, 110, 0}}, []Waypoint{{51, 30, 0}, {52, 210, 0}}
}

// eraseEdit has dee's repeat stay on top, and no disk keep the edit under it.
func (s *sample) eraseEdit() {
	s.leaveUnseen()
	s.repeatOverEdit()
	s.Files = slices.DeleteFunc(s.Files, func(f File) bool { return f.Item == forked })
}

// repeatOverLostEdit has dee, far from every holder, save a repeat above an edit that went with its disk.
func (s *sample) repeatOverLostEdit(after Millis) {
	s.named["overwrite"].Status, s.named["overwrite"].Version = http.StatusServiceUnavailable, 0
	s.succeed(1)
	s.poll("", 56, bob, nil)
	s.poll("", 56, dee, nil)
	s.leave(52, dee)
	s.put("", 58, forked, 5, Exchange{Version: 75, RepeatAfter: after})
}

// repeatRefused has ada refuse a write, save its repeat 20 s later, and give it an age 10 s after that.
func (s *sample) repeatRefused(after, age Millis) {
	s.put("", 150, closed, 9, Exchange{Status: http.StatusServiceUnavailable})
	s.put("", 170, closed, 9, Exchange{Version: 61, RepeatAfter: after})
	s.get("", 180, ada, closed, Exchange{Version: 61, Age: age, Content: sampleBody(9)})
}

// refuseRepeat has dee answer "not saved" to a repeat of write 5.
func (s *sample) refuseRepeat(after Millis) *Exchange {
	s.put("", 58, forked, 5, Exchange{Status: http.StatusServiceUnavailable, Error: "not saved", Reason: "alone", RepeatAfter: after})
	return s.named[""]
}

// supersedeRepeat has ada refuse a write, and turn its dated repeat away 5 s later.
func (s *sample) supersedeRepeat(at Millis) {
	s.put("", at, hazard, 9, Exchange{Status: http.StatusServiceUnavailable, Error: "not saved", Reason: "alone"})
	s.put("", at+5, hazard, 9, Exchange{Status: http.StatusGatewayTimeout, Error: "unconfirmed", Reason: "superseded", RepeatAfter: 5 * second})
}

// repeatAfterStart has a write find cy off, and its repeat get "unconfirmed" after cy's start at 105 s.
func (s *sample) repeatAfterStart(after Millis, reason string) {
	s.named["delivered"].Status = http.StatusServiceUnavailable
	s.put("", 103, later, 9, Exchange{})
	s.named[""].Status = noAnswer
	s.put("", 110, later, 9, Exchange{Status: http.StatusGatewayTimeout, Error: "unconfirmed", Reason: reason, RepeatAfter: after})
}

// succeed has dee save so many more writes before it loses its disk, with their backups on bob.
func (s *sample) succeed(writes int) {
	for i := range Millis(writes) {
		s.put("", 43+i, forked, 20+int(i), Exchange{Version: 71 + i})
	}
	s.poll("", 48, bob, nil, backup(forked, 70+int64(writes)))
}

// leaveUnseen has write 5 end unconfirmed, so that it may have gone with dee's disk.
func (s *sample) leaveUnseen() {
	s.named["unseen"].Status, s.named["unseen"].Version = http.StatusGatewayTimeout, 0
	s.dropDisplaced()
}

func (s *sample) restart(at Millis, device int) {
	s.Faults = append(s.Faults, Fault{at * second, "kill", device, 0}, Fault{(at + 3) * second, "start", device, 0})
}

func (s *sample) useNodeKey(repeat *Exchange) { s.named["unseen"].NodeKey, repeat.NodeKey = true, true }

func (s *sample) slowClock() { s.Faults = append(s.Faults, Fault{51 * second, "skew", dee, -day}) }

func TestEdgesOfDatedRepeats(t *testing.T) {
	checkEdges(t, []edge{
		{"a bare repeat is never not saved", "refused-appeared", broken, func(s *sample) { s.refuseRepeat(0); s.wakeAway() }},
		{"nor one with only a condition", "refused-appeared", broken, func(s *sample) { s.refuseRepeat(0).IfAbsent = true; s.wakeAway() }},
		{"nor beside a holder", "refused-appeared", broken, func(s *sample) { s.refuseRepeat(0).IfAbsent = true; s.poll("", 56, bob, nil) }},
		{"a dated one may not", "refused-appeared", broken, func(s *sample) { s.refuseRepeat(18 * second); s.wakeAway() }},
		{"nor one with the node's key", "dated-not-saved", broken, func(s *sample) { s.useNodeKey(s.refuseRepeat(0)) }},
		{"unless the clock has gone back", "dated-not-saved", kept, func(s *sample) { s.useNodeKey(s.refuseRepeat(0)); s.slowClock() }},
		{"which does not bend the header", "dated-not-saved", broken, func(s *sample) { s.refuseRepeat(18 * second); s.slowClock() }},
		{"a repeat dated after the start may be refused", "dated-not-saved", kept, func(s *sample) { s.refuseRepeat(second) }},

		{"an undated repeat may not pass an edit", "dated-overwrote", broken, func(s *sample) { s.repeatOverEdit() }},
		{"nor one with the node's key", "dated-overwrote", broken, func(s *sample) { s.useNodeKey(s.repeatOverEdit()) }},
		{"not even for a while", "dated-overwrote", broken, func(s *sample) { s.repeatOverEdit().RepeatAfter = 23 * second; s.restore(6) }},
		{"a dated one may pass an edit that its owner has lost", "dated-overwrote", kept, func(s *sample) {
			s.succeed(1)
			s.leave(52, dee)
			s.put("", 58, forked, 5, Exchange{Version: 75, RepeatAfter: 18 * second})
		}},
		{"but not one that a neighbour must have told it of", "dated-overwrote", broken, func(s *sample) {
			s.succeed(1)
			s.poll("", 44, ada, nil, Entry{Item: forked, Version: 71})
			s.put("", 58, forked, 5, Exchange{Version: 75, RepeatAfter: 18 * second})
		}},

		{"an edit supersedes a repeat", "falsely-superseded", kept, func(s *sample) { s.supersedeRepeat(8) }},
		{"which then signs nothing", "unconfirmed-dropped", kept, func(s *sample) { s.supersedeRepeat(8) }},
		{"and never appears", "refused-appeared", broken, func(s *sample) {
			s.supersedeRepeat(8)
			s.get("", 14, ada, hazard, Exchange{Version: 15, Content: sampleBody(9)})
		}},
		{"a dated repeat's unconfirmed may stand for not saved", "unconfirmed-dropped", kept, func(s *sample) { s.repeatAfterStart(7*second, "alone") }},
		{"but not while on its way", "unconfirmed-dropped", broken, func(s *sample) { s.repeatAfterStart(7*second, "in-progress") }},
		{"an undated one's likewise", "unconfirmed-dropped", kept, func(s *sample) { s.repeatAfterStart(0, "alone") }},
		{"nor that while on its way", "unconfirmed-dropped", broken, func(s *sample) { s.repeatAfterStart(0, "in-progress") }},
		{"a signed write is never not saved", "repeat-disowned", broken, func(s *sample) {
			s.leaveUnconfirmed(150, hazard)
			s.put("", 155, hazard, 9, Exchange{Status: http.StatusServiceUnavailable})
		}},
	})
}

func TestEdgesOfForgottenRepeats(t *testing.T) {
	refuseFar := func(s *sample, reason string, after Millis) {
		s.poll("", 56, bob, nil)
		s.poll("", 56, dee, nil)
		s.refuseRepeat(after).Reason = reason
		s.wakeBehindRelay()
	}
	checkEdges(t, []edge{
		{"an undated repeat may not pass a lost edit", "order", broken, func(s *sample) { s.repeatOverLostEdit(0) }},
		{"or be saved again at all", "saved-twice", broken, func(s *sample) { s.repeatOverLostEdit(0) }},
		{"a dated one may not pass it", "order", broken, func(s *sample) { s.repeatOverLostEdit(18 * second) }},
		{"nor be saved again above it", "saved-twice", broken, func(s *sample) { s.repeatOverLostEdit(18 * second) }},
		{"which a further repeat does not mend", "saved-twice", broken, func(s *sample) {
			s.repeatOverLostEdit(18 * second)
			s.put("", 68, forked, 5, Exchange{Version: 75, RepeatAfter: 28 * second})
		}},
		{"only where it passes nothing", "saved-twice", excused, func(s *sample) { s.repeatNewest(); s.named[""].RepeatAfter = 23 * second; s.wakeAway() }},

		{"a holder two hops away is in reach", "saved-twice", broken, func(s *sample) { s.repeatOverEdit(); s.wakeBehindRelay() }},
		{"so the order holds", "order", broken, func(s *sample) { s.repeatOverLostEdit(0); s.wakeBehindRelay() }},
		{"from the owner's start", "repeat-forgotten", broken, func(s *sample) { s.repeatForked(56); s.wakeBehindRelay() }},
		{"however lately the islands have joined", "repeat-forgotten", broken, func(s *sample) { s.repeatForked(73); s.wakeAway() }},
		{"a dated one has 10 s for the news", "saved-twice", excused, func(s *sample) { s.repeatNewest(); s.named[""].RepeatAfter = 23 * second; s.wakeBehindRelay() }},
		{"and no longer", "repeat-forgotten", broken, func(s *sample) { s.repeatForked(68); s.named[""].RepeatAfter = 28 * second; s.wakeBehindRelay() }},
		{"a relay that is off excuses no bare one", "saved-twice", broken, func(s *sample) {
			s.repeatOverEdit()
			s.wakeBehindRelay()
			s.Faults = append([]Fault{{45 * second, "mute", cy, 0}}, s.Faults...)
		}},
		{"an owner that is catching up may not disown it", "refused-appeared", broken, func(s *sample) { refuseFar(s, "catching-up", 0) }},
		{"nor for another reason", "repeat-forgotten", broken, func(s *sample) { refuseFar(s, "channel-busy", 0) }},
		{"no dated repeat", "repeat-forgotten", broken, func(s *sample) { refuseFar(s, "catching-up", 18*second) }},
		{"and not beside a holder", "repeat-forgotten", broken, func(s *sample) { s.refuseRepeat(0).Reason = "catching-up"; s.poll("", 56, bob, nil) }},

		{"a new disk asks for a date", "good-write-refused", kept, func(s *sample) { s.refuseRepeat(0).Status = http.StatusPreconditionRequired }},
		{"unless it was given one", "good-write-refused", broken, func(s *sample) { s.refuseRepeat(18 * second).Status = http.StatusPreconditionRequired }},
		{"or has met the key", "good-write-refused", broken, func(s *sample) { s.put("", 140, later, 7, Exchange{Status: http.StatusPreconditionRequired}) }},

		{"an edit under a repeat may stay there unread", "edit-erased", kept, func(s *sample) { s.leaveUnseen(); s.repeatOverEdit() }},
	})
}

func TestEdgesOfUndoneRepeats(t *testing.T) {
	checkEdges(t, []edge{
		{"the edit is written again", "edit-not-restored", kept, func(s *sample) { s.repeatOverEdit(); s.restore(6) }},
		{"which does not excuse the repeat", "saved-twice", broken, func(s *sample) { s.repeatOverEdit(); s.restore(6); s.wakeAway() }},
		{"nor beside a holder", "saved-twice", broken, func(s *sample) { s.repeatOverEdit(); s.restore(6) }},
		{"the first save may be signed again above its repeat", "saved-twice", excused, func(s *sample) {
			s.repeatNewest()
			s.named[""].IfAbsent = true
			s.wakeAway()
			s.restore(5).Age = 50 * second
		}},
		{"with its own age only", "saved-twice", broken, func(s *sample) {
			s.repeatNewest()
			s.named[""].IfAbsent = true
			s.wakeAway()
			s.restore(5).Age = 27 * second
		}},
		{"the owner has 60 s", "slow-restore", kept, func(s *sample) { s.restoreAt(120) }},
		{"however often it is repeated", "slow-restore", broken, func(s *sample) { s.restoreAt(130); s.put("", 75, forked, 5, Exchange{Version: 85}) }},
		{"from their meeting", "slow-restore", kept, func(s *sample) { s.restoreAt(130); s.wakeAway() }},
		{"unless nothing was above it", "saved-twice", broken, func(s *sample) { s.restore(6) }},
		{"a repeat is no excuse in itself", "latest-not-on-top", broken, func(s *sample) { s.repeatOverEdit() }},
		{"nor is one whose first answer was lost", "edit-not-restored", broken, func(s *sample) {
			s.named["unseen"].Status = noAnswer
			s.get("", 43, bob, forked, Exchange{Version: 70, Content: sampleBody(5)})
			s.repeatOverEdit()
		}},
		{"nor are many successors", "edit-not-restored", broken, func(s *sample) { s.succeed(4); s.repeatOverEdit() }},
		{"nor a further repeat", "edit-not-restored", broken, func(s *sample) { s.repeatOverEdit(); s.put("", 75, forked, 5, Exchange{Version: 85}) }},
		{"nor a restart", "edit-not-restored", broken, func(s *sample) { s.repeatOverEdit(); s.restart(66, dee) }},
		{"nor the owner's second lost disk", "edit-not-restored", broken, func(s *sample) { s.repeatOverEdit(); s.wipe(150, dee) }},
		{"nor a deletion after the edit", "edit-not-restored", broken, func(s *sample) {
			s.put("", 61, forked, 9, Exchange{Method: http.MethodDelete, Status: http.StatusGatewayTimeout})
			s.repeatOverEdit()
		}},
		{"nor 4 MB of further writes", "edit-not-restored", broken, func(s *sample) { s.repeatOverEdit().Content.Bytes = 4_000_000 }},
		{"nor a repeat long after the start", "edit-not-restored", broken, func(s *sample) { s.repeatForked(660) }},
		{"nor a first save that nobody saw", "edit-not-restored", broken, func(s *sample) { s.leaveUnseen(); s.repeatOverEdit() }},
		{"whether or not the repeat is dated", "edit-not-restored", broken, func(s *sample) { s.leaveUnseen(); s.repeatOverEdit().RepeatAfter = 23 * second }},
		{"nor a backup that has lost its disk", "edit-not-restored", broken, func(s *sample) { s.repeatOverEdit(); s.dropDisplaced(); s.wipe(56, bob) }},

		{"the forgotten version is released", "repeat-left-displaced", kept, func(s *sample) {
			s.repeatNewest()
			s.dropDisplaced()
		}},
		{"even if the owner restarts first", "repeat-left-displaced", broken, func(s *sample) { s.repeatNewest(); s.restart(66, dee) }},

		{"a backup tells the keys of earlier writes", "repeat-forgotten", broken, func(s *sample) { s.succeed(3); s.repeatForked(70) }},
		{"however many", "repeat-forgotten", broken, func(s *sample) { s.succeed(4); s.repeatForked(70) }},
		{"a key that was told is never not saved", "repeat-forgotten", broken, func(s *sample) {
			s.repeatForked(70)
			s.named[""].Status, s.named[""].Version = http.StatusServiceUnavailable, 0
		}},
		{"an earlier write is not reissued above a later one on one disk", "order", broken, func(s *sample) {
			s.put("", 70, forked, 9, Exchange{Version: 82})
			s.restore(6)
		}},
	})
}

// repeatBoth has ada refuse writes 9 and 10 a second apart, and then save their repeats in the given order.
func (s *sample) repeatBoth(writes ...int) {
	firstTry := func(write int) Millis { return 141 + Millis(write) }
	for i, write := range writes {
		at := 170 + 10*Millis(i)
		s.put("", firstTry(write), closed, write, Exchange{Status: http.StatusServiceUnavailable, First: true})
		s.put("", at, closed, write, Exchange{Version: 61 + int64(i), RepeatAfter: (at - firstTry(write)) * second})
	}
}

func TestRefusedWritesKeepTheirOrder(t *testing.T) {
	checkEdges(t, []edge{
		{"the later goes above the earlier's repeat", "dated-overwrote", kept, func(s *sample) { s.repeatBoth(9, 10) }},
		{"the earlier may not pass the later's", "dated-overwrote", broken, func(s *sample) { s.repeatBoth(10, 9) }},
		{"refusals that overlap fix no order", "dated-overwrote", broken, func(s *sample) {
			n := len(s.Exchanges)
			s.repeatBoth(9, 10)
			s.Exchanges[n].End = 152 * second
		}},
	})
}

func TestAPauseCanHideARepeatsOrder(t *testing.T) {
	turnAway := func(s *sample) { s.supersedeRepeat(150); s.named[""].Reason = "order-unknown" }
	afterPause := func(s *sample) {
		turnAway(s)
		s.Faults = append(s.Faults, Fault{140 * second, "pause", ada, 0}, Fault{150 * second, "resume", ada, 0})
	}
	checkEdges(t, []edge{
		{"then nothing is signed", "unconfirmed-dropped", kept, afterPause},
		{"so it must never appear", "refused-appeared", broken, func(s *sample) {
			afterPause(s)
			s.get("", 160, ada, hazard, Exchange{Version: 25, Content: sampleBody(9)})
		}},
		{"it takes another write", "falsely-superseded", kept, func(s *sample) {
			s.put("", 145, hazard, 10, Exchange{Version: 29})
			s.named[""].End = 151 * second
			afterPause(s)
		}},
		{"a lone write has no order to hide", "falsely-superseded", broken, afterPause},
		{"without a pause the order is known", "unconfirmed-dropped", broken, turnAway},
	})
}

func TestAnUndatedWriteCanHideARepeatsOrder(t *testing.T) {
	// Write 9 is refused at 150 s, and gets order-unknown at 155 s. Write 10 is saved at the given time.
	beside := func(at Millis, other Exchange, more ...func(*sample)) func(*sample) {
		return func(s *sample) {
			for _, doctor := range more {
				doctor(s)
			}
			other.Version, other.IfMatch = 29, 20
			s.put("", at, hazard, 10, other)
			s.put("", 150, hazard, 9, Exchange{Status: http.StatusServiceUnavailable, First: true})
			s.put("", 155, hazard, 9, Exchange{Status: http.StatusGatewayTimeout, Error: "unconfirmed", Reason: "order-unknown"})
		}
	}
	undated := Exchange{}
	refusedAt := func(at Millis) func(*sample) {
		return func(s *sample) {
			s.put("", at, hazard, 10, Exchange{Status: http.StatusServiceUnavailable, IfMatch: 20})
			s.named[""].End = 152 * second
		}
	}
	checkEdges(t, []edge{
		{"then nothing is signed", "unconfirmed-dropped", kept, beside(152, undated)},
		{"also if that was refused at first", "unconfirmed-dropped", kept, beside(153, undated, refusedAt(151))},
		{"so it must never appear", "refused-appeared", broken, beside(152, undated, func(s *sample) {
			s.get("", 160, ada, hazard, Exchange{Version: 30, Content: sampleBody(9)})
		})},
		{"a first try hides nothing", "unconfirmed-dropped", broken, beside(152, Exchange{First: true})},
		{"nor a dated repeat", "unconfirmed-dropped", broken, beside(152, Exchange{RepeatAfter: second})},
		{"nor a bare one, whose first try the owner must have met", "unconfirmed-dropped", broken, func(s *sample) {
			beside(151, Exchange{First: true})(s)
			unanswered := s.Exchanges[len(s.Exchanges)-3]
			unanswered.Status, unanswered.Version, unanswered.IfMatch = noAnswer, 0, 0
			s.put("", 152, hazard, 10, Exchange{Version: 29})
		}},
		{"nor one that was saved before", "unconfirmed-dropped", broken, beside(149, undated)},
		{"nor one that was met before", "unconfirmed-dropped", broken, beside(153, undated, refusedAt(147))},
		{"nor one that was never saved", "unconfirmed-dropped", broken, beside(149, undated, func(s *sample) {
			s.put("", 152, hazard, 11, Exchange{Status: http.StatusServiceUnavailable, IfMatch: 29})
		})},
		{"a later first try shows the order", "unconfirmed-dropped", broken, beside(152, undated, func(s *sample) {
			s.put("", 153, hazard, 11, Exchange{Version: 30, First: true})
		})},
	})
}
