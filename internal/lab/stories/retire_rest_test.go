package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A pin rests only once both bases have said that they keep it, and a mate counts as any holder does.

func setBudget(sc *scenario.Scenario, base int, bytes int64) {
	sc.Specials[slices.IndexFunc(sc.Specials, func(special scenario.Special) bool { return special.Device == base })].CopyBudgetBytes = bytes
}

// filesByItem returns a device's bodies by the numbers of their items.
func (s story) filesByItem(device int) map[int]store.BodyFile {
	files := map[int]store.BodyFile{}
	all, _ := store.BodyFiles(s.Disk(device))
	for _, file := range all {
		if number, isItem := s.ItemOf(file.Key); isItem {
			files[number] = file
		}
	}
	return files
}

func (s story) showsRisk(device int, words string) bool {
	return strings.Contains(strings.Join(s.Status(device).Risks, " "), words)
}

func (s story) atRest(base int) core.AtRest { return s.Status(base).Retirement.AtRest }

// retireAll leaves all items to the bases, and to their owner.
func retireAll(t *testing.T, sc *scenario.Scenario) story {
	s := beginWithBases(t, sc)
	s.retire(core.Retiring{}, len(sc.Items))
	s.awaitDropped(0, upTo(0, crewVan+1)...)
	s.awaitBases()
	return s
}

// Bug 3001.
func TestADraftEndsNoRepairOfWhatOnlyOneBaseHas(t *testing.T) {
	t.Parallel()
	for _, final := range []bool{false, true} {
		t.Run(fmt.Sprint("final ", final), func(t *testing.T) {
			t.Parallel()
			const count, loneVan = 8, secondBase + 1
			sc := crewAndBases(simtest.Together, notes(count, 40_000)...)
			addSite(sc, 3, 1, 0)
			sc.Links = append(sc.Links, satellite(loneVan, firstBase))
			setBudget(sc, secondBase, 30_000)
			for n := range sc.Items {
				sc.Items[n].Exists, sc.Items[n].Owner = false, loneVan
			}
			s := story{simtest.Begin(t, sc)}
			s.Play(crewVan, scenario.Unlink)
			s.RunFor(30 * time.Second)
			for n, it := range sc.Items {
				s.Expect(s.Write(loneVan, loneVan, n, it.Bytes), record.Saved)
			}
			s.RunFor(20 * time.Second)
			planning, err := s.PlanRetirement(firstBase, core.Retiring{Final: final})
			if err != nil {
				t.Fatal(err)
			}
			s.Within(time.Minute, "the draft is ready", func() bool { return planning.Done })
			if got := s.Status(firstBase); planning.Draft.Unconfirmed != count || got.Backups != count || got.Retirement.AtRest.Items > 0 {
				t.Errorf("after the draft %+v, the base has %d backups, and %d at rest", planning.Draft, got.Backups, got.Retirement.AtRest.Items)
			}
			s.Play(loneVan, scenario.Kill, scenario.Wipe)
			s.withBase().revoke(loneVan, firstBase)
			s.Play(crewVan, scenario.Relink)
			s.Within(90*time.Second, "the base has made new backups", func() bool { return s.Status(crewVan).Backups == count })
			s.Close()
		})
	}
}

// Bug 3001.
func TestAPreviewPinsNothing(t *testing.T) {
	t.Parallel()
	s := beginWithBases(t, crewAndBases(simtest.Together, notes(10, 500)...))
	planning, err := s.PlanRetirement(firstBase, core.Retiring{})
	if err != nil {
		t.Fatal(err)
	}
	s.Within(time.Minute, "the draft is ready", func() bool { return planning.Done })
	if pinned := s.atRest(firstBase).Items + s.atRest(secondBase).Items; planning.Draft.Versions != 10 || pinned > 0 {
		t.Errorf("the preview is %+v, and has pinned %d", planning.Draft, pinned)
	}
	s.End()
}

// Bug 3002.
func TestABaseFindsAndMendsDamageInWhatRests(t *testing.T) {
	t.Parallel()
	for name, within := range map[string]time.Duration{"while it was off": 30 * time.Second, "while it runs": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const count, every = 600, 100 // so many that the store's own scrub takes 20 minutes
			s := retireAll(t, crewAndBases(simtest.Together, notes(count, 200)...))
			s.Play(owner, scenario.Kill)
			s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: secondBase, Arg: 5}) // with which the driver does the disk's work
			s.Flush(secondBase)
			if name == "while it was off" {
				s.Play(secondBase, scenario.Kill)
			}
			files := s.filesByItem(secondBase)
			for number := 0; number < count; number += every {
				s.Spoil(secondBase, files[number].Name, false)
			}
			s.Play(secondBase, scenario.Start)
			s.RunFor(within)
			got := s.Status(secondBase)
			if rest := got.Retirement.AtRest; got.Counters["bodies_lost"] != count/every || rest.Items != count || rest.Unread > 0 || rest.ReadWithin > within {
				t.Errorf("it has found %d damaged, and has %+v at rest", got.Counters["bodies_lost"], rest)
			}
			s.Play(firstBase, scenario.Kill)
			for number := 0; number < count; number += every {
				s.Get(secondBase, number)
			}
			s.Play(firstBase, scenario.Start)
			s.Play(owner, scenario.Start)
			s.End()
		})
	}
}

// Bug 3003.
func TestTheLastBaseSaysSoAndHandsOverWhatRests(t *testing.T) {
	t.Parallel()
	const count = 10
	s := retireAll(t, crewAndBases(simtest.Together, notes(count, 2000)...))
	if only := s.Status(firstBase).OnlyHere; only.Items > 0 {
		t.Errorf("beside its mate, the base has %+v alone", only)
	}
	s.Play(secondBase, scenario.Kill)
	s.RunFor(time.Minute)
	if only, told := s.Status(firstBase).OnlyHere, s.inFleet(crewVan, firstBase).Vitals.OnlyHere; only.Items != count || told != count {
		t.Errorf("it counts %+v as only here, and tells the fleet of %d", only, told)
	}
	if s.Node(firstBase).Handover(s.Clock(firstBase), []item.DeviceID{s.Identities[crewVan].DeviceID}).Left != count {
		t.Error("it has nothing to hand over")
	}
	s.handOverTo(crewVan, firstBase)
	if got := len(s.filesByItem(crewVan)); got != count {
		t.Errorf("the van has %d bodies", got)
	}
	s.Play(secondBase, scenario.Start)
	s.Within(3*time.Minute, "all rests again", func() bool { return s.atRest(firstBase).Items == count && s.Status(firstBase).OnlyHere.Items == 0 })
	s.End()
}

// Bug 3280.
func TestABaseHandsOverOnlyOnItsMatesFreshWord(t *testing.T) {
	t.Parallel()
	for _, gone := range []bool{false, true} {
		t.Run(fmt.Sprint("gone ", gone), func(t *testing.T) {
			t.Parallel()
			const count = 8
			s, want := retireAll(t, crewAndBases(simtest.Together, notes(count, 2000)...)), 0
			s.RunFor(holding.GroupsFormIn)
			if gone {
				s.Play(secondBase, scenario.Pause) // so its link only falls silent
				want = count
			}
			s.Within(time.Minute, "it is safe to switch off", func() bool { return s.Node(firstBase).Handover(s.Clock(firstBase), nil).Left == 0 })
			if got := len(s.filesByItem(crewVan)); got != want {
				t.Errorf("the van has %d bodies", got)
			}
			s.Close()
		})
	}
}

// Bug 3281.
func TestNobodyDropsAnythingForBasesThatAreLeaving(t *testing.T) {
	t.Parallel()
	const count = 8
	s := retireAll(t, crewAndBases(simtest.Together, notes(count, 2000)...))
	s.handOverTo(firstBase, secondBase)
	s.RunFor(20 * time.Second)
	s.handOverTo(crewVan, firstBase)
	for range 60 {
		if s.RunFor(time.Second); len(s.filesByItem(crewVan)) != count {
			t.Fatalf("at %v the van has %d bodies", s.Now(), len(s.filesByItem(crewVan)))
		}
	}
	s.Close()
}

// Bug 3248.
func TestAnOwnerCountsOnlyOnBasesThatShowItsItems(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost ", lost), func(t *testing.T) {
			t.Parallel()
			const count, stays = 8, 2
			s, want := retireAll(t, crewAndBases(simtest.Together, notes(count, 2000)...)), 0
			if lost {
				s.Play(firstBase, scenario.Kill, scenario.Wipe)
				s.Play(secondBase, scenario.Kill, scenario.Wipe, scenario.Start)
				s.Play(firstBase, scenario.Start)
				want = count
			}
			if s.RunFor(70 * time.Second); s.Status(owner).OnlyHere.Items > 0 { // the checker sees to the repairs
				t.Errorf("it has %+v alone", s.Status(owner).OnlyHere)
			}
			if s.handOverTo(stays, owner); len(s.filesByItem(stays)) != want {
				t.Errorf("it has handed over %d", len(s.filesByItem(stays)))
			}
			s.Close()
		})
	}
}

// Bug 3248.
func TestAnOwnerWithNoWordOfTheBasesHandsOverWhatRests(t *testing.T) {
	t.Parallel()
	const count, stays = 8, 2
	s := retireAll(t, crewAndBases(simtest.Together, notes(count, 2000)...))
	s.Play(crewVan, scenario.Unlink)
	s.RunFor(time.Minute)
	s.Flush(owner)
	s.Play(owner, scenario.Kill, scenario.Start)
	if s.RunFor(20 * time.Second); s.Status(owner).OnlyHere.Items != count {
		t.Errorf("it has %+v alone", s.Status(owner).OnlyHere)
	}
	if s.handOverTo(stays, owner); len(s.filesByItem(stays)) != count {
		t.Errorf("it has handed over %d", len(s.filesByItem(stays)))
	}
	s.Close()
}

// Bugs 3340 and 3277.
func TestWhatIsNotRetiredIsRepairedWhenTheMateIsLost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ revoked, restarts bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			const count = 5
			s := beginWithBases(t, crewAndBases(simtest.Together, notes(count, 2000)...))
			s.draft(core.Retiring{}) // which is never signed
			s.awaitBases()
			s.Play(secondBase, scenario.Kill)
			if s.RunFor(30 * time.Second); s.atRest(firstBase).Items != count {
				t.Fatalf("%+v are at rest", s.atRest(firstBase))
			}
			within := time.Minute
			if !c.revoked {
				s.RunFor(15 * time.Minute)
				within = 17 * time.Minute
			}
			if c.restarts {
				s.Flush(firstBase)
				s.Play(firstBase, scenario.Kill, scenario.Start)
			}
			if c.revoked {
				s.withBase().revoke(secondBase, firstBase)
			}
			s.RunFor(within)
			if got := s.Status(firstBase); got.Backups != count || got.OnlyHere.Items > 0 {
				t.Errorf("it looks after %d, and has %+v alone", got.Backups, got.OnlyHere)
			}
			s.Close()
		})
	}
}

// Bug 3278.
func TestAShortBreakBesideASpareBaseMovesNothing(t *testing.T) {
	t.Parallel()
	const count = 5
	s := beginWithBases(t, crewAndBases(simtest.Together, notes(count, 2000)...)).withBase()
	s.revoke(secondBase, firstBase)
	s.replace(secondBase, secondBase)
	s.RunFor(time.Minute)
	s.awaitBases()
	s.draft(core.Retiring{})
	s.awaitBases()
	s.Play(secondBase, scenario.Kill)
	if s.RunFor(time.Minute); s.atRest(firstBase).Items != count {
		t.Errorf("%+v are still at rest", s.atRest(firstBase))
	}
	s.Close()
}

// Bug 3012.
func TestABaseThatIsTooSmallForWhatRestsSaysSo(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string][]scenario.FaultKind{"more than its copy budget": nil, "that this one lacks": {scenario.Wipe}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := retireAll(t, crewAndBases(simtest.Together, notes(10, 40_000)...))
			s.Play(secondBase, append([]scenario.FaultKind{scenario.Kill}, fault...)...)
			setBudget(s.Scenario, secondBase, 200_000)
			s.Play(secondBase, scenario.Start)
			if s.RunFor(time.Minute); !s.showsRisk(secondBase, name) {
				t.Errorf("its risks are %q", s.Status(secondBase).Risks)
			}
			s.Close()
		})
	}
}
