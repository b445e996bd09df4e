package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// Bug 1476.
func TestPhotosOfMixedSizesLeaveAnUnequalCrewTheRoomForARepair(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const rounds = 8
	for round := range uint64(rounds) {
		if single := fillWithMixedPhotosAndLoseOne(t, seed*rounds+round, scenario.Special{Device: backup, CopyBudgetBytes: 10_000_000}); single > 0 {
			t.Errorf("%d photos have one holder", single)
		}
	}
}

// Bug 1476. The van has the room, but also the photos that need it.
func TestHandheldsMoveBackupsToTheVanToTakeItsRepairs(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const rounds = 4
	for round := range uint64(rounds) {
		if single := fillWithMixedPhotosAndLoseOne(t, seed*rounds+round, scenario.Special{Device: newcomer, CopyBudgetBytes: 20_000_000}); single > 0 {
			t.Errorf("%d photos have one holder", single)
		}
	}
}

// Bug 1476, with the product's own policy, and a second disk that goes once the repairs have had their time.
func TestPhotosOfMixedSizesOutliveTwoDisksOfAnUnequalCrew(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	for _, second := range []int{backup, colleague, newcomer} {
		s := fillWithMixedPhotos(t, policy.Default, seed*4+uint64(second), scenario.Special{Device: backup, CopyBudgetBytes: 10_000_000})
		if single := s.loseForGood(owner, time.Minute); single > 0 {
			t.Errorf("%d photos have one holder", single)
		}
		before := s.filesOf()
		s.Play(second, scenario.Kill, scenario.Wipe)
		for photo, holders := range s.filesOf() {
			if len(holders) == 0 && len(before[photo]) > 0 {
				t.Errorf("photo %d was lost with device %d", photo, second)
			}
		}
		s.Close()
	}
}

func fillWithMixedPhotosAndLoseOne(t *testing.T, seed uint64, large scenario.Special) (single int) {
	s := fillWithMixedPhotos(t, "lru", seed, large)
	defer s.Close()
	return s.loseForGood(owner, time.Minute)
}

func fillWithMixedPhotos(t *testing.T, policy string, seed uint64, large scenario.Special) story {
	sc, random := crew(4), rand.New(rand.NewPCG(seed, 0))
	sc.Seed, sc.CopyBudgetBytes, sc.Radio.BitsPerS = seed, 5_000_000, 24_000_000
	sc.Specials = []scenario.Special{large}
	var sizes []int
	for n := range 60 {
		sizes = append(sizes, []int{60_000, 200_000, 400_000, 900_000}[random.IntN(4)])
		addItems(sc, n%3, "photos/", 1, min(sizes[n], 200_000))
	}
	s := beginUnder(t, policy, unwritten(sc))
	s.savePhotos(sizes)
	return s
}

// Too much of each handheld's budget backs up the sender's own items, which cannot go to it.
func TestNoBackupsAreMovedForARepairThatWouldStillNotFit(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(3, 1000)
	van := addCrew(sc, 1, hill)[0]
	sc.CopyBudgetBytes, sc.Radio.BitsPerS = 4_000_000, 24_000_000
	sc.Specials = []scenario.Special{{Device: van, CopyBudgetBytes: 50_000_000}}
	notes := inTurn(sc, 3, "notes/", 135, 40_000)
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	s.saveUntilRefused(notes)
	s.walk(hill, owner) // a pair is not held back
	s.RunFor(time.Minute)
	s.saveLarge(noise.Bytes(3_400_000))
	s.walk(camp, owner, van)
	before := s.backupsOn(owner)
	if single := s.loseForGood(van, time.Minute); single != 1 {
		t.Fatalf("the story needs the video alone to lack room, and %d items do", single)
	} else if s.backupsOn(owner) > before {
		t.Errorf("the sender's %d backups have become %d", before, s.backupsOn(owner))
	}
}

// Bug 1505. Each writer has asked for the room of all its photos before it hears the others ask.
func TestBurstsThatBeginInTheSameInstantLeaveThatRoomToo(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const bytes = 200_000
	sc := crew(3)
	sc.CopyBudgetBytes, sc.Radio.BitsPerS = 5_000_000, 24_000_000
	photos := inTurn(sc, 3, "photos/", 60, bytes)
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	s.RunFor(20 * time.Second)
	var writes []*sim.Call
	for n, photo := range photos {
		writes = append(writes, s.Write(n%3, n%3, photo, bytes))
	}
	s.RunFor(time.Minute)
	saved := len(slices.DeleteFunc(writes, func(w *sim.Call) bool { return w.Outcome != record.Saved }))
	if single := s.loseForGood(owner, 0); single > 0 || saved < 15 {
		t.Errorf("%d photos were saved, and %d have one holder", saved, single)
	}
}
