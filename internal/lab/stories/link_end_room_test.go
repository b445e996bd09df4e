package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

func TestAnAbandonedTransferGivesWayToALinkOnADeviceFullOfBackups(t *testing.T) { // bug 1425
	t.Parallel()
	const far, near, kept = 0, 1, 2
	const writer = eastVan - 1
	sc := twoSites(simtest.Together, 52_000, 45_000, 115_000)
	sc.Items[near].Owner, sc.Items[kept].Owner = writer, writer
	sc.Items[kept].Exists = false
	sc.Specials = append(sc.Specials, scenario.Special{Device: eastVan, CopyBudgetBytes: 1_000_000})
	s, pieces := onDemand(t, sc), 0
	s.walk(siteAt(2), eastReader, eastMate)
	s.Expect(s.Write(writer, writer, kept, 115_000), record.Saved)
	s.Specials[0].CopyBudgetBytes = 200_000
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.awaitLinks()
	s.RunFor(10 * time.Second)
	s.Drop = func(frame medium.Delivery, to int) bool {
		if to != eastVan || !s.carriesKind(frame, wire.Piece) {
			return false
		}
		pieces++
		return pieces > 30
	}
	read := s.Read(eastVan, eastVan, near)
	s.Within(5*time.Second, "the transfer has begun", func() bool { return pieces > 30 })
	s.walk(hill, eastVan)
	if read.Served() {
		t.Fatal("the transfer has ended, so this shows nothing")
	}
	s.Expect(s.ReadPatiently(eastVan, far), record.OK)
}

// The west's van asks the far end for what then comes by radio. Each note evicts the one before.
func TestAWantThatWasMetByRadioHoldsUpNoReadBeyondTheFarEnd(t *testing.T) { // bug 1426
	t.Parallel()
	const atOnce = 3
	sc := twoSites(simtest.Hop, notes(30*atOnce, 1600)...)
	for device := westVan - 1; device <= eastVan; device++ {
		sc.Specials = append(sc.Specials, scenario.Special{Device: device, CopyBudgetBytes: 5000})
	}
	s := begin(t, sc)
	s.RunFor(time.Minute)
	readAll := func(reader int, items []int, wait time.Duration) {
		var reads []*sim.Call
		for _, n := range items {
			read := s.Read(reader, reader, n)
			read.ReadRequest.Wait, reads = wait, append(reads, read)
		}
		for _, read := range reads {
			s.Expect(read, record.OK)
		}
	}
	for items := range slices.Chunk(upTo(0, len(sc.Items)), atOnce) {
		readAll(westVan, items, time.Minute)
		readAll(eastVan-1, items, 20*time.Second)
	}
}
