package stories

import (
	"errors"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/replica/bases"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/retirement"
)

// Bug 3341.
func TestAnOrderIncludesADraftThatMayHaveBeenSigned(t *testing.T) {
	t.Parallel()
	const edited, other, oldDisk = 0, 1, 1
	sc := crewAndBases(simtest.Together, notes(2, 500)...)
	s := beginWithBases(t, sc)
	s.Play(oldDisk, scenario.Kill)
	edit := s.Save(owner, edited)
	s.RunFor(20 * time.Second)
	s.awaitBases()
	first := s.draft(core.Retiring{Prefix: sc.Items[edited].Name})

	atMate, err := s.PlanRetirement(secondBase, core.Retiring{Final: true})
	if err != nil {
		t.Fatal(err)
	}
	if s.Within(time.Minute, "the other base's draft ends", func() bool { return atMate.Done }); !errors.Is(atMate.Err, bases.ErrAtMate) {
		t.Errorf("the other base drafts a rival: %v", atMate.Err)
	}
	second := s.draft(core.Retiring{Prefix: sc.Items[other].Name})
	earlier, _ := retirement.Decode(first.Text)
	if later, _ := retirement.Decode(second.Text); second.Versions != 1 || !later.Includes(earlier.ID) {
		t.Errorf("the second draft is %+v", second)
	}

	s.Play(crewVan, scenario.Unlink)
	s.Play(owner, scenario.Kill)
	s.Play(3, scenario.Kill)
	s.Play(crewVan, scenario.Kill)
	for _, d := range []core.Draft{first, second} {
		if err := s.GiveOrder(2, s.Office.SignOrder(d.Text)); err != nil {
			t.Fatal(err)
		}
		s.RunFor(10 * time.Second)
	}
	s.Play(oldDisk, scenario.Start)
	s.RunFor(20 * time.Second)
	if read := s.Await(s.Read(oldDisk, 2, edited)); read.Outcome == record.OK && read.Version < edit.Version {
		t.Error("the version before the edit is served again")
	}
	for _, device := range []int{owner, 3, crewVan} {
		s.Play(device, scenario.Start)
	}
	s.Play(crewVan, scenario.Relink)
	s.RunFor(time.Minute)
	s.expectLatest(edit, 2, oldDisk)
	s.EndTogether()
}

// Bug 3005.
func TestAnOrderLeavesAloneWhatNoCourierHasBrought(t *testing.T) {
	t.Parallel()
	const carried, farOwner = 2, secondBase + 1
	sc := crewAndBases(simtest.Together, notes(3, 500)...)
	addSite(sc, 3, 2, simtest.Together)
	for n := range sc.Items {
		sc.Items[n].Exists, sc.Items[n].Owner = false, farOwner
	}
	s := story{simtest.Begin(t, sc)}
	var writes []*sim.Call
	for n := range sc.Items {
		writes = append(writes, s.Save(farOwner, n))
		s.RunFor(10 * time.Second)
	}
	sealed, age, _ := s.Node(farOwner).Export(s.Clock(farOwner), s.Owner(carried), sc.Items[carried].Name)
	if _, err := s.Node(firstBase).Import(s.Clock(firstBase), sealed.Bytes, age); err != nil {
		t.Fatal(err)
	}
	s.RunFor(10 * time.Second)
	s.awaitBases()
	if err := s.GiveOrder(farOwner+1, s.retire(core.Retiring{}, 1)); err != nil {
		t.Fatal(err)
	}
	s.RunFor(time.Minute)
	for _, write := range writes[:carried] {
		s.expectLatest(write, farOwner, farOwner+1)
	}
	s.Expect(s.Read(farOwner+1, farOwner+1, carried), record.Archived)
	s.Close()
}

// Bug 3243.
func TestWhatIsWrittenBeforeAnOrderArrivesIsNotRetired(t *testing.T) {
	t.Parallel()
	for _, why := range []string{"a clock was fast", "it is undated"} {
		t.Run(why, func(t *testing.T) {
			t.Parallel()
			const old, fresh, messenger = 0, 1, 2
			sc := crewAndBases(simtest.Together, notes(2, 500)...)
			sc.Items[old].Exists, sc.Items[fresh].Exists = false, false
			s := story{simtest.Begin(t, sc)}
			setClocks := func(by time.Duration) {
				for device := range crewVan + 1 {
					s.Inject(scenario.Fault{Kind: scenario.Skew, Device: device, Skew: by})
				}
			}
			if why == "a clock was fast" {
				setClocks(2 * time.Hour)
			}
			s.Save(owner, old)
			setClocks(0)
			s.RunFor(time.Minute)
			s.walk(simtest.Away, owner, backup)
			s.awaitBases()
			s.retire(core.Retiring{}, 1)
			s.RunFor(time.Minute)
			write := s.resent(owner, fresh, 0)
			write.WriteRequest.First = why == "a clock was fast"
			if s.Expect(write, record.Saved); write.WriteRequest.First {
				s.Play(owner, scenario.Kill) // so that only the order can spare it
			}
			s.walk(simtest.Away, messenger)
			s.RunFor(time.Minute)
			s.expectLatest(write, backup, messenger)
			s.Close()
		})
	}
}

// Bug 3249.
func TestAnOrderByAgeGoesByNoClockThatMayHaveJumped(t *testing.T) {
	t.Parallel()
	sc := crewAndBases(simtest.Together, 500)
	sc.Items[0].Exists = false
	s := story{simtest.Begin(t, sc)}
	s.Save(owner, 0)
	s.RunFor(time.Minute)
	s.Play(crewVan, scenario.Unlink)
	for _, base := range []int{firstBase, secondBase} {
		s.Flush(base)
		s.Play(base, scenario.Kill)
		s.Inject(scenario.Fault{Kind: scenario.Skew, Device: base, Skew: 48 * time.Hour})
	}
	s.Play(firstBase, scenario.Start)
	s.Play(secondBase, scenario.Start)
	s.RunFor(2 * time.Minute)
	if byDay, byMinute := s.draft(core.Retiring{OlderThan: 24 * time.Hour}), s.draft(core.Retiring{OlderThan: time.Minute}); byDay.Versions != 0 || byMinute.Versions != 1 {
		t.Errorf("%d versions are a day old, and %d a minute", byDay.Versions, byMinute.Versions)
	}
	s.Close()
}

// Bug 3245.
func TestTwoBasesInRadioRangeWorkAsAPair(t *testing.T) {
	t.Parallel()
	sc := crewAndBases(simtest.Together, notes(3, 500)...)
	for n := range sc.Specials {
		sc.Specials[n].NoRadio = false
	}
	s := retireAll(t, sc)
	if len(s.Status(firstBase).Neighbours) != 1 {
		t.Fatal("they do not hear each other")
	}
	s.Play(secondBase, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "it has all again", func() bool { return s.atRest(secondBase).Items == 3 && len(s.Status(secondBase).Risks) == 0 })
	s.End()
}

// Bug 2173.
func TestWhatAHandheldKeepsComesBackAfterAnOrder(t *testing.T) {
	t.Parallel()
	const basemap, keeper, courier = 0, 2, 3
	sc := crewAndBases(simtest.Together, notes(3, 500)...)
	sc.Items[basemap].Name = "maps/city"
	s := beginWithBases(t, sc)
	lacks, lacksAny := s.keep(keeper, "maps/"), s.keep(courier, "")
	s.Within(time.Minute, "they are kept", func() bool { return lacks()+lacksAny() == 0 })
	s.retire(core.Retiring{}, 3)
	s.RunFor(time.Minute)
	s.Play(crewVan, scenario.Unlink)
	s.RunFor(time.Minute)
	if s.Get(keeper, basemap); s.Status(courier).Items != 1 {
		t.Errorf("a keep of everything leaves %d items", s.Status(courier).Items)
	}
	s.Play(crewVan, scenario.Relink)
	s.EndTogether()
}
