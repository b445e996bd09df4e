package blackbox

import (
	"net/http"
	"testing"
)

// readPart has bob give a part of the hazard's second version, which fits the bodies of these writes.
func (s *sample) readPart(writes ...int) {
	x := s.named["fresh"]
	x.Status, x.Content = http.StatusPartialContent, Content{}
	for _, write := range writes {
		x.Fits = append(x.Fits, sampleBody(write).Digest)
	}
}

func (s *sample) runLow(device int) {
	s.Faults = append(s.Faults, Fault{140 * second, "low-battery", device, 600})
}

// settle has dee tell of a conflict, write anew, and serve that write at the end.
func (s *sample) settle() *Exchange {
	s.get("", 140, dee, forked, Exchange{Version: 80, Displaced: 70, Conflict: true})
	s.put("", 150, forked, 9, Exchange{Version: 85, First: true})
	s.named["told"].Version = 85
	return s.named["told"]
}

// serveFirstFar has cy serve the hazard's first version at another site, which a link joins to bob.
func (s *sample) serveFirstFar(outage ...Fault) {
	s.leave(0, cy)
	s.serveFirst(95, cy)
	s.Links, s.Faults = [][2]int{{cy, bob}}, append(s.Faults, outage...)
}

func TestEdgesOfTheRulesForSites(t *testing.T) {
	pinOnDee := func(s *sample, at Millis) { s.poll("", at-3, dee, nil); s.poll("", at, dee, nil, backup(hazard, 20)) }
	meet := doctorings["only-in-crew"]
	checkEdges(t, []edge{
		{"a link makes one island", "still-serving", broken, func(s *sample) { s.serveFirstFar() }},
		{"until an outage", "still-serving", kept, func(s *sample) {
			s.serveFirstFar(Fault{40 * second, "unlink", bob, 0}, Fault{45 * second, "relink", bob, 0})
		}},
		{"a part may be the same in two versions", "blend", kept, func(s *sample) { s.readPart(0, 1) }},
		{"but not of the other alone", "blend", broken, func(s *sample) { s.readPart(0) }},
		{"a part has a floor", "below-floor", broken, func(s *sample) { s.readPart(1); s.named["fresh"].Floor++ }},
		{"a hand-over has a minute", "not-handed-over", kept, func(s *sample) { s.runLow(ada); pinOnDee(s, 200) }},
		{"and no more", "not-handed-over", broken, func(s *sample) { s.runLow(ada); pinOnDee(s, 210) }},
		{"it takes two with charge", "not-handed-over", kept, func(s *sample) { s.runLow(ada); s.runLow(cy); s.runLow(dee) }},
		{"one stranger's pin will do", "only-in-crew", kept, func(s *sample) { meet(s); pinOnDee(s, 200) }},
		{"a displaced body outlasts its conflict", "conflict-unsettled", kept, func(s *sample) { s.settle() }},
	})
}

// loseWithCrew has an item's owner and a mate walk off, save version 99 of it, and lose both disks.
func (s *sample) loseWithCrew(item, mate int, method string) {
	for _, device := range []int{s.Items[item].Owner, mate} {
		x := s.Tracks[device][0].X
		s.Tracks[device] = []Waypoint{{140, x, 0}, {141, x, 1000}, {170, x, 1000}, {171, x, 0}}
		s.poll("", 152, device, nil)
		s.wipe(160, device)
	}
	s.put("", 150, item, 9, Exchange{Method: method, Version: 99, First: true})
}

func TestEdgesOfALostCrew(t *testing.T) {
	deletion := func(s *sample) { s.loseWithCrew(hazard, cy, http.MethodDelete) }
	// editAgain ends with a later edit, which a repeat has given a number below the lost one.
	editAgain := func(s *sample, version int64) {
		s.loseWithCrew(hazard, cy, "")
		s.put("", 168, hazard, 10, Exchange{Version: version, RepeatAfter: second})
	}
	editAnew := func(s *sample, version int64) {
		s.loseWithCrew(hazard, cy, "")
		s.put("", 168, hazard, 10, Exchange{Version: version, First: true})
	}
	edges := []edge{
		{"the loss is counted", "unreadable-at-end", excused, deletion},
		{"the version before must be readable", "unreadable-at-end", broken, func(s *sample) { deletion(s); s.miss("final", "no-holder") }},
		{"and listed", "catalog-behind", broken, func(s *sample) { deletion(s); doctorings["catalog-behind"](s) }},
		{"and pinned twice", "unpinned-at-end", broken, func(s *sample) { deletion(s); doctorings["unpinned-at-end"](s) }},
		{"a deletion under a lost edit still erases", "not-erased", broken, func(s *sample) { s.loseWithCrew(closed, cy, ""); doctorings["not-erased"](s) }},
		{"a lost edit is on top of nothing", "latest-not-on-top", kept, func(s *sample) { editAgain(s, 21) }},
		{"but one that is left is", "latest-not-on-top", broken, func(s *sample) { editAgain(s, 19) }},
		{"a new write passes a lost edit", "latest-not-on-top", kept, func(s *sample) { editAnew(s, 100) }},
		{"and may not stay below it", "latest-not-on-top", broken, func(s *sample) { editAnew(s, 21) }},
		{"unless its clock is slow", "latest-not-on-top", kept, func(s *sample) {
			editAnew(s, 21)
			s.Faults = append(s.Faults, Fault{165 * second, "skew", ada, -3600})
		}},
		{"a lost edit must have had a backup", "no-second-holder", broken, func(s *sample) {
			s.loseWithCrew(hazard, cy, "")
			s.poll("", 152, bob, nil)
			s.poll("", 152, dee, nil)
		}},
	}
	for _, rule := range []string{"not-erased", "catalog-behind", "unpinned-at-end"} {
		edges = append(edges, []edge{
			{"a deletion goes with its crew", rule, kept, deletion},
			{"unless one disk is left", rule, broken, func(s *sample) { deletion(s); s.Faults = s.Faults[:len(s.Faults)-3] }},
			{"or a stranger may have heard", rule, broken, func(s *sample) { deletion(s); s.Tracks[dee] = []Waypoint{{0, 0, 750}} }},
			{"or a link leads out", rule, broken, func(s *sample) { deletion(s); s.Links = [][2]int{{bob, cy}} }},
			{"or a disk has it", rule, broken, func(s *sample) { deletion(s); s.Files = append(s.Files, File{dee, hazard, 99, 1, "copy"}) }},
			{"or a stranger served it before", rule, broken, func(s *sample) {
				deletion(s)
				s.get("", 155, bob, hazard, Exchange{Status: http.StatusGone, Version: 99})
			}},
			{"or a watch tells of it later", rule, broken, func(s *sample) {
				deletion(s)
				s.Watches = append(s.Watches, Watch{Device: cy, From: 175 * second, To: 190 * second, Events: []Entry{{Item: hazard, Version: 99, Deleted: true, At: 180 * second}}})
			}},
			{"or a warning", rule, broken, func(s *sample) {
				deletion(s)
				s.get("", 180, bob, hazard, Exchange{Version: 20, OlderOK: true, SupersededBy: 99, Content: sampleBody(1)})
			}},
			{"or it is served later", rule, broken, func(s *sample) {
				deletion(s)
				s.get("", 180, bob, hazard, Exchange{Status: http.StatusGone, Version: 99})
			}},
		}...)
	}
	checkEdges(t, edges)
}

// Others heard of the version before, so it is not lost with the crew. But only the crew had it, and let it go for the lost one.
func TestEdgesOfAVersionThatGaveWayToALostOne(t *testing.T) {
	for _, method := range []string{"", http.MethodDelete} {
		letGo := func(s *sample, at Millis) {
			s.named["backup"].Entries = nil
			s.poll("", 18, cy, nil, backup(hazard, 20))
			s.poll("", at, cy, []int{hazard})
			s.poll("", 151, ada, []int{hazard})
			s.loseWithCrew(hazard, cy, method)
			s.lackNote(hazard, 1)
			s.miss("final", "no-holder")
		}
		for _, rule := range []string{"not-kept", "unreadable-at-end", "one-holder-at-end", "unpinned-at-end"} {
			checkEdges(t, []edge{
				{"it is gone too", rule, excused, func(s *sample) { letGo(s, 151) }},
				{"unless its backup let go before", rule, broken, func(s *sample) { letGo(s, 149) }},
				{"or a disk still has it", rule, broken, func(s *sample) { letGo(s, 151); s.Files = append(s.Files, File{dee, hazard, 20, 1, "copy"}) }},
				{"or a stranger had it pinned", rule, broken, func(s *sample) {
					letGo(s, 151)
					s.poll("", 20, bob, nil, backup(hazard, 20))
					s.poll("", 151, bob, []int{hazard})
				}},
			})
		}
	}
}
