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
