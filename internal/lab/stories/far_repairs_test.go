package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// baseWithFarEnds has the owner run with no radio. Its backup is behind a fast link, and each further device behind one of a rate.
func baseWithFarEnds(rates ...int) *scenario.Scenario {
	sc := unwritten(crew(1, 1000))
	sc.Specials = []scenario.Special{{Device: owner, CopyBudgetBytes: core.DefaultBudgetBytes, NoRadio: true}}
	for n, rate := range append([]int{10_000_000}, rates...) {
		addSite(sc, n+1, 1, 0)
		sc.Links = append(sc.Links, scenario.Link{A: n + 1, B: owner, BitsPerS: rate, RoundTrip: 40 * time.Millisecond})
	}
	return sc
}

// saveLargeOnTheBackup keeps the other far ends off meanwhile.
func (s story) saveLargeOnTheBackup(bytes int) {
	for device := backup + 1; device < s.Devices(); device++ {
		s.Play(device, scenario.Kill)
	}
	s.RunFor(20 * time.Second)
	s.saveLarge(noise.Bytes(bytes))
}

// loseFarBackup has the backup tell of its loss once the other far ends are back, and take nothing.
func (s story) loseFarBackup() {
	s.Play(backup, scenario.Kill, scenario.Wipe)
	for device := backup + 1; device < s.Devices(); device++ {
		s.Play(device, scenario.Start)
		s.RunFor(time.Second)
	}
	s.Play(backup, scenario.Start)
	s.Disk(backup).SetFull(true)
}

// Bug 1372. No rate is set, so the base finds out which link is slow only by using it.
func TestABaseRepairsOverItsFasterLink(t *testing.T) {
	t.Parallel()
	const bytes = 2_000_000
	for _, rates := range [][]int{{64_000, 10_000_000}, {10_000_000, 64_000}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			s := onDemand(t, baseWithFarEnds(rates...))
			s.saveLargeOnTheBackup(bytes)
			s.loseFarBackup()
			s.Within(time.Minute, "two have the photo", func() bool { return len(s.pinners(bytes)) >= 2 })
		})
	}
}

func TestABaseRepairsOverItsFasterLinkBesideTwoSlowOnes(t *testing.T) {
	t.Parallel()
	const bytes = 2_000_000
	s := onDemand(t, baseWithFarEnds(64_000, 64_000, 10_000_000))
	s.saveLargeOnTheBackup(bytes)
	s.loseFarBackup()
	s.Within(6*time.Minute, "two have the photo", func() bool { return len(s.pinners(bytes)) >= 2 })
	s.End()
}

// Whichever far end is drawn first, and also if the best link is too slow to keep the others from being tried.
func TestABaseEndsUpOnTheFastestOfManyLinks(t *testing.T) {
	t.Parallel()
	const bytes = 2_000_000
	for _, fastest := range []int{10_000_000, 600_000} {
		for place := range 4 {
			rates := slices.Insert([]int{64_000, 64_000, 64_000}, place, fastest)
			t.Run(fmt.Sprint(rates), func(t *testing.T) {
				s := onDemand(t, baseWithFarEnds(rates...))
				s.saveLargeOnTheBackup(bytes)
				s.loseFarBackup()
				s.Within(time.Minute+16*time.Second, "two have the photo", func() bool { return len(s.pinners(bytes)) >= 2 }) // with twice its airtime
				s.End()
			})
		}
	}
}

func TestABaseRepairsOverItsSlowLinkIfTheFasterLeadsToNoRoom(t *testing.T) {
	t.Parallel()
	const bytes = 270_000 // 34 s of the slow link
	sc := baseWithFarEnds(64_000, 10_000_000)
	sc.Specials = append(sc.Specials, scenario.Special{Device: sc.Devices() - 1, CopyBudgetBytes: bytes / 2})
	s := onDemand(t, sc)
	s.saveLargeOnTheBackup(bytes)
	s.loseFarBackup()
	s.Within(time.Minute, "two have the photo", func() bool { return len(s.pinners(bytes)) >= 2 })
}

// Bugs 1448 and 1496. They need about three quarters of what the link carries in the minute.
func TestABaseRepairsManyNotesOverASlowLinkAndSavesMeanwhile(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	for _, c := range []struct{ rate, limit, count int }{{32_000, 32_000, 250}, {19_200, 19_200, 140}, {9600, 9600, 60}, {32_000, 0, 250}, {19_200, 0, 140}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			count := c.count
			sc := baseWithFarEnds()
			items := addItems(sc, owner, "n", count, 100)
			hazard := addItems(sc, owner, "hazards/", 1, 100)[0]
			sc.Links[0].RoundTrip = 600 * time.Millisecond
			s := onDemand(t, unwritten(sc))
			for _, n := range items {
				s.Save(owner, n)
			}
			s.Play(backup, scenario.Kill, scenario.Wipe)
			s.Paths[0].BitsPerS, s.Paths[0].Limit = c.rate, c.limit
			s.Play(backup, scenario.Start)
			s.Within(30*time.Second, "the base knows of the loss", func() bool { return s.singles(owner) > 0 })
			s.RunFor(20 * time.Second)
			s.Save(owner, hazard)
			s.Within(40*time.Second, "the far end keeps all", func() bool { return s.backupsOn(backup) > count })
			s.End()
		})
	}
}

// Bug 1496. The base's own disk goes as soon as its minute for the repairs is over.
func TestNotesOutliveBothEndsOfASlowLinkWithNoRate(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := baseWithFarEnds()
	items := addItems(sc, owner, "n", 140, 100)
	sc.Links[0].RoundTrip = 600 * time.Millisecond
	s := onDemand(t, unwritten(sc))
	var writes []*sim.Call
	for _, n := range items {
		writes = append(writes, s.Save(owner, n))
	}
	s.Play(backup, scenario.Kill, scenario.Wipe)
	s.Paths[0].BitsPerS = 19_200
	s.Play(backup, scenario.Start)
	s.Within(30*time.Second, "the base knows of the loss", func() bool { return s.singles(owner) > 0 })
	s.RunFor(time.Minute)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	for _, write := range writes {
		s.expectToRead(write, backup)
	}
	s.End()
}
