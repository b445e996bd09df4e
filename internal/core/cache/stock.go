package cache

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/storage/store"
)

// restockEvery is how often a Stock ranks the catalog.
const restockEvery = 2 * rankEvery

// Stock lists what a cache would hold if fetching cost nothing, as over a LAN. Wishes would not do: they go by
// what an item is worth on the air, and a member's share of the library is worth little there and much on its disk.
type Stock struct {
	lacking []ranked // the best first
	dueAt   time.Duration
}

// Each yields the items that the cache lacks and would store, the best first.
func (s *Stock) Each(c *Cache, yield func(store.Index) bool) {
	due := func(i store.Index) bool {
		e := c.store.Entry(i)
		held, _ := c.store.Held(i)
		return held.Version < e.Version && !e.Deleted && c.store.IsNews(i) && c.Welcomes(i)
	}
	if c.view.Now >= s.dueAt {
		s.lacking, s.dueAt = nil, c.view.Now+max(restockEvery, time.Duration(c.store.Len()/rankedPerSecond)*time.Second)
		c.rerank()
		for i := range store.Index(c.store.Len()) {
			if due(i) {
				s.lacking = append(s.lacking, ranked{i, c.hold(i)})
			}
		}
		slices.SortFunc(s.lacking, byFallingRank)
	}
	// Only the head is looked at, since this is called many times a second.
	seen, open := 0, 0
	for more := true; more && seen < len(s.lacking); seen++ {
		if r := s.lacking[seen]; due(r.index) {
			s.lacking[open], open, more = r, open+1, yield(r.index)
		}
	}
	copy(s.lacking[seen-open:], s.lacking[:open])
	s.lacking = s.lacking[seen-open:]
}

// rerank brings the policy and the copies' ranks up to date, since the crew or the counts may just have changed.
func (c *Cache) rerank() {
	if planner, ok := c.policy.(policy.Planner); ok {
		planner.Plan()
	}
	c.rankCopies()
}
