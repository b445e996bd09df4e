package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Outcome says which of the policies that ran one scenario missed least, by how much, and how sure that is.
func Outcome(runs []*Report) string { return outcome(policiesOf(runs)) }

func outcome(all []policy) string {
	if len(all) < 2 {
		return ""
	}
	var sentences []string
	ranked := slices.DeleteFunc(slices.Clone(all), policy.Failed)
	slices.SortStableFunc(ranked, func(a, b policy) int { return cmp.Compare(a.Miss(), b.Miss()) })
	if len(ranked) == 1 {
		sentences = append(sentences, fmt.Sprintf("%s wins, with %s miss.", ranked[0].Label(), percent(ranked[0].Miss())))
	} else if len(ranked) > 1 {
		sentences = append(sentences, lead(ranked[0], ranked[1:]))
	}
	for _, p := range all {
		if p.Failed() {
			sentences = append(sentences, p.Label()+" broke a promise, and is not ranked.")
		}
	}
	return strings.Join(sentences, " ")
}

// lead calls a policy the winner only if it beat all others on every seed. Seeds differ
// far more than policies do, so the gap is taken seed by seed.
func lead(best policy, others []policy) string {
	next, gaps := others[0], best.gapsTo(others[0])
	ahead := fmt.Sprintf("%s miss, %.1f points less than %s", percent(best.Miss()), 100*(next.Miss()-best.Miss()), next.Label())
	if len(gaps) > 1 {
		ahead += fmt.Sprintf(" (%.1f to %.1f over %d seeds)", 100*slices.Min(gaps), 100*slices.Max(gaps), len(gaps))
	}
	beaten := slices.IndexFunc(others, func(p policy) bool { return slices.Min(best.gapsTo(p)) <= 0 })
	switch {
	case next.Miss() == best.Miss():
		return fmt.Sprintf("No winner: %s and %s both miss %s.", best.Label(), next.Label(), percent(best.Miss()))
	case beaten >= 0:
		return fmt.Sprintf("No clear winner: %s has %s, but does not beat %s on every seed.", best.Label(), ahead, others[beaten].Label())
	case len(gaps) == 1:
		return fmt.Sprintf("%s leads, with %s. One seed cannot tell that from chance: try --seeds 3.", best.Label(), ahead)
	}
	return fmt.Sprintf("%s wins on every seed, with %s.", best.Label(), ahead)
}

// gapsTo returns how much more another policy missed on each seed. Both ran the same seeds, in the same order.
func (p policy) gapsTo(other policy) (gaps []float64) {
	for i := range min(len(p), len(other)) {
		gaps = append(gaps, other[i].Miss-p[i].Miss)
	}
	return gaps
}

// Spread gives the range of the miss over the seeds, if there are several.
func (p policy) Spread() string {
	if len(p) < 2 {
		return ""
	}
	byMiss := func(a, b *Report) int { return cmp.Compare(a.Miss, b.Miss) }
	return fmt.Sprintf("%s to %s by seed", percent(slices.MinFunc(p, byMiss).Miss), percent(slices.MaxFunc(p, byMiss).Miss))
}
