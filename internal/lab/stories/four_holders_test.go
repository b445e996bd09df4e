package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// Most of these stories are told under lru, which fetches nothing ahead and leaves no air to idle top-ups.

func (s story) awaitFourHolders(item int) {
	s.T.Helper()
	s.Within(3*time.Minute, "it has four holders", func() bool { return len(s.pinnedOn(item)) == 4 })
}

// pinnedOn returns the devices whose disks have an item's highest version pinned.
func (s story) pinnedOn(item int) (devices []int) {
	all := upTo(0, s.Devices())
	highest := slices.Max(append(s.pinsOn(item, all...), 0))
	return slices.DeleteFunc(all, func(device int) bool { return !slices.Contains(s.pinsOn(item, device), highest) })
}

// writeAll has the devices form groups, and then saves the items one after the other.
func (s story) writeAll(sc *scenario.Scenario, items ...int) (writes []*sim.Call) {
	s.RunFor(time.Minute)
	for _, n := range items {
		it := sc.Items[n]
		writes = append(writes, s.Expect(s.Write(it.Owner, it.Owner, n, it.Bytes), record.Saved))
	}
	return writes
}

func (s story) loseDisks(devices ...int) {
	for _, device := range devices {
		s.Play(device, scenario.Kill, scenario.Wipe, scenario.Start)
	}
}

func TestAWriteAndItsEditsGetTheSameFourHoldersFromTheirOwnBroadcast(t *testing.T) {
	t.Parallel()
	const bytes = 200_000
	s := beginUnder(t, "lru", unwritten(crew(8, bytes)))
	s.RunFor(time.Minute)
	var first []int
	for _, changed := range []int{bytes, 100, bytes} {
		write := s.Write(owner, owner, note, changed)
		if sent := s.airOver(10 * time.Second)["data"]; sent > changed*5/4+5000 {
			t.Errorf("a write of %d bytes took %d of the air", changed, sent)
		}
		if s.Expect(write, record.Saved); first == nil {
			first = s.pinnedOn(note)
		}
		if pins := s.pinnedOn(note); len(pins) != 4 || !slices.Equal(pins, first) || s.backupsOn(upTo(0, 8)...) != 3 {
			t.Fatalf("it is pinned on devices %v, and was on %v", pins, first)
		}
	}
	s.EndTogether()
}

func TestALargeWriteGetsFourHoldersFromItsOwnBroadcast(t *testing.T) {
	t.Parallel()
	const bytes = 5_000_000
	sc := crew(0, 1000)
	addCrew(sc, 8, camp)
	s, body := beginUnder(t, "lru", unwritten(sc)), noise.Bytes(bytes)
	s.RunFor(time.Minute)
	write := s.putLarge(body, 3*time.Minute)
	if sent := s.airOver(airtimeOf(bytes)*5/4 + 10*time.Second)["data"]; sent > bytes*5/4 {
		t.Errorf("it took %d bytes of the air", sent)
	}
	if s.Expect(write, record.Saved); len(s.pinners(bytes)) != 4 {
		t.Errorf("its chunks are pinned on devices %v", s.pinners(bytes))
	}
	s.End()
}

func TestAWriteIsToppedUpIfNobodyButItsBackupHeardIt(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(6, 60_000))
	s := beginUnder(t, "lru", sc)
	s.RunFor(time.Minute)
	s.Drop = func(_ medium.Delivery, to int) bool { return to > backup }
	s.Expect(s.Write(owner, owner, note, 60_000), record.Saved)
	s.Drop = nil
	if sent := s.airOver(30 * time.Second)["data"]; len(s.pinnedOn(note)) != 4 || sent > 90_000 {
		t.Errorf("%d bytes have pinned it on devices %v", sent, s.pinnedOn(note))
	}
	s.End()
}

func TestAnyHolderTopsUpAVersionWhoseOwnerIsAway(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(3, 60_000))
	addCrew(sc, 3, hill)
	s := beginUnder(t, "lru", sc)
	s.writeAll(sc, note)
	s.RunFor(10 * time.Second)
	s.stepAside(owner)
	s.walk(hill, backup, colleague)
	s.Within(15*time.Minute, "they have joined the other group, and given it a holder", func() bool { return len(s.pinnedOn(note)) == 4 })
	if s.RunFor(10 * time.Minute); len(s.pinnedOn(note)) != 4 {
		t.Errorf("it is pinned on devices %v", s.pinnedOn(note))
	}
	s.End()
}

// Each could take the other for the backup.
func TestTwoThirdsStayWhileTheirOwnerHasNoPartner(t *testing.T) {
	t.Parallel()
	s, partner, thirds := beginWithTwoThirds(t)
	s.Drop = func(frame medium.Delivery, _ int) bool { return s.carries(frame.Bytes, opAsk) }
	s.loseDisks(partner)
	s.RunFor(30 * time.Second)
	for _, device := range thirds {
		if s.Node(device).Evict(1000); s.backupsOn(device) != 1 {
			t.Errorf("device %d gave way", device)
		}
	}
	s.Drop = nil
	s.EndTogether()
}

func TestAThirdStillGivesWayAfterItsOwnerHasLostItsDisk(t *testing.T) {
	t.Parallel()
	s, _, _ := beginWithTwoThirds(t)
	s.loseDisks(owner)
	s.Disk(owner).SetFull(true) // so it only tells of its loss
	s.RunFor(time.Minute)
	others := upTo(backup, s.Devices())
	for _, device := range others {
		s.Node(device).Evict(1000)
	}
	if s.RunFor(time.Second); s.backupsOn(others...) != 2 {
		t.Errorf("%d pins did not give way", s.backupsOn(others...))
	}
	s.Disk(owner).SetFull(false)
	s.EndTogether()
}

func beginWithTwoThirds(t *testing.T) (s story, partner int, thirds []int) {
	sc := unwritten(crew(4, 60_000))
	sc.Radio.Loss = 0 // so that every holder overhears each pin
	s = beginUnder(t, "lru", sc)
	s.writeAll(sc, note)
	s.awaitFourHolders(note)
	s.RunFor(10 * time.Second)
	isPartner := func(device int) bool { return s.Status(device).Counters["backups_taken"] > 0 }
	return s, slices.IndexFunc(upTo(0, 4), isPartner), slices.DeleteFunc(upTo(backup, 4), isPartner)
}

// The faults of bugs 3 and 160, on maps that were written and not put there. One survivor would need over a minute for them,
// since a writer out of earshot takes half of the channel.
func TestHeavyDisksThatAreLostOnBusyAirStartNoRace(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	for name, lost := range map[string][]int{"bug 3": {backup}, "bug 160": {owner, backup}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const devices, maps = 8, 65
			sc := crew(0)
			addCrew(sc, devices, camp)
			addMaps(sc, owner, maps)
			writer := addCrew(sc, 2, mobility.Point{Y: 200})[0]
			photos := addItems(sc, writer, "photos/", 4, 120_000)
			s := beginUnder(t, "lru", unwritten(sc))
			writes := s.writeAll(sc, upTo(0, maps)...)
			s.RunFor(10 * time.Second)
			s.loseDisks(lost...)
			for n := range maps {
				if pins := s.pinnedOn(n); len(pins) < 4-len(lost) {
					t.Fatalf("map %d is left on devices %v", n, pins)
				}
			}
			for second := range 60 {
				s.Write(writer, writer, photos[second%len(photos)], 120_000)
				s.RunFor(time.Second)
			}
			for device := range devices {
				if singles := s.singles(device); singles > 0 && !slices.Contains(lost, device) {
					t.Errorf("after a minute, device %d knows no partner for %d maps", device, singles)
				}
			}
			s.RunFor(2 * time.Minute)
			s.expectPinned(2, writes)
			s.EndTogether()
		})
	}
}

// The faults of bug 42: disks go faster than any channel could repair them. Those of a wave go at the same moment.
func TestNoWrittenVersionIsLostThoughMostDisksAreWithinMinutes(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices, each, waves, atOnce = 16, 20, 4, 3
	sc := crew(0)
	var items []int
	for _, device := range addCrew(sc, devices, camp) {
		items = append(items, addItems(sc, device, fmt.Sprint("plans/", device, "/"), each, 50_000)...)
	}
	writer := addCrew(sc, 2, mobility.Point{Y: 200})[0]
	photos := addItems(sc, writer, "photos/", 4, 120_000)
	s := beginUnder(t, "lru", unwritten(sc))
	writes := s.writeAll(sc, items...)
	s.RunFor(10 * time.Second)
	first := s.pinnedOn(items[0])[:atOnce] // so that one wave is sure to hit a version as hard as any can
	order := append(first, slices.DeleteFunc(rand.New(rand.NewPCG(seed, 42)).Perm(devices), func(device int) bool { return slices.Contains(first, device) })...)
	for wave := range slices.Chunk(order[:waves*atOnce], atOnce) {
		s.loseDisks(wave...)
		s.expectPinned(1, writes)
		for second := range 45 {
			s.Write(writer, writer, photos[second%len(photos)], 120_000)
			s.RunFor(time.Second)
		}
	}
	s.RunFor(2 * time.Minute)
	s.expectPinned(2, writes)
	s.EndTogether()
}

// expectPinned takes no excuse, as the checker would.
func (s story) expectPinned(least int, writes []*sim.Call) {
	s.T.Helper()
	for _, w := range writes {
		if pins := s.pinsOn(int(w.Item), upTo(0, s.Devices())...); len(pins) < least || slices.Min(pins) != w.Version {
			s.T.Errorf("version %d of item %d has the pins %v", w.Version, w.Item, pins)
		}
	}
}

// A folder of an earlier release has a start of its own behind it, so its versions are no backlog.
func TestManyVersionsWithTwoHoldersAreToppedUpWithoutAStorm(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const maps = 60
	sc := crew(2)
	addMaps(sc, owner, maps)
	joiners := addCrew(sc, 6, hill)
	s := beginUnder(t, "lru", unwritten(sc))
	s.writeAll(sc, upTo(0, maps)...)
	for device := range s.Devices() {
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.walk(camp, joiners...)
	for range 10 {
		if sent, eighth := s.airOver(time.Minute)["data"], 60*sc.Radio.BitsPerS/8/8; sent > eighth+mapBytes { // a minute may end within a map
			t.Fatalf("at %v, top-ups took %d bytes in a minute", s.Now(), sent)
		}
	}
	s.Within(2*time.Hour, "all have four holders", func() bool {
		s.RunFor(time.Minute)
		return s.backupsOn(upTo(0, s.Devices())...) == 3*maps
	})
	s.End()
}

func TestAThirdThatSeesItsOwnerLostCountsOnNoBackupThatFellSilentWithIt(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(3, 60_000))
	mate := addCrew(sc, 1, hill)[0]
	s := beginUnder(t, "lru", sc)
	s.writeAll(sc, note)
	s.RunFor(10 * time.Second)
	partner := slices.IndexFunc(upTo(0, 3), func(device int) bool { return s.Status(device).Counters["backups_taken"] > 0 })
	s.Place(mate, beside(camp, mate))
	s.RunFor(5 * time.Second) // too short for a top-up
	s.Play(partner, scenario.Kill, scenario.Wipe)
	s.loseDisks(owner)
	s.Disk(owner).SetFull(true) // so it only tells of its loss
	s.Within(20*time.Second, "the mate has it", func() bool { return s.backupsOn(mate) == 1 })
	s.Close()
}
