package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
)

// editBlindly starts an owner's edit that names no version as its base, and so is saved as a conflict.
func (s story) editBlindly(device, item int) *sim.Call {
	edit := s.Edit(device, item)
	edit.WriteRequest.SentOver, edit.WriteRequest.First, edit.WriteRequest.RepeatAfter = 0, false, time.Millisecond
	return edit
}

func (s story) areLevel(devices ...int) bool {
	return !slices.ContainsFunc(devices, func(device int) bool { return !s.Node(device).Level() })
}

// Bug 3081: answers to the starts kept their neighbours over their share of talk, so these never sent what the starts waited for.
func TestACrowdThatRestartsBesideConflictsGetsLevel(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices, staying, writers = 56, 24, 12
	sc := crew(0)
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(6 * (device % 7)), Y: float64(6 * (device / 7))})...)
	}
	var early, late []int
	for n := range 200 {
		early = append(early, addItems(sc, n%staying, "records/", 1, 100)...)
	}
	for n := range 96 {
		late = append(late, addItems(sc, n%writers, "statuses/", 1, 100)...)
	}
	s, starters := begin(t, sc), upTo(staying, devices)
	makeConflicts := func(items []int) {
		for _, item := range items {
			s.editBlindly(sc.Items[item].Owner, item)
			s.RunFor(150 * time.Millisecond)
		}
	}
	makeConflicts(early)
	s.RunFor(15 * time.Second)
	for _, device := range starters {
		s.Play(device, scenario.Kill)
	}
	makeConflicts(late[:13])
	for _, device := range starters {
		s.Play(device, scenario.Start)
	}
	makeConflicts(late[13:])
	s.Within(45*time.Second, "all are level", func() bool { return s.areLevel(starters...) })
	s.RunFor(10 * time.Second)
	for _, item := range late[:writers] {
		s.Save(sc.Items[item].Owner, item)
	}
}

// Bug 3082: each new conflict began the wait anew.
func TestAStartGetsLevelWhileConflictsGoOn(t *testing.T) {
	t.Parallel()
	const starter = 7
	sc := crew(starter + 1)
	for device := range starter {
		addItems(sc, device, "notes/", 1, 100)
	}
	s, edits := begin(t, sc), 0
	editFor := func(limit time.Duration, done func() bool) bool {
		for end := s.Now() + limit; s.Now() < end && !done(); edits++ {
			s.editBlindly(edits%starter, edits%starter)
			s.RunFor(80 * time.Millisecond)
		}
		return done()
	}
	editFor(10*time.Second, func() bool { return false })
	s.Play(starter, scenario.Kill, scenario.Start)
	if !editFor(15*time.Second, func() bool { return s.areLevel(starter) }) {
		t.Fatal("it is not level after 15 s")
	}
	if read := s.Get(starter, note); read.ReadResult.Displaced == 0 {
		t.Error("it tells of no displaced version")
	}
}

// What a neighbour had before the pause says nothing of what it has afterwards.
func TestAStartThatIsPausedWaitsForTheConflictsOfThePause(t *testing.T) {
	t.Parallel()
	const photo = 1
	s := begin(t, crew(3, 3000, 3000))
	s.Expect(s.editBlindly(owner, photo), record.Saved)
	s.RunFor(20 * time.Second)
	s.Play(colleague, scenario.Kill, scenario.Start)
	s.RunFor(time.Second)
	s.Play(colleague, scenario.Pause)
	s.Expect(s.editBlindly(owner, note), record.Saved)
	s.RunFor(5 * time.Second)
	until := s.Now() + 10*time.Second
	s.Drop = func(frame medium.Delivery, _ int) bool { return s.Now() < until && s.carries(frame.Bytes, opNotices) }
	s.Play(colleague, scenario.Resume)
	s.RunFor(time.Second)
	s.expectToBeTold(time.Minute, colleague)
}
