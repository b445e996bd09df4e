package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

func TestARunnerBringsASmallBodyWithItsNotice(t *testing.T) {
	t.Parallel()
	const runner = colleague
	sc := crew(3, 46)
	sc.Movement[runner] = mobility.Still(harbour)[0]
	readers := addCrew(sc, 4, hill)
	s := begin(t, sc)
	saved := s.Expect(s.Write(owner, owner, note, 46), record.Saved)
	s.RunFor(time.Minute)

	// The runner does not stop: it is gone a second after it has heard the news.
	s.Place(runner, beside(camp, runner))
	s.timed(time.Minute, "the runner has the news", func() bool { return s.knows(runner, note) == saved.Version })
	s.RunFor(time.Second)
	s.Place(runner, hill)
	s.timed(time.Minute, "the crew has the news", func() bool { return s.knows(readers[0], note) == saved.Version })
	s.RunFor(time.Second)
	s.Place(runner, harbour)
	s.expectToRead(saved, readers...)
	s.End()
}

func TestThirdHoldersTurnARepairIntoAPinThoughCachesAreFull(t *testing.T) {
	t.Parallel()
	const unread = 20
	sc := crew(0)
	sc.CopyBudgetBytes = 2_000_000
	all := addCrew(sc, 8, camp)
	addItems(sc, owner, "reports/", unread, 30_000)
	var popular []int
	for _, device := range all[2:] {
		popular = append(popular, addItems(sc, device, "notes/", 25, 20_000)...)
	}
	s := begin(t, sc)
	for n := range 5 * 60 {
		for _, device := range all {
			s.Read(device, device, popular[(n*7+device*19)%len(popular)])
		}
		s.RunFor(time.Second)
	}
	s.RunFor(time.Minute)
	for _, device := range all {
		if status := s.Status(device); status.UsedBytes < status.BudgetBytes*8/10 {
			t.Fatalf("the story needs full caches, and device %d uses %d bytes", device, status.UsedBytes)
		}
	}
	reportsOn := func(device int) []core.Listed {
		return s.Node(device).List(s.Clock(device), core.Query{Prefix: "reports/", Limit: unread}).Items
	}
	var before [][]core.Listed
	for _, device := range all {
		before = append(before, reportsOn(device))
	}
	if slices.ContainsFunc(before[backup], func(l core.Listed) bool { return !l.Backup }) {
		t.Fatal("the story needs the backups on one device")
	}

	third := 0
	for n := range unread {
		third += min(s.holding(all, n)-2, 1)
	}
	t.Logf("%d of %d have a third holder", third, unread)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	var pinned, sent int
	s.timed(time.Minute, "every report has a backup again", func() bool {
		pinned, sent = 0, 0
		for _, device := range all[backup:] {
			for n, now := range reportsOn(device) {
				if now.Backup && device != backup && before[device][n].Held != 0 {
					pinned++
				} else if now.Backup {
					sent++
				}
			}
		}
		return pinned+sent >= unread
	})
	if t.Logf("%d were pinned where they lay, and %d were sent", pinned, sent); pinned < unread*3/4 {
		t.Fail()
	}
	s.EndTogether()
}

// Nobody in the other crew reads the note, and their caches are full, so only an export brings it.
func TestANewVersionReachesASecondGroupAtTheNextContact(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(0, 50_000)
	sc.CopyBudgetBytes = 2_500_000
	writers, others := addCrew(sc, 4, camp), addCrew(sc, 6, hill)
	var popular []int
	for _, device := range others {
		popular = append(popular, addItems(sc, device, "notes/", 30, 20_000)...)
	}
	s := begin(t, sc)
	reads := 0
	readFor := func(seconds int, until func() bool) {
		for ; seconds > 0 && !until(); seconds-- {
			for _, device := range others {
				s.Read(device, device, popular[(reads*7+device*19)%len(popular)])
			}
			reads++
			s.RunFor(time.Second)
		}
	}
	s.settle(writers, others)
	saved := s.Expect(s.Write(owner, owner, note, 50_000), record.Saved)
	arrived := func() bool { return s.holdingVersion(others, saved) > 0 }
	readFor(300, arrived)

	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	met := s.Now()
	readFor(30, arrived)
	if t.Logf("the contact has lasted %v", s.Now()-met); !arrived() {
		t.Fatal("the other crew has no copy")
	}
	s.drive(others, mobility.Point{})
	if readFor(600, func() bool { return !arrived() }); !arrived() {
		t.Errorf("its copy was gone %v after the contact", s.Now()-met)
	}
	s.End()
}

func TestTheAirGoesQuietOnceUnreadItemsHaveFilledTheCaches(t *testing.T) {
	t.Parallel()
	sc, _, _ := twoBlocks()
	s := begin(t, sc)
	s.RunFor(5 * time.Minute)
	if sent := s.airOver(10 * time.Minute)["data"]; sent > 1_000_000 {
		t.Errorf("with nothing read or written, %d bytes were sent in ten minutes", sent)
	}
	s.End()
}
