package stories

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/peers/fleet"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
)

// A crew of five, whose last device is linked to the first of two bases.
const crewVan, firstBase, secondBase = 4, 5, 6

func crewAndBases(spacingM float64, sizes ...int) *scenario.Scenario {
	sc := simtest.Row(crewVan+1, spacingM, sizes...)
	sc.Seed = seed
	sc.SetSite(item.AllSites, addBase(sc, crewVan), 1)
	sc.SetSite(item.AllSites, addBase(sc, firstBase), 1)
	return sc
}

func beginWithBases(t *testing.T, sc *scenario.Scenario) story {
	s := story{simtest.Begin(t, sc)}
	s.awaitBases()
	return s
}

// awaitBases waits until both have every body.
func (s story) awaitBases() {
	s.T.Helper()
	s.Within(2*time.Minute, "both bases have everything", func() bool {
		first, second := s.Status(firstBase), s.Status(secondBase)
		return first.Base && second.Base && first.BaseLacks+second.BaseLacks == 0 && first.Items == second.Items && !first.Behind && len(first.Risks) == 0
	})
	s.RunFor(5 * time.Second)
}

func (s story) draft(selection core.Retiring) core.Draft {
	s.T.Helper()
	selection.Final = true
	planning, err := s.PlanRetirement(firstBase, selection)
	if err == nil {
		s.Within(time.Minute, "the draft is ready", func() bool { return planning.Done })
		err = planning.Err
	}
	if err != nil {
		s.T.Fatalf("at %v, no order was drafted: %v", s.Now(), err)
	}
	return planning.Draft
}

// retire returns the signed order, which must retire so many versions.
func (s story) retire(selection core.Retiring, versions int) []byte {
	s.T.Helper()
	d := s.draft(selection)
	if d.Versions != versions {
		s.T.Fatalf("at %v, the order retires %d versions, want %d: %+v", s.Now(), d.Versions, versions, d)
	}
	signed := s.Office.SignOrder(d.Text)
	if err := s.GiveOrder(firstBase, signed); err != nil {
		s.T.Fatal(err)
	}
	return signed
}

// awaitDropped waits until some devices list only so many items, and keep nothing that is retired.
func (s story) awaitDropped(items int, devices ...int) {
	s.T.Helper()
	for _, device := range devices {
		s.Within(time.Minute, fmt.Sprint("device ", device, " has dropped what is retired"), func() bool {
			status := s.Status(device)
			return status.Items == items && status.Retirement.Order > 0 && status.Retirement.Unconfirmed == 0 && (status.Retirement.Kept == 0 || device == owner)
		})
	}
}

func (s story) expectNoDoubt() {
	s.T.Helper()
	if doubts := s.Counters()["doubts"]; doubts > 0 {
		s.T.Errorf("devices came into doubt %d times", doubts)
	}
}

func TestHandheldsDropWhatIsRetiredAndABaseStillServesIt(t *testing.T) {
	t.Parallel()
	for name, spacingM := range map[string]float64{"in one place": simtest.Together, "in a row": simtest.Hop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const plain, deleted, victim, edited, unread, followUp, urgent = 0, 1, 2, 3, 4, 5, 6
			sc := crewAndBases(spacingM, notes(60, 500)...)
			sc.Items[victim].Name, sc.Items[followUp].Name, sc.Items[urgent].Urgent = "record/victim/7", "stairs/@bo/collapsed", true
			s := beginWithBases(t, sc)
			s.Expect(s.Delete(owner, owner, deleted), record.Saved)
			s.Save(owner, urgent)
			s.RunFor(30 * time.Second)
			edit := s.Save(owner, edited)
			s.RunFor(5 * time.Second)
			s.retire(core.Retiring{OlderThan: 20 * time.Second}, 56)
			s.awaitDropped(4, upTo(0, crewVan+1)...)
			if got := s.Holders(unread, s.Get(secondBase, unread).Version); !slices.Equal(got, []int{owner, firstBase, secondBase}) {
				t.Errorf("a retired version is on devices %v", got)
			}
			s.Expect(s.ReadPatiently(1, plain), record.OK)
			s.Expect(s.ReadPatiently(1, deleted), record.Deleted)

			s.Play(crewVan, scenario.Unlink)
			s.Play(2, scenario.Kill, scenario.Start)
			s.RunFor(70 * time.Second)
			s.Expect(s.Read(2, 2, unread), record.Archived)
			s.Expect(s.ReadPatiently(2, victim), record.OK)
			s.expectLatest(edit, 2)
			s.expectLatest(s.Save(owner, unread), 2)
			s.Play(crewVan, scenario.Relink)
			s.RunFor(20 * time.Second)
			s.expectNoDoubt()
			s.End()
		})
	}
}

func TestAnOldDiskBringsNothingRetiredBack(t *testing.T) {
	t.Parallel()
	const edited, deleted, backup = 0, 1, 1
	s := beginWithBases(t, crewAndBases(simtest.Together, notes(3, 500)...))
	s.Play(backup, scenario.Kill)
	s.Save(owner, edited)
	s.Expect(s.Delete(owner, owner, deleted), record.Saved)
	s.awaitBases()
	s.retire(core.Retiring{}, 3)
	s.awaitDropped(0, owner, 2, 3, crewVan)
	s.Play(crewVan, scenario.Unlink)
	s.RunFor(time.Minute)
	s.Play(backup, scenario.Start)
	for _, number := range []int{edited, deleted} {
		s.Expect(s.Read(backup, backup, number), record.Archived)
	}
	s.RunFor(time.Minute)
	if got := s.Status(backup).Retirement; got.Unconfirmed != 3 || s.Status(2).Items != 0 {
		t.Errorf("with no base in reach, the old disk has %+v, and a neighbour lists %d items", got, s.Status(2).Items)
	}
	s.Play(crewVan, scenario.Relink)
	s.awaitDropped(0, upTo(0, crewVan+1)...)
	s.expectNoDoubt()
	s.End()
}

func TestAVersionThatTheBasesNeverSawSurvivesAnOrderAboveIt(t *testing.T) {
	t.Parallel()
	const unseen, later = 0, 1
	sc := crewAndBases(simtest.Together, notes(2, 500)...)
	sc.Items[unseen].Exists = false
	s := beginWithBases(t, sc)
	s.walk(simtest.Away, owner, 1)
	s.RunFor(20 * time.Second)
	write := s.Save(owner, unseen)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(1, scenario.Kill)
	s.walk(mobility.Point{}, owner, 1)
	s.Play(owner, scenario.Start)
	s.RunFor(15 * time.Second)
	s.Save(owner, later)
	s.awaitBases()
	s.retire(core.Retiring{}, 1)
	s.awaitDropped(0, 2)
	s.Play(1, scenario.Start)
	s.awaitNews(30*time.Second, 2, write)
	s.expectLatest(write, 2, secondBase)
	s.EndTogether()
}

func TestABaseThatLosesItsDiskGetsAllBackFromTheOther(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{firstBase, secondBase} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			const count = 120
			s := beginWithBases(t, crewAndBases(simtest.Together, notes(count, 500)...))
			deletion := s.Expect(s.Delete(owner, owner, 0), record.Saved)
			s.RunFor(5 * time.Second)
			s.retire(core.Retiring{}, count)
			s.awaitDropped(0, upTo(0, crewVan+1)...)
			s.Play(lost, scenario.Kill, scenario.Wipe)
			s.RunFor(25 * time.Second)
			if risks := strings.Join(s.Status(firstBase+secondBase-lost).Risks, " "); !strings.Contains(risks, "no second base") {
				t.Errorf("the other base's risks are %q", risks)
			}
			s.Play(lost, scenario.Start)
			s.Within(time.Minute, "it has all again", func() bool {
				return s.Status(lost).Copies == count-1 && len(s.Status(firstBase).Risks)+len(s.Status(secondBase).Risks) == 0
			})
			s.Play(firstBase+secondBase-lost, scenario.Kill)
			s.Play(lost, scenario.Kill, scenario.Start)
			s.RunFor(15 * time.Second)
			for number := 1; number < count; number++ {
				s.Get(lost, number)
			}
			if got := s.Expect(s.Read(lost, lost, 0), record.Deleted); got.Version != deletion.Version {
				t.Errorf("it has deletion %d, want %d", got.Version, deletion.Version)
			}
			s.End()
		})
	}
}

// Bug 2271.
func TestAThirdBaseOnAnEmptyDiskIsFilled(t *testing.T) {
	t.Parallel()
	const count = 20
	sc := crewAndBases(simtest.Together, notes(count, 500)...)
	third := addBase(sc, secondBase)
	sc.SetSite(item.AllSites, third, 1)
	s := story{simtest.Begin(t, sc)}
	s.Play(third, scenario.Kill, scenario.Wipe)
	s.awaitBases()
	s.retire(core.Retiring{}, count)
	s.awaitDropped(0, upTo(0, crewVan+1)...)
	s.Play(third, scenario.Start)
	s.Within(time.Minute, "it has all", func() bool {
		return s.Status(third).Copies == count && len(s.Status(third).Risks)+len(s.Status(secondBase).Risks) == 0
	})
	s.Play(secondBase, scenario.Kill)
	for number := range count {
		s.Get(third, number)
	}
	s.Play(secondBase, scenario.Start)
	s.End()
}

// Bug 2272.
func TestWhatOnlyTheLoserOfTwoRivalOrdersRetiredComesBack(t *testing.T) {
	t.Parallel()
	sc := crewAndBases(simtest.Together, notes(2, 500)...)
	apart := sc.Devices() // of the crew's site, so no question brings its items, and in no island with it
	addSite(sc, 3, 2, 0)
	sc.Links = append(sc.Links, satellite(apart, firstBase))
	sc.SetSite("north", owner, crewVan+1)
	sc.SetSite("north", apart, 2)
	sc.Items[0].Owner, sc.Items[1].Owner = apart, apart
	sc.Items[0].Exists, sc.Items[1].Exists = false, false // a guessed age would be told again
	s := story{simtest.Begin(t, sc)}
	s.Expect(s.Write(apart, apart, 0, 500), record.Saved)
	s.Expect(s.Write(apart, apart, 1, 500), record.Saved)
	s.RunFor(20 * time.Second)
	s.awaitBases()
	var texts [2][]byte
	var ids [2]retirement.ID
	for number, it := range sc.Items {
		texts[number] = s.draft(core.Retiring{Prefix: it.Name}).Text
		order, err := retirement.Decode(texts[number])
		if err != nil {
			t.Fatal(err)
		}
		ids[number] = order.ID
	}
	loser := 0
	if ids[0].After(ids[1]) {
		loser = 1
	}
	for _, number := range []int{loser, 1 - loser} {
		if err := s.GiveOrder(firstBase, s.Office.SignOrder(texts[number])); err != nil {
			t.Fatal(err)
		}
		s.RunFor(time.Minute)
	}
	s.Expect(s.ReadPatiently(2, loser), record.OK)
	s.End()
}

// Bug 2171.
func TestAnOwnerWithAnEmptyDiskWritesOverWhatIsRetiredKnowingly(t *testing.T) {
	t.Parallel()
	const created, edited, fresh = 0, 1, 2
	sc := crewAndBases(simtest.Together, notes(3, 500)...)
	sc.Items[fresh].Exists = false
	s := beginWithBases(t, sc)
	s.Save(owner, edited)
	s.RunFor(10 * time.Second)
	s.retire(core.Retiring{}, 2)
	s.awaitDropped(0, upTo(0, crewVan+1)...)
	if write := s.Save(owner, fresh); write.End-write.Sent > 500 {
		t.Errorf("with its disk, a new name took %d ms", write.End-write.Sent)
	}
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(20 * time.Second)
	create := s.Edit(owner, created)
	create.WriteRequest.IfAbsent, create.WriteRequest.SentOver = true, 0
	s.Expect(create, record.NotSaved)
	edit := s.Edit(owner, edited)
	edit.WriteRequest.SentOver, edit.WriteRequest.Keyless = 0, true
	s.Expect(edit, record.Saved)
	if s.RunFor(20 * time.Second); s.Get(firstBase, edited).ReadResult.Displaced != 0 {
		t.Error("an edit has displaced its retired parent")
	}
	s.EndTogether()
}

func TestABaseWithAnOldDiskRecallsNothing(t *testing.T) {
	t.Parallel()
	s := beginWithBases(t, crewAndBases(simtest.Together, 500))
	s.Flush(firstBase)
	s.Play(firstBase, scenario.Kill, scenario.Snapshot, scenario.Start)
	edit := s.Save(owner, 0)
	s.RunFor(15 * time.Second)
	s.awaitBases()
	s.retire(core.Retiring{}, 1)
	s.awaitDropped(0, upTo(0, crewVan+1)...)
	s.Play(secondBase, scenario.Kill)
	s.Play(firstBase, scenario.Kill, scenario.Rollback, scenario.Start)
	s.RunFor(time.Minute)
	for _, device := range []int{2, firstBase} {
		s.Expect(s.Read(device, device, 0), record.Archived)
	}
	s.Play(secondBase, scenario.Start)
	s.RunFor(40 * time.Second)
	s.expectLatest(edit, 2, firstBase)
	s.End()
}

func TestAForgedReplayedOrDamagedOrderRemovesNothing(t *testing.T) {
	t.Parallel()
	sc := crewAndBases(simtest.Together, notes(2, 500)...)
	s := beginWithBases(t, sc)
	text := s.draft(core.Retiring{}).Text
	sc.Seed++
	stranger, err := sim.New(sc, sim.Options{})
	if sc.Seed--; err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	damaged := s.Office.SignOrder(text)
	damaged[len(text)-1] ^= 1
	for _, bad := range [][]byte{stranger.Office.SignOrder(text), damaged, text, nil} {
		if err := s.GiveOrder(2, bad); !errors.Is(err, retirement.ErrNotOffice) {
			t.Errorf("a bad order gave %v", err)
		}
	}
	if s.RunFor(10 * time.Second); s.Status(2).Items != 2 {
		t.Fatal("a bad order has removed something")
	}
	first := s.retire(core.Retiring{Prefix: sc.Items[0].Name}, 1)
	s.awaitDropped(1, 2)
	s.Expect(s.ReadPatiently(2, 0), record.OK)
	if err := s.GiveOrder(2, first); !errors.Is(err, core.ErrReplayed) || s.Status(2).Items != 2 {
		t.Errorf("a replayed order gave %v, and left %d items", err, s.Status(2).Items)
	}
	s.End()
}

func TestTwoBasesTakeOverFromACrewThatIsFull(t *testing.T) {
	t.Parallel()
	const count = 150
	sc := crewAndBases(simtest.Together, notes(count, 40_000)...)
	sc.CopyBudgetBytes = 1_200_000
	for n := range sc.Items {
		sc.Items[n].Exists, sc.Items[n].Owner = false, n%crewVan
	}
	s := story{simtest.Begin(t, sc)}
	for n, it := range sc.Items {
		s.Expect(s.Write(it.Owner, it.Owner, n, it.Bytes), record.Saved)
		s.RunFor(2 * time.Second)
	}
	s.End()
}

// Its own room never runs short, since it keeps no backups.
func TestTwoBasesTakeOverFromTheOnlyWriterOfACrew(t *testing.T) {
	t.Parallel()
	sc := crewAndBases(simtest.Together, notes(250, 40_000)...)
	sc.CopyBudgetBytes = 1_200_000
	for n := range sc.Items {
		sc.Items[n].Exists, sc.Items[n].Owner = false, owner
	}
	s := story{simtest.Begin(t, sc)}
	for n, it := range sc.Items {
		s.Expect(s.Write(owner, owner, n, it.Bytes), record.Saved)
		s.RunFor(2 * time.Second)
	}
	s.End()
}

func TestACrewThatIsBackAtWorkIsNoLongerStoodDown(t *testing.T) {
	t.Parallel()
	const gone, back = 1, 2
	s := beginWithBases(t, crewAndBases(simtest.Together, 500))
	isStoodDown := func(device int) bool { return s.inFleet(owner, device).StoodDownBy > 0 }
	s.retire(core.Retiring{Owners: []string{s.Identities[gone].Device, s.Identities[back].Device}, StandDown: true}, 0)
	s.Play(gone, scenario.Kill)
	s.retire(core.Retiring{}, 1)
	if s.RunFor(time.Hour + time.Minute); !isStoodDown(back) {
		t.Error("it had no time to pack up")
	}
	s.Save(owner, 0)
	s.awaitBases()
	s.RunFor(30 * time.Second)
	s.retire(core.Retiring{}, 1)
	if s.RunFor(time.Minute); !isStoodDown(gone) || isStoodDown(back) {
		t.Errorf("stood down: the one that is gone %v, the one that is back %v", isStoodDown(gone), isStoodDown(back))
	}
	s.End()
}

// Bug 2175.
func TestStandingDownExplainsOnlyASilenceThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	const left, stayed = 1, 2
	sc := crewAndBases(simtest.Together, 500)
	sc.Movement[left], sc.Movement[stayed] = mobility.Still(mobility.Point{X: -100})[0], mobility.Still(mobility.Point{X: -100, Y: 3})[0]
	s := beginWithBases(t, sc)
	s.enroll(owner)
	s.enroll(secondBase)
	standDown := func() {
		s.retire(core.Retiring{Owners: []string{s.Identities[left].Device, s.Identities[stayed].Device}, StandDown: true}, 0)
	}
	expect := func(want fleet.State, devices ...int) {
		t.Helper()
		s.awaitState(4*time.Minute, owner, want, devices...)
		s.awaitState(time.Minute, secondBase, want, devices...)
	}
	s.walk(simtest.Away, left)
	standDown()
	expect(fleet.StoodDown, left)
	s.walk(mobility.Point{X: -100}, left)
	expect(fleet.Well, left)
	s.walk(simtest.Away, left, stayed)
	expect(fleet.Away, left, stayed)
	s.Node(owner).NoteDevices(s.Clock(owner), true)
	s.Flush(owner)
	s.Play(owner, scenario.Kill, scenario.Start)
	expect(fleet.Away, left, stayed)
	standDown()
	expect(fleet.StoodDown, left, stayed)
	s.EndTogether()
}

func TestStandingDownDoesNotExplainASuddenSilence(t *testing.T) {
	t.Parallel()
	const dead = 1
	s := beginWithBases(t, crewAndBases(simtest.Together, 500))
	s.retire(core.Retiring{Owners: []string{s.Identities[dead].Device}, StandDown: true}, 0)
	if s.RunFor(2 * time.Minute); s.inFleet(owner, dead).StoodDownBy == 0 {
		t.Fatal("the order has not come")
	}
	s.Play(dead, scenario.Kill)
	s.awaitState(3*time.Minute, owner, fleet.Silent, dead)
	s.End()
}

func TestANewcomerAgreesOnTheNoticesOfARetiredItem(t *testing.T) {
	t.Parallel()
	const newcomer = 3
	s := beginWithBases(t, crewAndBases(simtest.Together, 500))
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.walk(simtest.Away, owner, 2)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(2, scenario.Kill, scenario.Wipe)
	s.Play(owner, scenario.Start)
	s.Play(2, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Save(owner, 0)
	s.walk(mobility.Point{}, owner, 2)
	s.RunFor(40 * time.Second)
	displaced := s.Get(owner, 0).ReadResult.Displaced
	if d := s.draft(core.Retiring{}); displaced == 0 || d.Displaced != 1 || d.Versions != 0 {
		t.Fatalf("beside displaced version %d, the draft is %+v", displaced, d)
	}
	if found, err := s.Node(owner).DiscardDisplaced(s.Owner(0), s.Items[0].Name, displaced); !found || err != nil {
		t.Fatal(found, err)
	}
	s.RunFor(30 * time.Second)
	s.retire(core.Retiring{}, 1)
	s.awaitDropped(0, 1, 2, crewVan)
	s.Play(newcomer, scenario.Start)
	s.RunFor(time.Minute)
	before := s.Status(newcomer).Airtime["custody"]
	if s.RunFor(time.Minute); s.Status(newcomer).Airtime["custody"]-before > 20*time.Millisecond {
		t.Errorf("it has argued for %v of a minute", s.Status(newcomer).Airtime["custody"]-before)
	}
	s.End()
}
