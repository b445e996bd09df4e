package core_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

var hazards = core.Selection{Prefix: "hazards/"}

func plans(s simtest.Script, device int) []core.Plan { return s.Node(device).Plans(s.Clock(device)) }

func nameCrew(s simtest.Script, by int, devices ...int) {
	s.T.Helper()
	var names []string
	for _, device := range devices {
		names = append(names, scenario.DeviceName(device))
	}
	if err := s.Node(by).NameCrew(s.Clock(by), names); err != nil {
		s.T.Fatal(err)
	}
}

func TestKeptItemsComeUnaskedAndStayKeptAcrossARestart(t *testing.T) {
	sc := simtest.Row(4, simtest.Hop, 30_000, 30_000, 30_000, 30_000)
	sc.Items[2].Exists, sc.Items[3].Name = false, "maps/quay"
	s := simtest.BeginOnDemand(t, sc)
	keeps := func(items int) func() bool {
		want := core.Tally{Items: items, Bytes: int64(items) * 30_000}
		return func() bool {
			kept := plans(s, other)
			return len(kept) == 1 && kept[0].Selection == hazards && kept[0].All == want && kept[0].Held == want
		}
	}
	if k, err := s.Node(other).Keep(s.Clock(other), hazards); err != nil || k.All.Items != 2 || k.Held.Items != 0 {
		t.Fatalf("%+v, %v", k, err)
	}
	s.Within(time.Minute, "both items are held", keeps(2))

	restart(s, other)
	created, edited := s.Save(owner, 2), s.Save(owner, 1)
	s.Within(time.Minute, "the new item and the edit are held too", func() bool {
		return keeps(3)() && slices.Contains(s.Holders(1, edited.Version), other) && slices.Contains(s.Holders(2, created.Version), other)
	})

	if err := s.Node(other).Withdraw(s.Clock(other), plans(s, other)[0].ID); err != nil {
		t.Fatal(err)
	}
	if restart(s, other); len(plans(s, other)) > 0 {
		t.Error("the prefix came back")
	}
	s.End()
}

func TestManyKeptItemsComeAtOnceEvenIfTheDeviceRestartsBeforeTheyDo(t *testing.T) {
	const notes = 300
	s := simtest.Begin(t, simtest.Row(4, simtest.Hop, slices.Repeat([]int{1000}, notes)...))
	s.Place(other, simtest.Away)
	if _, err := s.Node(other).Keep(s.Clock(other), hazards); err != nil {
		t.Fatal(err)
	}
	s.Play(other, scenario.Kill, scenario.Start)
	s.Place(other, mobility.Point{X: other * simtest.Hop})
	s.Within(30*time.Second, "all are held", func() bool { return plans(s, other)[0].Held.Items == notes })
	s.End()
}

func TestAKeepThatCannotHoldIsRefusedAndChangesNothing(t *testing.T) {
	sc := simtest.Row(3, simtest.Together, slices.Repeat([]int{200_000}, 6)...)
	sc.CopyBudgetBytes = 1_000_000
	for n := range sc.Items {
		sc.Items[n].Owner = n % 2
	}
	s := simtest.Begin(t, sc)
	node := s.Node(reader)
	if _, err := node.Keep(s.Clock(reader), hazards); !errors.Is(err, core.ErrNoRoom) || len(plans(s, reader)) > 0 {
		t.Errorf("more than the budget: %v, keeping %+v", err, plans(s, reader))
	}
	for n := range plan.Keep.Limit() + 1 {
		if _, err := node.Keep(s.Clock(reader), core.Selection{Prefix: fmt.Sprint("empty/", n)}); errors.Is(err, core.ErrNoRoom) != (n == plan.Keep.Limit()) {
			t.Errorf("prefix %d: %v", n, err)
		}
	}
}

func TestAKeepThatTheDiskRefusesIsNotInForce(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Together, 100))
	s.Play(reader, scenario.DiskFull)
	if _, err := s.Node(reader).Keep(s.Clock(reader), hazards); err == nil || len(plans(s, reader)) > 0 {
		t.Fatalf("error %v, keeping %+v", err, plans(s, reader))
	}
	s.Play(reader, scenario.DiskOK)
	s.RunFor(time.Minute)
	s.Get(reader, 0)
	if restart(s, reader); len(plans(s, reader)) > 0 {
		t.Error("the refused prefix appeared after a restart")
	}
}

func TestACrewsKeepOfAnAreaReachesALateJoinerAndEndsForAll(t *testing.T) {
	const late = 4
	sc := simtest.Row(5, simtest.Together, 30_000, 30_000, 30_000)
	for n, x := range []float64{1000, 1050, 2000} {
		sc.Items[n].At, sc.Items[n].Placed = mobility.Point{X: x}, true
	}
	s := simtest.BeginOnDemand(t, sc)
	s.Play(late, scenario.Kill)
	nameCrew(s, reader, 0, 1, 2, 3, late)
	area := core.Selection{Near: scenario.Place(1000, 0), WithinM: 100}
	given, err := s.Node(reader).Give(s.Clock(reader), plan.CrewKeep, area, 0)
	if err != nil {
		t.Fatal(err)
	}
	hasBoth := func(device int) func() bool {
		return func() bool {
			kept := plans(s, device)
			return len(kept) == 1 && kept[0].All.Items == 2 && kept[0].Held.Items == 2
		}
	}
	s.Within(time.Minute, "a member holds the area", hasBoth(other))
	s.Play(late, scenario.Start)
	s.Within(time.Minute, "so does one that was off", hasBoth(late))
	if restart(s, late); len(plans(s, late)) != 1 || plans(s, late)[0].All.Items != 2 {
		t.Errorf("after a restart it follows %+v", plans(s, late))
	}
	s.Within(time.Minute, "it has what the crash tore", hasBoth(late))
	s.RunFor(5 * time.Second)
	s.Flush(late)
	if restart(s, late); !hasBoth(late)() {
		t.Errorf("a restart has cost it copies that had reached its disk: %+v", plans(s, late))
	}

	s.Play(late, scenario.Kill)
	if err := s.Node(other).Withdraw(s.Clock(other), given.ID); err != nil {
		t.Fatal(err)
	}
	s.RunFor(time.Minute)
	s.Play(late, scenario.Start)
	s.Within(time.Minute, "nobody keeps it", func() bool { return len(plans(s, late))+len(plans(s, reader))+len(plans(s, owner)) == 0 })
	s.End()
}

func TestAKeepThatOutgrowsTheBudgetIsARisk(t *testing.T) {
	sc := simtest.Row(3, simtest.Together)
	sc.CopyBudgetBytes = 1_000_000
	s := simtest.Begin(t, sc)
	node := s.Node(reader)
	if _, err := node.Keep(s.Clock(reader), hazards); err != nil {
		t.Fatal(err)
	}
	outgrown := func() bool { return strings.Contains(fmt.Sprint(s.Status(reader).Risks), "outgrown") }
	for n := range 6 {
		if n == 2 && outgrown() {
			t.Errorf("two items of six are a risk: %q", s.Status(reader).Risks)
		}
		sealed := s.Identities[owner].Seal(item.Commit{Name: fmt.Sprint("hazards/", n), Version: 1}, noise.Bytes(200_000))
		_, _ = node.Import(s.Clock(reader), sealed.Bytes, 0) // the last find no room
	}
	if !outgrown() {
		t.Errorf("risks: %q", s.Status(reader).Risks)
	}
	if _, err := node.Expect(s.Clock(reader), hazards, time.Minute); err != nil {
		t.Errorf("a forecast was refused: %v", err)
	}
}

func TestAPrefixThatFormatOneKeptStaysKeptUntilItIsEnded(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Together))
	s.Play(reader, scenario.Kill)
	old, err := store.Open(s.Disk(reader), s.Identities[reader], s.Clock(reader).Wall, 0)
	if err != nil || errors.Join(old.SetNote("keep/hazards/", []byte{1}), old.Close()) != nil {
		t.Fatal("the folder could not be prepared", err)
	}
	s.Play(reader, scenario.Start)
	s.RunFor(time.Minute)
	s.Play(reader, scenario.Kill)
	if err := s.Disk(reader).Remove("log"); err != nil {
		t.Fatal(err)
	}
	s.Play(reader, scenario.Start)
	kept := plans(s, reader)
	if len(kept) != 1 || kept[0].Selection != hazards || s.Node(reader).Withdraw(s.Clock(reader), kept[0].ID) != nil {
		t.Fatalf("keeping %+v", kept)
	}
	s.RunFor(time.Second)
	if restart(s, reader); len(plans(s, reader)) > 0 {
		t.Error("the prefix came back")
	}
}

func TestAWatchTellsOnceOfABodyThatComesAfterItsNews(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(4, simtest.Hop, 200_000))
	arrivals := func(device int, since core.Cursor) (count int) {
		changes, _, _, _ := s.Node(device).Changes(s.Clock(device), since, "", "", 0)
		return len(slices.DeleteFunc(changes, func(l core.Listed) bool { return !l.Arrived || l.Held != l.Version }))
	}
	cursor := func(device int) core.Cursor { return s.Node(device).List(s.Clock(device), core.Query{}).Cursor }
	owners := cursor(owner)
	s.Expect(s.Await(s.Write(owner, owner, 0, 200_000)), record.Saved)
	others := cursor(other)
	s.RunFor(5 * time.Second)
	s.ReadPatiently(other, 0)
	if s.RunFor(time.Minute); arrivals(other, others) != 1 || arrivals(owner, owners) != 0 {
		t.Errorf("%d arrivals at a reader, %d at the owner", arrivals(other, others), arrivals(owner, owners))
	}
}

func TestListingsAndReadinessSayWhatOthersHave(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(4, simtest.Together, 200_000, 200_000))
	nameCrew(s, other, owner, other)
	ready := func() core.Readiness {
		s.Node(other).CallRoll(s.Clock(other), hazards)
		return s.Node(other).Readiness(s.Clock(other), hazards)
	}
	s.Within(time.Minute, "the crew is known to have both", func() bool { return ready().InCrew.Items == 2 })
	s.Within(time.Minute, "so is the group", func() bool {
		listed := s.Node(other).List(s.Clock(other), core.Query{InGroupOnly: true}).Items
		return len(listed) == 2 && listed[0].InGroup
	})
	s.Place(other, simtest.Away)
	s.Within(4*time.Second, "only what is here counts", func() bool { return ready().InCrew == ready().Held })
	devices := s.Node(other).OtherDevices(s.Clock(other))
	if s.RunFor(time.Minute); len(devices) != 3 || s.Node(other).OtherDevices(s.Clock(other))[0].Ago < time.Minute {
		t.Errorf("devices %+v", devices)
	}
}
