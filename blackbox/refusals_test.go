package blackbox

import (
	"net/http"
	"testing"
)

// putOff has an owner answer a write with a false condition as unconfirmed.
func (s *sample) putOff(at Millis, item int) *Exchange {
	s.put("", at, item, 9, Exchange{Status: http.StatusGatewayTimeout, Error: "unconfirmed", Reason: "catching-up", IfMatch: 1, WantRefusal: http.StatusPreconditionFailed})
	return s.named[""]
}

func TestEdgesOfARefusalThatIsPutOff(t *testing.T) {
	afterStart := func(s *sample) *Exchange { s.restart(150, ada); return s.putOff(155, hazard) }
	checkEdges(t, []edge{
		{"an owner that has just started cannot refuse yet", "bad-write-taken", kept, func(s *sample) { afterStart(s) }},
		{"nor one that has lost its disk", "bad-write-taken", kept, func(s *sample) { s.putOff(65, forked) }},
		{"one that has never stopped can", "bad-write-taken", broken, func(s *sample) { s.putOff(5, hazard) }},
		{"and so can one that has got level", "bad-write-taken", broken, func(s *sample) {
			afterStart(s)
			s.get("", 154, ada, hazard, Exchange{NoFloor: true, Version: 20, Age: 144 * second, Content: sampleBody(1)})
		}},
		{"no other reason will do", "bad-write-taken", broken, func(s *sample) { afterStart(s).Reason = "in-progress" }},
		{"nor another flaw", "bad-write-taken", broken, func(s *sample) { afterStart(s).WantRefusal = http.StatusRequestEntityTooLarge }},
		{"the write is dropped", "unconfirmed-dropped", kept, func(s *sample) { afterStart(s) }},
		{"and must never appear", "refused-appeared", broken, func(s *sample) {
			afterStart(s)
			s.get("", 170, ada, hazard, Exchange{Version: 25, Content: sampleBody(9)})
		}},
	})
}

func TestALoneOwnerDisownsAnUndatedWriteOverOneOfItsRun(t *testing.T) {
	over := func(base int64) func(*sample) {
		return func(s *sample) {
			s.Faults = append(s.Faults, Fault{170 * second, "mute", ada, 0}, Fault{180 * second, "unmute", ada, 0})
			s.put("", 175, hazard, 9, Exchange{Status: http.StatusGatewayTimeout, Error: "unconfirmed", Reason: "alone", Key: "k", IfMatch: base})
		}
	}
	checkEdges(t, []edge{
		{"a base of this run shows that no other has saved it", "lone-write", broken, over(20)},
		{"and then unconfirmed means signed", "unconfirmed-dropped", broken, over(20)},
		{"an older one does not", "lone-write", kept, over(10)},
		{"so nothing need have been signed", "unconfirmed-dropped", kept, over(10)},
	})
}

func TestADeletionThatIsSignedAgainReleasesWhatItGoesAbove(t *testing.T) {
	deleteLow := func(at Millis, seenAs int64) func(*sample) {
		return func(s *sample) {
			s.put("", at, hazard, 9, Exchange{Method: http.MethodDelete, Version: 15})
			s.poll("", 150, ada, []int{hazard})
			s.get("", 170, ada, hazard, Exchange{Status: http.StatusGone, Version: seenAs})
		}
	}
	checkEdges(t, []edge{
		{"a later read shows its second number", "backup-dropped", kept, deleteLow(140, 25)},
		{"it has none", "backup-dropped", broken, deleteLow(140, 15)},
		{"it came too late", "backup-dropped", broken, deleteLow(160, 25)},
	})
}
