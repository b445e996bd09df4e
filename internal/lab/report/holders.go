package report

import "example.com/cairn/internal/lab/timeline"

// A version should be pinned on wellHeld devices, pinnedWithinMs after it was saved.
const wellHeld, pinnedWithinMs = 4, 10_000

// countWellHeld scores the versions that were saved in the scored time, and were still the latest when they were due.
func (c *copyTally) countWellHeld(it *timeline.Item) {
	for _, v := range it.Versions {
		if v.Deletion || v.Acked == timeline.Never || v.Acked <= max(c.t.MeasureFrom, 0) {
			continue
		}
		due, pins := v.Acked+pinnedWithinMs, 0
		if due > c.t.End || it.Superseded(v.Number) <= due {
			continue
		}
		for _, s := range it.Spans {
			if s.Version == v.Number && s.Pinned && s.From <= due && due < s.To {
				pins++
			}
		}
		c.wellHeld.count(pins >= wellHeld)
	}
}
