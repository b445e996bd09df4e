package core_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

// In each pause a name comes, and in every tenth another listing runs. The first pauses fall within the sorting.
func TestAListingPausesOftenAndMissesNothingThatWasThere(t *testing.T) {
	const items = 2000
	for _, q := range []core.Query{{}, {Contains: "NOTES"}} {
		sc := simtest.Row(3, simtest.Together)
		for n := range items {
			sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("notes/", n*7919%items), Bytes: 1, Exists: true})
		}
		s := simtest.Start(t, sc, sim.Options{Workers: 1})
		node, pauses := s.Node(reader), 0
		got := node.ListPausing(s.Clock(reader), q, func() {
			importVersion(s, reader, backup, item.Commit{Name: fmt.Sprint("notes/", pauses, "-later"), Version: 1})
			if pauses++; pauses%10 == 0 {
				node.List(s.Clock(reader), core.Query{Limit: 1})
			}
		})
		all := node.List(s.Clock(reader), q).Items
		isLater := func(l core.Listed) bool { return l.Owner == s.Identities[backup].Device }
		if pauses < items/256 || len(all) < items+pauses {
			t.Errorf("it paused %d times, and the next listing has %d items", pauses, len(all))
		}
		if !slices.Equal(fullNames(slices.DeleteFunc(got.Items, isLater)), fullNames(slices.DeleteFunc(all, isLater))) {
			t.Errorf("with %+v, its %d items are not those of a listing that never paused", q, len(got.Items))
		}
	}
}
