package store

import (
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestForgottenNamesLeaveTheLogAndComeBackOnlyByNews(t *testing.T) {
	const count, upTo = 1000, 5
	rule := func(_ item.DeviceID, _ string, _ item.Key, v item.Version) bool { return v <= upTo }
	for _, forgotten := range []int{3, 900} { // too few for a new log, and enough
		d, all := newDisk(1), manyListings(count)
		s, rest := open(t, d), newCatalog()
		for n := range all {
			if all[n].Version = upTo + 1; n < forgotten {
				all[n].Version = upTo
			} else {
				must(rest.Learn(all[n]))
			}
			must(s.Learn(all[n]))
		}
		ok(t, s.Sync())
		s.SetRule(rule)
		for i := range Index(count) {
			s.Rejudge(i)
			s.Forget(i)
		}
		all[0].Version = upTo + 2
		must(s.Learn(all[0]))
		must(rest.Learn(all[0]))
		s.Tick(s.Epoch()+2*flushEvery, s.clock.wall.Add(2*flushEvery))
		ok(t, s.Close())
		for _, c := range []*Store{s, open(t, d)} {
			for owner := range c.Owners {
				if c.PageSum(owner) != rest.PageSum(owner) {
					t.Fatalf("with %d forgotten, an owner's sum has more or less than its news", forgotten)
				}
			}
			if c.Retired() != 0 || c.items() != rest.Len() || c != s && forgotten > 3 && c.Len() != rest.Len() {
				t.Errorf("with %d forgotten, it has %d entries, %d items and %d retired", forgotten, c.Len(), c.items(), c.Retired())
			}
		}
	}
}
