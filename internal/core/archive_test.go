package core_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/simtest"
)

func TestOnlyAnArchiveStoresUnreadItemsThatAreSavedInEarshot(t *testing.T) {
	const items, devices = 8, 3
	for budget, holders := range map[int64]int{core.DefaultBudgetBytes: 2, core.ArchiveBudgetBytes: devices} {
		sc := simtest.Row(devices, simtest.Together, slices.Repeat([]int{200_000}, items)...)
		sc.CopyBudgetBytes = budget
		for n := range sc.Items {
			sc.Items[n].Exists = false
		}
		s := simtest.Begin(t, sc)
		for n := range items {
			version := s.Save(owner, n).Version
			if s.RunFor(20 * time.Second); len(s.Holders(n, version)) != holders {
				t.Errorf("with budgets of %d, item %d is on %v", budget, n, s.Holders(n, version))
			}
		}
		s.End()
	}
}
