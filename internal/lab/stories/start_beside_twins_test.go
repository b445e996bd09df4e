package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
)

// Two devices have the colleague's name, and hear only the one that starts. The one with less has an edit, whose first notices are lost.
func TestAStartBetweenTwinsGetsTheNewsOfBoth(t *testing.T) { // bug 1427
	t.Parallel()
	const twin, twinsMate, starter = 3, 4, 5
	sc := crew(6, 300)
	other := addItems(sc, twinsMate, "notes/", 1, 300)[0]
	sc.Radio.Loss = 0
	s := begin(t, sc)
	s.walk(hill, twin, twinsMate, starter)
	s.become(twin, colleague)
	for start := range 16 {
		edit := s.Save(owner, note)
		s.RunFor(30 * time.Second)
		s.Flush(colleague)
		s.Play(colleague, scenario.Kill, scenario.Start) // or its answer would carry a reminder
		s.RunFor(10 * time.Second)
		s.awaitNews(10*time.Second, starter, s.Save(twinsMate, other))
		s.Flush(starter)
		s.Play(starter, scenario.Kill)
		lossEnds := wire.Never
		s.Drop = func(frame medium.Delivery, to int) bool {
			return frame.From != starter && (to != starter || s.Now() < lossEnds && s.bringsNews(frame))
		}
		s.walk(harbour, colleague, twin, starter)
		s.Play(starter, scenario.Start)
		lossEnds = s.Now() + 2*time.Second
		s.RunUntil(10*time.Second, func() bool { return s.Node(starter).Level() })
		if !s.Node(starter).Level() || s.listedAt(starter, note) < edit.Version {
			t.Fatalf("start %d has not got level with the edit", start)
		}
		s.RunFor(20 * time.Second)
		s.Place(colleague, beside(camp, colleague))
		s.walk(hill, twin, starter)
		s.Drop = nil
		s.RunFor(20 * time.Second)
	}
}

// The starter's own twin has an edit that its other neighbour lacks. That one's first notices are lost, or its first proofs that it is live.
func TestAStartGetsTheNewsOfItsOwnTwin(t *testing.T) { // bug 1473
	t.Parallel()
	const twin, starter, mate = colleague, 3, 4
	provesTwin := func(s story, frame medium.Delivery) bool {
		const response = 1
		return s.hasMessage(frame, wire.Twin, func(payload []byte) bool { return payload[0] == response })
	}
	for name, isLost := range map[string]func(story, medium.Delivery) bool{"notices": story.bringsNews, "proofs": provesTwin} {
		t.Run(name, func(t *testing.T) {
			sc := crew(5, 300)
			other := addItems(sc, mate, "notes/", 1, 300)[0]
			sc.Radio.Loss = 0
			s := begin(t, sc)
			s.walk(hill, starter, mate)
			s.become(starter, twin)
			edit := s.Save(owner, note)
			s.RunFor(30 * time.Second)
			s.Flush(twin)
			s.Play(twin, scenario.Kill, scenario.Start) // or its answer would carry a reminder
			s.RunFor(10 * time.Second)
			s.awaitNews(10*time.Second, starter, s.Save(mate, other))
			s.Flush(starter)
			s.Play(starter, scenario.Kill)
			lossEnds := wire.Never
			s.Drop = func(frame medium.Delivery, to int) bool {
				return frame.From != starter && (to != starter || s.Now() < lossEnds && isLost(s, frame))
			}
			s.walk(harbour, twin, mate, starter)
			s.Play(starter, scenario.Start)
			lossEnds = s.Now() + 2*time.Second
			s.RunUntil(10*time.Second, func() bool { return s.Node(starter).Level() })
			if !s.Node(starter).Level() || s.listedAt(starter, note) < edit.Version {
				t.Fatal("it has not got level with the edit")
			}
		})
	}
}
