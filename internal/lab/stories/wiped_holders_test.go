package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

// Bug 1751. In a jam the owner had lost its disk, and got next to nothing back for minutes.
func TestCopiesArePinnedOnceAllHoldersHaveLostTheirDisks(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(8, 1200))
	s := begin(t, sc)
	s.writeAll(sc, note)
	s.awaitFourHolders(note)
	holders := s.pinnedOn(note)
	for device := range s.Devices() {
		if !slices.Contains(holders, device) {
			s.Get(device, note)
		}
	}
	s.RunFor(time.Minute)
	s.Drop = func(_ medium.Delivery, to int) bool { return to == owner }
	s.loseDisks(holders...)
	s.RunFor(2 * time.Minute)
	if len(s.pinnedOn(note)) < 2 {
		t.Errorf("beside four copies, it is pinned on devices %v", s.pinnedOn(note))
	}
	s.Drop = nil
	s.Within(time.Minute, "its owner has it back, and a backup", func() bool { return len(s.pinnedOn(note)) >= 2 })
	s.EndTogether()
}

func TestAWipedOwnerReleasesTheCopiesThatWerePinnedForIt(t *testing.T) {
	t.Parallel()
	const devices = 8
	sc := unwritten(crew(devices, 30_000))
	s := begin(t, sc)
	s.writeAll(sc, note)
	for device := range devices {
		s.Get(device, note)
	}
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == owner && frame.Purpose == "data" } // as if repairs had the air
	s.loseDisks(owner)
	s.Within(2*time.Minute, "every copy is pinned", func() bool { return len(s.pinnedOn(note)) == devices-1 })
	s.Drop = nil
	s.Within(6*time.Minute, "it has five holders at most", func() bool { return len(s.pinnedOn(note)) <= 5 })
	s.EndTogether()
}

// Bug 1960. The pin that waited for the owner kept every other device from adopting the version, and sought no second holder itself.
func TestACopyPinnedForAWipedOwnerThatThenDiesGetsASecondHolder(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(5, 1200))
	s := beginUnder(t, "lru", sc)
	s.writeAll(sc, note)
	s.awaitFourHolders(note)
	holders := s.pinnedOn(note)
	reader := slices.IndexFunc(upTo(0, s.Devices()), func(device int) bool { return !slices.Contains(holders, device) })
	s.Get(reader, note)
	s.RunFor(time.Minute)
	s.Drop = func(_ medium.Delivery, to int) bool { return to == owner }
	s.loseDisks(holders...)
	s.Within(2*time.Minute, "the last copy is pinned", func() bool { return len(s.pinnedOn(note)) > 0 })
	s.Play(owner, scenario.Kill)
	if s.RunFor(time.Minute); len(s.pinnedOn(note)) != 1 {
		t.Fatalf("the story needs one pin, and has them on devices %v", s.pinnedOn(note))
	}
	s.Within(30*time.Minute, "it has a second holder", func() bool { return len(s.pinnedOn(note)) >= 2 })
	s.End()
}

// Bug 1731. Full budgets have the room for a repair, and little for thirds.
func TestAFullCrewOfThreeRepairsWhatASilentDeviceKept(t *testing.T) {
	t.Parallel()
	sc := crew(3)
	sc.CopyBudgetBytes = 3_000_000
	photos := inTurn(sc, 3, "photos/", 100, 100_000)
	s := begin(t, unwritten(sc))
	s.RunFor(time.Minute)
	photos = photos[:s.saveUntilRefused(photos)]
	s.RunFor(time.Minute)
	onOneDisk := func() (count int) {
		for _, n := range photos {
			if len(slices.DeleteFunc(s.pinnedOn(n), func(device int) bool { return device == owner })) < 2 {
				count++
			}
		}
		return count
	}
	if onOneDisk() < len(photos)/4 {
		t.Fatal("the story needs items with two holders")
	}
	s.Play(owner, scenario.Kill)
	if s.RunFor(95 * time.Second); onOneDisk() > 0 {
		t.Errorf("%d of %d photos are on one disk", onOneDisk(), len(photos))
	}
	s.End()
}

// stepAside has a device seen to leave. One that vanishes at hand is taken for dead, and another takes its place.
func (s story) stepAside(device int) { s.walk(mobility.Point{X: 100}, device) }

// Bug 3028. Two hops away, nobody hears what the owner lists.
func TestNoReaderPinsWhatAWipedOwnerHasBack(t *testing.T) {
	t.Parallel()
	const devices = 12
	for name, staysFor := range map[string]time.Duration{"and has been seen to": 25 * time.Second, "unseen": 0} {
		t.Run(name, func(t *testing.T) {
			sc := unwritten(crew(devices, 1200))
			addCrew(sc, 1, mobility.Point{X: 55, Y: 90})
			s := begin(t, sc)
			s.RunFor(time.Minute)
			s.writeAll(sc, note)
			for device := range devices {
				s.Get(device, note)
			}
			s.loseDisks(owner)
			s.RunFor(staysFor)
			s.Place(owner, mobility.Point{X: 55, Y: 180})
			if s.RunFor(4 * time.Minute); len(s.Holds(owner, note)) == 0 || len(s.pinnedOn(note)) > 6 {
				t.Errorf("it is pinned on devices %v", s.pinnedOn(note))
			}
			s.End()
		})
	}
}

// Bug 1960. Backups fill the quarter of its budget in which it could make a backup of its extra.
func TestAnExtraKeepsNoNeighbourFromAdoptingItsVersion(t *testing.T) {
	t.Parallel()
	const reader = 5
	sc := crew(reader+1, 1200)
	sc.CopyBudgetBytes = 2_000_000
	writer := addCrew(sc, 1, hill)[0]
	photos := addItems(sc, writer, "photos/", 3, 200_000)
	s := beginUnder(t, "lru", unwritten(sc))
	s.RunFor(time.Minute)
	s.walk(harbour, reader)
	s.writeAll(sc, note)
	s.awaitFourHolders(note)
	holders := s.pinnedOn(note)
	laden := slices.IndexFunc(upTo(0, s.Devices()), func(device int) bool { return !slices.Contains(holders, device) })
	s.Get(laden, note)
	s.RunFor(time.Minute)
	s.Drop = func(_ medium.Delivery, to int) bool { return to == owner }
	s.loseDisks(holders...)
	s.Within(2*time.Minute, "the last copy is pinned", func() bool { return len(s.pinnedOn(note)) > 0 })
	s.Play(owner, scenario.Kill)
	s.walk(hill, laden, writer)
	s.saveUntilRefused(photos)
	s.Play(writer, scenario.Kill)
	s.walk(camp, laden)
	s.RunFor(10 * time.Minute) // after which the owner's lost disk is no reason for a pin
	s.walk(camp, reader)
	if s.Get(reader, note); !slices.Equal(s.pinnedOn(note), []int{laden}) {
		t.Fatalf("the story needs one pin, and has them on devices %v", s.pinnedOn(note))
	}
	s.Within(30*time.Minute, "it has a second holder", func() bool { return len(s.pinnedOn(note)) >= 2 })
	s.End()
}
