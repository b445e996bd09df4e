package report

import (
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

const (
	refreshWithinMs = 60_000
	refetchWithinMs = 300_000
)

// copyTally adds up what became of the copies of the items that one visitor sees.
type copyTally struct {
	t                              *timeline.Timeline
	groups                         groups
	longestOutdated                int // seconds
	refreshed, refetched, oneGroup ratio
	wellHeld                       ratio
	survival                       Survival
}

func (c *copyTally) visit(it *timeline.Item) {
	c.countOneGroup(it)
	c.countWellHeld(it)
	c.survival.visit(c.t, it)
	for _, e := range it.Exposures {
		if e.Span.OnOffer() && record.Ms(e.To*1000) > c.t.MeasureFrom {
			c.longestOutdated = max(c.longestOutdated, e.To-e.From)
		}
	}
	exposures := it.Exposures
	for _, device := range it.Holders {
		spans := it.SpansOf(device)
		var first *timeline.Exposure // of the bytes that the current span has
		for i := range spans {
			s := &spans[i]
			for ; len(exposures) > 0 && exposures[0].Span == s; exposures = exposures[1:] {
				if first == nil {
					first = &exposures[0]
				}
			}
			if s.End != timeline.Changed {
				c.countRefresh(it, spans[i:], first)
				first = nil
			}
			c.countFetch(it, spans[:i], s)
		}
	}
}

// countRefresh scores a copy whose last span is spans[0], if it was ever outdated beside a newer version.
func (c *copyTally) countRefresh(it *timeline.Item, spans []timeline.Span, first *timeline.Exposure) {
	last := &spans[0]
	var met record.Ms
	var newer uint64
	if first != nil {
		met, newer = record.Ms(first.From*1000), first.Newer
	} else if last.End != timeline.Open && it.Superseded(last.Version) < last.To {
		// It may all have happened between two whole seconds.
		for s := range it.InIsland(last.Device, last.To) {
			if s.Version > last.Version {
				met, newer = last.To, s.Version
				break
			}
		}
	}
	if newer == 0 || met < c.t.MeasureFrom || met+refreshWithinMs > c.t.End ||
		it.Owns(last.Device, met) || it.Version(last.Version).Deletion || it.Version(newer).Deletion {
		return
	}
	current := false
	for i := 1; i < len(spans) && !current && spans[i].From == spans[i-1].To && spans[i].From <= met+refreshWithinMs; i++ {
		current = spans[i].Version >= newer && !spans[i].Retired
	}
	c.refreshed.count(current)
}

// countFetch leaves out a version that replaces an older one, as its size on the air is not known.
func (c *copyTally) countFetch(it *timeline.Item, earlier []timeline.Span, s *timeline.Span) {
	if !s.Fetched || s.From < c.t.MeasureFrom || it.Version(s.Version).Deletion {
		return
	}
	var before timeline.Span
	if len(earlier) > 0 {
		before = earlier[len(earlier)-1]
	}
	if before.End != timeline.Replaced && before.End != timeline.Changed {
		c.refetched.weigh(before.End == timeline.Evicted && s.From-before.To <= refetchWithinMs, int(it.Bytes))
	}
}

func (c *copyTally) merge(other *copyTally) {
	c.longestOutdated = max(c.longestOutdated, other.longestOutdated)
	c.refreshed.add(other.refreshed)
	c.refetched.add(other.refetched)
	c.oneGroup.add(other.oneGroup)
	c.wellHeld.add(other.wellHeld)
	c.survival.add(other.survival)
}

func (c *copyTally) fill(r *Report) {
	r.ConvergeS = float64(c.longestOutdated)
	r.Refreshed, r.OutdatedCopies = c.refreshed.shareOr(1), c.refreshed.whole
	r.Refetched, r.FetchedBytes = c.refetched.share(), c.refetched.whole
	r.OneGroup, r.SettledVersions = c.oneGroup.share(), c.oneGroup.whole
	r.FourHolders, r.SavedVersions = c.wellHeld.share(), c.wellHeld.whole
	r.Survival = c.survival
}
