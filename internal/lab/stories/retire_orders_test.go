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
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/knownbug"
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

	between := s.planAt(secondBase, core.Retiring{Prefix: sc.Items[other].Name, Final: true})
	s.expectIncluded(first, between)
	second := s.draft(core.Retiring{Prefix: sc.Items[other].Name})
	if s.expectIncluded(between.Draft, &core.RetirePlanning{Draft: second}); second.Versions != 1 {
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

func (s story) planAt(base int, selection core.Retiring) *core.RetirePlanning {
	planning, err := s.PlanRetirement(base, selection)
	if err != nil {
		s.T.Fatal(err)
	}
	s.Within(time.Minute, "the draft ends", func() bool { return planning.Done })
	return planning
}

func (s story) expectIncluded(d core.Draft, in *core.RetirePlanning) {
	s.T.Helper()
	earlier, _ := retirement.Decode(d.Text)
	if later, err := retirement.Decode(in.Draft.Text); err != nil || !later.Includes(earlier.ID) {
		s.T.Fatalf("order %d is a rival of order %d: %v", in.Draft.Serial, d.Serial, in.Err)
	}
}

// Bug 3341. All but one of the notes are spared, so that the text takes many messages.
func TestADraftOutlastsTheDiskOfItsBase(t *testing.T) {
	t.Parallel()
	const count = 400
	s := beginWithBases(t, crewAndBases(simtest.Together, notes(count, 10)...))
	s.Save(owner, count-1)
	s.RunFor(20 * time.Second)
	s.awaitBases()
	s.draft(core.Retiring{})
	first := s.draft(core.Retiring{Prefix: s.Scenario.Items[count-1].Name})
	if len(first.Text) < 4*wire.MaxMessageBytes {
		t.Fatalf("the text has only %d bytes", len(first.Text))
	}
	s.Play(firstBase, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(time.Minute)
	s.awaitBases()
	if again := s.planAt(firstBase, core.Retiring{Final: true}); !errors.Is(again.Err, bases.ErrAtMate) {
		t.Errorf("the wiped base drafts order %d: %v", again.Draft.Serial, again.Err)
	}
	next := s.planAt(secondBase, core.Retiring{Final: true})
	s.expectIncluded(first, next)
	s.expectIncluded(next.Draft, s.planAt(firstBase, core.Retiring{Final: true}))
	s.Close()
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
	for _, why := range []string{"a clock was fast", "it is undated", "another is edited twice", "it is undated and its owner is off"} {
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
			if s.Expect(write, record.Saved); why == "another is edited twice" {
				s.Save(owner, old)
				s.RunFor(time.Second)
				s.Save(owner, old)
			} else if why != "it is undated" {
				s.Play(owner, scenario.Kill) // so that only the order can spare it
			}
			s.walk(simtest.Away, messenger)
			if s.RunFor(time.Minute); why == "it is undated and its owner is off" {
				s.T = knownbug.Always(t, 3243, "ended archived")
			}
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
