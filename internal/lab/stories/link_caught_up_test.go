package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 1481. A silence shows that only after 12 s.
func TestASiteLearnsFromItsFarEndThatABacklogIsOver(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	s, last := backlogged(t, func(sc *scenario.Scenario) { sc.Radio.Loss, sc.Radio.Fade = 0, 0 })
	s.RunFor(time.Minute)
	for number := range s.Items {
		s.Within(3*time.Minute, "the news has come", func() bool { return s.listedAt(eastReader, number) == s.listedAt(owner, number) })
	}
	if !s.Status(eastReader).Behind {
		t.Fatal("it is not behind, so this shows nothing")
	}
	s.Within(11*time.Second, "it is no longer behind", func() bool { return !s.Status(eastReader).Behind })
	s.expectToRead(last, eastReader)
	s.End()
}
