package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// nameCrew has the first of the members say that they go together.
func (s story) nameCrew(members []int) {
	s.T.Helper()
	var names []string
	for _, device := range members {
		names = append(names, scenario.DeviceName(device))
	}
	if err := s.Node(members[0]).NameCrew(s.Clock(members[0]), names); err != nil {
		s.T.Fatal(err)
	}
}

func (s story) goingNext(device int, selection core.Selection) {
	s.T.Helper()
	if _, err := s.Node(device).Expect(s.Clock(device), selection, time.Hour); err != nil {
		s.T.Fatal(err)
	}
}

// askReady asks as the API does.
func (s story) askReady(device int, selection core.Selection) core.Readiness {
	for end := s.Now() + plan.CallPatience; !s.Node(device).CallRoll(s.Clock(device), selection) && s.Now() < end; {
		s.RunFor(40 * time.Millisecond)
	}
	return s.Node(device).Readiness(s.Clock(device), selection)
}

// lacking counts the items whose bodies lie on none of the devices.
func (s story) lacking(devices, items []int) int {
	return len(slices.DeleteFunc(slices.Clone(items), func(n int) bool { return s.holding(devices, n) > 0 }))
}

// holdAll is like lacking none, but does not read the disks.
func (s story) holdAll(devices, items []int, selection core.Selection) bool {
	held := map[string]bool{}
	for _, device := range devices {
		for _, l := range s.Node(device).List(s.Clock(device), core.Query{Prefix: selection.Prefix, HeldOnly: true}).Items {
			held[l.Name] = true
		}
	}
	return len(held) == len(items)
}

func TestTwoCrewsAtStagingEachLeaveWithTheirOwnBlock(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	t.Run("asking", func(t *testing.T) { tellStaging(t, true) })
	t.Run("nobody asks", func(t *testing.T) { tellStaging(t, false) })
}

// Each block is three times what one device has room for, and every cache is full of notes that are being read.
func tellStaging(t *testing.T, asking bool) {
	sc := crew(0)
	sc.CopyBudgetBytes = 3_000_000
	base := addCrew(sc, 16, camp)
	crews := [][]int{addCrew(sc, 6, mobility.Point{X: 30}), addCrew(sc, 6, mobility.Point{X: -30})}
	blocks := []core.Selection{{Prefix: "block7/"}, {Prefix: "block9/"}}
	var notes []int
	maps := make([][]int, len(crews))
	for _, device := range base {
		notes = append(notes, addItems(sc, device, "notes/", 20, 10_000)...)
		for n := range crews {
			maps[n] = append(maps[n], addItems(sc, device, blocks[n].Prefix, 5, 100_000)...)
		}
	}
	s := begin(t, sc)
	reads := 0
	work := func() {
		for _, device := range slices.Concat(crews...) {
			reads++
			s.Read(device, device, notes[reads*37%len(notes)])
		}
		s.RunFor(time.Second)
	}
	s.Within(5*time.Minute, "the radio has put each crew in a group with others", func() bool {
		return !slices.ContainsFunc(slices.Concat(crews...), func(device int) bool { return len(s.Status(device).Group) <= len(crews[0]) })
	})
	for range 120 {
		work()
	}
	for n, members := range crews {
		if s.nameCrew(members); s.askReady(members[0], blocks[n]).Ready() || s.lacking(members, maps[n]) < len(maps[n])/2 {
			t.Fatalf("crew %d counts as ready, and lacks %d maps", n, s.lacking(members, maps[n]))
		}
		s.goingNext(members[1], blocks[n])
	}
	// The maps take 80 s of the channel.
	s.timed(4*time.Minute, "both crews are ready", func() bool {
		work()
		all := true
		for n, members := range crews {
			ready := asking && s.askReady(members[0], blocks[n]).Ready() || !asking && s.holdAll(members, maps[n], blocks[n])
			if all = all && ready; ready && s.lacking(members, maps[n]) > 0 {
				t.Fatalf("crew %d is told that it is ready, and lacks %d maps", n, s.lacking(members, maps[n]))
			}
		}
		return all
	})
	s.drive(crews[0], harbour)
	s.drive(crews[1], hill)
	for range 300 {
		work()
	}
	for n, members := range crews {
		if lacks := s.lacking(members, maps[n]); lacks > 0 || !s.askReady(members[2], blocks[n]).Ready() {
			t.Errorf("five minutes after leaving, crew %d lacks %d maps, or does not know that it has all", n, lacks)
		}
	}
	s.End()
}

func TestOnBusyAirAllMembersAnswerAndASilentOneSoonStopsCounting(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const asks = 20
	sc := crew(0)
	members := addCrew(sc, scenario.CrewSize, camp)
	for _, device := range addCrew(sc, 8, mobility.Point{X: 60}) {
		addMaps(sc, device, 20) // which keep the air full for minutes
	}
	s := begin(t, sc)
	s.nameCrew(members)
	absent := func() int {
		return len(slices.DeleteFunc(s.askReady(members[0], core.Selection{}).Crew, func(m core.Member) bool { return m.Here }))
	}
	s.Within(5*time.Second, "all have answered", func() bool { return absent() == 0 })
	missed := 0
	for range asks {
		if sent := s.airOver(4 * time.Second); sent["data"] < 400_000 {
			t.Fatalf("the story needs busy air, and this had %d bytes", sent["data"])
		}
		missed += min(absent(), 1)
	}
	if t.Logf("%d of %d roll calls missed a member", missed, asks); missed > 1 {
		t.Fail()
	}
	s.Play(members[5], scenario.Mute)
	if s.RunFor(2 * time.Second); absent() == 0 {
		t.Error("a silent member still counts")
	}
}
