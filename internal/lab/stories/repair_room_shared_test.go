package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// Bug 1672. Thirds give way only on word from their partners, and those have driven off.
func TestThirdsThatCannotGiveWayAreNoRoomForRepairs(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 4_000_000, 100_000
	sc := crew(3)
	strangers := addCrew(sc, 4, hill)
	sc.CopyBudgetBytes = budget
	maps, photos := addItems(sc, strangers[0], "maps/", 21, bytes), inTurn(sc, 3, "photos/", 100, bytes)
	s := begin(t, unwritten(sc))
	t.Cleanup(s.Close)
	s.RunFor(time.Minute)
	s.saveUntilRefused(maps)
	s.drive(strangers, mobility.Point{X: 90, Y: -hill.Y})
	s.Within(3*time.Minute, "the crew keeps most maps", func() bool { return s.backupsOn(owner, backup, colleague) >= 15 })
	s.drive(strangers, mobility.Point{})
	s.RunFor(3 * time.Minute)
	saved := s.saveUntilRefused(photos)
	if single := s.loseForGood(owner, 0); single > 0 || saved*bytes < budget/2 {
		t.Errorf("%d photos were saved, and %d items have one holder", saved, single)
	}
}

// Each budget is full of kept items, urgent notes and the thirds of a crew that has left.
func TestProtectedCopiesGiveWayToWritesAndTheirRepair(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 4_000_000, 100_000
	sc := crew(3)
	strangers := addCrew(sc, 2, mobility.Point{Y: 60})
	sc.CopyBudgetBytes = budget
	sc.Specials = []scenario.Special{{Device: strangers[0], CopyBudgetBytes: 10 * budget}, {Device: strangers[1], CopyBudgetBytes: 10 * budget}}
	maps, records := addItems(sc, strangers[0], "maps/", 27, bytes), addItems(sc, strangers[0], "records/", 40, 20_000)
	hazards, photos := addItems(sc, strangers[0], "hazards/", 50, 9000), inTurn(sc, 3, "photos/", 100, bytes)
	for _, n := range hazards {
		sc.Items[n].Urgent = true
	}
	s := begin(t, unwritten(sc))
	t.Cleanup(s.Close)
	s.saveUntilRefused(slices.Concat(maps, records, hazards))
	s.RunFor(time.Minute)
	for device := range 3 {
		if _, err := s.Node(device).Keep(s.Clock(device), core.Selection{Prefix: "maps/"}); err != nil {
			t.Fatal(err)
		}
		for _, n := range records {
			s.ReadPatiently(device, n)
		}
	}
	s.RunFor(2 * time.Minute)
	s.walk(hill, strangers...)
	for device := range 3 {
		if used := s.Status(device).UsedBytes; used < budget*85/100 {
			t.Fatalf("the story needs full budgets, and device %d uses %d bytes", device, used)
		}
	}
	saved := s.saveUntilRefused(photos)
	if single := s.loseForGood(owner, 0); single > 0 || saved*bytes < budget/2 {
		t.Errorf("%d photos were saved, and %d items have one holder", saved, single)
	}
}

// Bugs 1277 and 1476, for any budgets, sizes and writers, and whichever device is lost.
func TestAnyCrewSavesOnlyWhatItCanRepair(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const rounds = 8
	for round := range uint64(rounds) {
		random := rand.New(rand.NewPCG(seed, round))
		devices := 3 + random.IntN(3)
		sc := crew(devices)
		sc.Seed, sc.CopyBudgetBytes, sc.Radio.BitsPerS = seed*rounds+round, 4_000_000, 24_000_000
		for device := range devices {
			sc.Specials = append(sc.Specials, scenario.Special{Device: device, CopyBudgetBytes: []int64{2e6, 4e6, 4e6, 4e6, 8e6, 16e6}[random.IntN(6)]})
		}
		writers, kinds, lost := 1+random.IntN(devices), 1+random.IntN(4), random.IntN(devices)
		var sizes []int
		for n := range 120 {
			sizes = append(sizes, []int{200_000, 60_000, 400_000, 900_000}[random.IntN(kinds)])
			addItems(sc, n%writers, "photos/", 1, min(sizes[n], 200_000))
		}
		s := begin(t, unwritten(sc))
		s.savePhotos(sizes)
		if single := s.loseForGood(lost, time.Minute); single > 0 {
			t.Errorf("round %d: with %v, %d writers and %d sizes, the loss of device %d left %d photos with one holder", round, sc.Specials, writers, kinds, lost, single)
		}
		s.Close()
	}
}

// savePhotos tries each item once, with so many bytes.
func (s story) savePhotos(sizes []int) {
	for n, bytes := range sizes {
		if it := s.Items[n]; bytes == it.Bytes {
			s.Await(s.Write(it.Owner, it.Owner, n, bytes))
		} else if write, err := s.WriteLarge(it.Owner, it.Owner, n, noise.Bytes(bytes), 5*time.Second, time.Minute); err == nil {
			s.Await(write)
		}
		s.RunFor(time.Second / 2)
	}
}

// Bug 1674. Far ends hear no beacons, so they tell their room over the link.
func TestADeviceWithNoRadioSavesOnlyWhatItsFarEndsCanRepair(t *testing.T) {
	t.Parallel()
	const budget, bytes = 1_500_000, 100_000
	sc := baseWithFarEnds(10_000_000)
	sc.Specials = append(sc.Specials, scenario.Special{Device: colleague, CopyBudgetBytes: budget})
	photos := addItems(sc, owner, "photos/", 2*budget/bytes, bytes)
	s := onDemand(t, unwritten(sc))
	t.Cleanup(s.Close)
	s.RunFor(5 * time.Second)
	saved := s.saveUntilRefused(photos)
	if single := s.loseForGood(backup, 0); single > 0 || saved*bytes < budget*2/3 {
		t.Errorf("%d photos were saved, and %d have one holder", saved, single)
	}
}
