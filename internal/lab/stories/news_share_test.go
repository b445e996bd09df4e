package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
)

// The link fades, and its first frames cross only by chance, so the meetings are judged together.
func TestABacklogOfNewsCrossesWhateverFillsTheAir(t *testing.T) {
	longtest.Only(t, "plays twelve meetings on full air")
	t.Parallel()
	const meetings = 6
	var sum time.Duration
	for n := range uint64(meetings) {
		repairing, writing := meetBetweenBusyCrews(t, seed*meetings+n, true), meetBetweenBusyCrews(t, seed*meetings+n, false)
		t.Logf("%v beside repairs, %v beside writes", repairing, writing)
		sum += repairing + writing
	}
	if mean := sum / (2 * meetings); mean > time.Minute {
		t.Errorf("the news took %v on average", mean)
	}
}

// meetBetweenBusyCrews returns how long a reader takes to learn of 600 edits from their holder, 104 m away, or two minutes at most.
// Beyond each end a crew repairs or writes flat out, and is not sensed at the other.
func meetBetweenBusyCrews(t *testing.T, seed uint64, repairing bool) time.Duration {
	const reader, edits, mapsEach = colleague, 600, 120
	sc := crew(3)
	sc.Seed = seed
	notes := addItems(sc, owner, "notes/", edits, 20)
	var senders, busy []int
	for _, x := range []float64{252, -148} {
		sender := len(sc.Movement)
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: x}, mobility.Point{X: x, Y: 1}, mobility.Point{X: x, Y: 2})...)
		senders, busy = append(senders, sender), append(busy, addItems(sc, sender, "maps/", mapsEach, mapBytes)[:4]...)
	}
	s := beginUnder(t, "lru", sc)
	defer s.Close()
	s.walk(hill, owner, backup)
	var unknown []*sim.Call
	for batch := range slices.Chunk(notes, 10) {
		for _, item := range batch {
			unknown = append(unknown, s.Edit(owner, item))
		}
		for _, edit := range unknown[len(unknown)-len(batch):] {
			s.Expect(edit, record.Saved)
		}
	}
	s.Place(reader, mobility.Point{X: 104})
	s.RunFor(10 * time.Second)
	writes := make([]*sim.Call, len(busy))
	if repairing {
		writes = nil
		for _, sender := range senders {
			s.Play(sender, scenario.Kill, scenario.Wipe, scenario.Start)
		}
	}
	met := s.Now() + 10*time.Second
	for ; len(unknown) > 0 && s.Now() < met+2*time.Minute; s.RunFor(200 * time.Millisecond) {
		if s.Now() == met {
			s.Place(backup, camp)
		}
		for n, last := range writes {
			if sender := sc.Items[busy[n]].Owner; last == nil || last.Done {
				writes[n] = s.Write(sender, sender, busy[n], mapBytes)
			}
		}
		for len(unknown) > 0 && s.knows(reader, int(unknown[0].Item)) == unknown[0].Version {
			unknown = unknown[1:]
		}
	}
	return s.Now() - met
}
