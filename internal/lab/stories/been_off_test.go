package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func TestADeviceThatHasBeenOffForAShiftHasItsOldCatalogAndCatchesUp(t *testing.T) {
	t.Parallel()
	const shift = 12 * time.Hour
	const edited, made, untouched, own = 0, 1, 2, 3
	sc := crew(3)
	sc.Items = []scenario.Item{
		{Owner: owner, Name: "a", Bytes: 300, Exists: true, Made: 2 * shift, Edited: time.Hour},
		{Owner: owner, Name: "b", Bytes: 300, Exists: true, Made: time.Hour, Edited: time.Minute},
		{Owner: owner, Name: "c", Bytes: 300, Exists: true, Made: 2 * shift, Edited: shift},
		{Owner: backup, Name: "d", Bytes: 300, Exists: true, Made: shift, Edited: shift},
	}
	sc.Faults = []scenario.Fault{{Kind: scenario.BeenOff, Device: backup, Arg: int64(shift / time.Second)}}
	s := begin(t, sc)
	ages := func(device int) map[string]time.Duration {
		found := map[string]time.Duration{}
		for _, l := range s.Node(device).List(s.Clock(device), core.Query{}).Items {
			found[l.Name] = l.Age.Round(time.Hour)
		}
		return found
	}
	s.Play(backup, scenario.Start)
	if has := ages(backup); len(has) != 3 || has["a"] != 2*shift || has["c"] != shift || has["d"] != shift {
		t.Errorf("it comes back with the ages %v", has)
	}
	for _, number := range []int{edited, made, untouched, own} {
		if got, want := s.Expect(s.ReadPatiently(backup, number), record.OK), s.Get(s.Items[number].Owner, number); got.Version != want.Version {
			t.Errorf("it reads version %d of item %d, and its owner %d", got.Version, number, want.Version)
		}
	}
	if has := ages(backup); len(has) != 4 || has["a"] != time.Hour {
		t.Errorf("it ends with the ages %v", has)
	}
	s.Save(backup, own)
	s.EndTogether()
}
