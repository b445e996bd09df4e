package core_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/plan"
)

var hazards = core.Selection{Prefix: "hazards/"}

func plans(s simtest.Script, device int) []core.Plan { return s.Node(device).Plans(s.Clock(device)) }

func TestKeptItemsComeUnaskedAndStayKeptAcrossARestart(t *testing.T) {
	sc := simtest.Row(4, simtest.Hop, 30_000, 30_000, 30_000, 30_000)
	sc.Items[2].Exists, sc.Items[3].Name = false, "maps/quay"
	s := simtest.Begin(t, sc)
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
