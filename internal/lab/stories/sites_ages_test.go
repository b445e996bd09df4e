package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

// An age that links have put out keeps its mark by whatever way it goes on (bug 1276).

func instantLink(a, b int) scenario.Link { return scenario.Link{A: a, B: b, BitsPerS: 256_000} }

// queueAll holds up what each link's dialler sends, so that an age loses over a second on each.
func (s story) queueAll() {
	s.mayBlurAges()
	for _, path := range s.Paths {
		path.Queued[0] = 2300 * time.Millisecond
	}
	s.awaitLinks()
	s.RunFor(20 * time.Second)
}

func (s story) expectRightOrMarked(age time.Duration, c core.Caveats, sentAt time.Duration) {
	s.T.Helper()
	if truth := s.Now() - sentAt; !c.AgeGuessed && (age-truth).Abs() > 2*time.Second+truth/100 {
		s.T.Errorf("after %v the age is %v, with no mark", truth, age)
	}
}

func TestAnOlderVersionKeepsTheMarkOfItsLinks(t *testing.T) {
	t.Parallel()
	sc, clerks := chainOfSites(5, instantLink, 100)
	s, reader := story{simtest.BeginOnDemand(t, sc)}, clerks[4]
	s.Reset(s.Paths...)
	s.queueAll()
	sentAt := s.Now()
	first := s.Save(owner, 0)
	s.awaitNews(30*time.Second, reader, first)
	s.Within(time.Minute, "the reader has it", func() bool { return s.Await(s.ReadPatiently(reader, 0)).Served() })
	s.awaitNews(30*time.Second, reader, s.Save(owner, 0))
	read := s.Read(reader, reader, 0)
	read.ReadRequest.OlderOK = true
	if s.Expect(read, record.OK).Version != first.Version {
		t.Fatal("the edit has come already, so this shows nothing")
	}
	s.expectRightOrMarked(read.ReadResult.Age, read.ReadResult.Caveats, sentAt)
	s.Close()
}

// Each van starts again, and takes its age from the one before.
func TestAnAgeThatCorrectsAGuessBringsTheMarkOfItsLinks(t *testing.T) {
	t.Parallel()
	sc, _ := chainOfSites(7, instantLink, 100)
	s := story{simtest.Start(t, sc, sim.Options{})}
	s.awaitLinks()
	s.RunFor(20 * time.Second)
	sentAt, last := s.Now(), sc.Devices()-1
	s.awaitNews(10*time.Second, last, s.Save(owner, 0))
	s.RunFor(10 * time.Second)
	for _, device := range upTo(2, last+1) {
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.queueAll()
	for range 20 {
		listed := s.listing(last, 0)
		s.expectRightOrMarked(listed.Age, listed.Caveats, sentAt)
		s.RunFor(5 * time.Second)
	}
	s.Close()
}
