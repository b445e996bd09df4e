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
	ranked := slices.DeleteFunc(slices.Clone(all), func(p policy) bool { return p.Failed() || len(p.scored()) == 0 })
	slices.SortStableFunc(ranked, func(a, b policy) int { return cmp.Compare(a.miss(), b.miss()) })
	switch {
	case !slices.ContainsFunc(all, func(p policy) bool { return len(p.scored()) > 0 }):
		sentences = append(sentences, "No winner: no read was scored.")
	case len(ranked) == 1:
		sentences = append(sentences, fmt.Sprintf("Only %s is ranked, with %s miss.", ranked[0].Label(), ranked[0].Miss()))
	case len(ranked) > 1:
		sentences = append(sentences, lead(ranked[0], ranked[1:]))
	}
	for _, p := range all {
		if p.Violations() > 0 {
			sentences = append(sentences, p.Label()+" broke a promise, and is not ranked.")
		} else if p.Failed() {
			sentences = append(sentences, p.Label()+" has a void run, and is not ranked.")
		}
	}
	return strings.Join(sentences, " ")
}

// lead calls a policy the winner only if its gain over each of the others is beyond chance.
func lead(best policy, others []policy) string {
	doubtful := slices.IndexFunc(others, func(p policy) bool { return !GainOver(p, best).Sure() })
	rival := others[max(doubtful, 0)]
	gain := GainOver(rival, best)
	ahead := fmt.Sprintf("%s miss, %s points less than %s", best.Miss(), gain, rival.Label())
	switch {
	case rival.miss() == best.miss():
		return fmt.Sprintf("No winner: %s and %s both miss %s.", best.Label(), rival.Label(), best.Miss())
	case gain.Seeds < 2:
		return fmt.Sprintf("No winner: %s has %s, but one seed cannot tell that from chance. Try --seeds 5.", best.Label(), ahead)
	case doubtful >= 0:
		return fmt.Sprintf("No winner: %s has %s (95%% confidence, %d seeds), which may be chance. More --seeds narrow that.", best.Label(), ahead, gain.Seeds)
	}
	return fmt.Sprintf("%s wins, with %s (95%% confidence, %d seeds).", best.Label(), ahead, gain.Seeds)
}

// scored leaves out the runs that have no miss to give.
func (p policy) scored() policy { return p.counting(reads) }

func (p policy) miss() float64 { return p.scored().mean(func(r *Report) float64 { return r.Miss }) }

// Miss is the mean over the seeds, or "" if no read was scored.
func (p policy) Miss() string {
	if len(p.scored()) == 0 {
		return ""
	}
	return percent(p.miss())
}

// MissRange returns the least and the greatest miss of the runs that scored a read, if there are any.
func MissRange(runs []*Report) (best, worst *float64) {
	if runs = policy(runs).scored(); len(runs) == 0 {
		return nil, nil
	}
	byMiss := func(a, b *Report) int { return cmp.Compare(a.Miss, b.Miss) }
	return &slices.MinFunc(runs, byMiss).Miss, &slices.MaxFunc(runs, byMiss).Miss
}

// Spread gives the range of the miss over the seeds, if there are several.
func (p policy) Spread() string {
	if len(p.scored()) < 2 {
		return ""
	}
	best, worst := MissRange(p)
	return fmt.Sprintf("%s to %s by seed", percent(*best), percent(*worst))
}
