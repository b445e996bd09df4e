package policy

import (
	"time"

	"example.com/cairn/internal/core/peers/link"
)

// A link is stable if it has this chance of lasting for so long.
const (
	stableChance = 0.7
	stableFor    = 2 * time.Minute
)

// newStableDCG returns Hara, Loh and Nishio's DCG-S1: dcg, without the links that are likely to break.
func newStableDCG(v *View) Policy {
	return newDCGOver(v, func(l *link.Link) bool { return v.Links.Lasts(l.ID, stableFor) >= stableChance })
}
