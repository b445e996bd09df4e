package policy

import (
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/tune"
)

// A link is stable if it has this chance of lasting for so long.
var (
	stableChance = tune.F("r.stableChance", 0.7)
	stableFor    = tune.Ms("r.stableFor", 120e3)
)

// newStableDCG returns Hara, Loh and Nishio's DCG-S1: dcg, without the links that are likely to break.
func newStableDCG(v *View) Policy {
	return newDCGOver(v, func(l *link.Link) bool { return v.Links.Lasts(l.ID, stableFor) >= stableChance })
}
