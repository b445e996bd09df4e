package report

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func seeded(policy string, misses ...float64) (reports []*Report) {
	for seed, miss := range misses {
		reports = append(reports, &Report{Policy: policy, Seed: int64(seed), Reads: 100_000, Miss: miss})
	}
	return reports
}

func TestAWinnerIsBeyondChanceAndKeepsThePromises(t *testing.T) {
	cheat, void := seeded("b", 0.01), seeded("b", 0.01)
	cheat[0].Violations, void[0].Void = 1, true
	for want, reports := range map[string][][]*Report{
		"": {seeded("a", 0.1, 0.2)},
		"b wins, with 20.0% miss, 2.00 ± 0.25 points less than a (95% confidence, 3 seeds).": {seeded("a", 0.119, 0.22, 0.321), seeded("b", 0.1, 0.2, 0.3)},
		"No winner: b has 20.0% miss, 2.00 ± 12.71 points less than a (95% confidence, 2 seeds), which may be chance. More --seeds narrow that.": {
			seeded("a", 0.11, 0.33), seeded("b", 0.1, 0.3)},
		"No winner: b has 20.0% miss, 5.00 ± 12.42 points less than c (95% confidence, 3 seeds), which may be chance. More --seeds narrow that.": {
			seeded("a", 0.119, 0.22, 0.321), seeded("b", 0.1, 0.2, 0.3), seeded("c", 0.1, 0.25, 0.4)},
		"No winner: a has 10.0% miss, 5.00 points less than b, but one seed cannot tell that from chance. Try --seeds 5.": {seeded("a", 0.1), seeded("b", 0.15)},
		"No winner: a and b both miss 10.0%.":                                      {seeded("a", 0.1), seeded("b", 0.1)},
		"No winner: no read was scored.":                                           {{{Policy: "a"}, {Policy: "b"}}},
		"Only a is ranked, with 10.0% miss. b broke a promise, and is not ranked.": {seeded("a", 0.1), cheat},
		"Only a is ranked, with 10.0% miss. b has a void run, and is not ranked.":  {seeded("a", 0.1), void},
	} {
		if got := Outcome(slices.Concat(reports...)); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestEqualPoliciesSeldomGiveAWinner(t *testing.T) {
	const comparisons = 4000
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct{ seeds, reads int }{{2, 100_000}, {3, 100_000}, {10, 100_000}, {2, 1}, {3, 5}} {
		winners := 0
		for range comparisons {
			var runs []*Report
			for seed := range int64(c.seeds) {
				chance := 0.2 + 0.4*random.Float64()
				for _, policy := range []string{"a", "b"} {
					miss := chance + random.NormFloat64()*math.Sqrt(chance*(1-chance)/float64(c.reads))
					miss = math.Round(min(max(miss, 0), 1)*float64(c.reads)) / float64(c.reads)
					runs = append(runs, &Report{Policy: policy, Seed: seed, Reads: c.reads, Miss: miss})
				}
			}
			if strings.Contains(Outcome(runs), " wins") {
				winners++
			}
		}
		t.Logf("%+v: %d winners", c, winners)
		if winners > comparisons*6/100 { // 5%, and three standard errors
			t.Errorf("%+v: %d winners in %d comparisons", c, winners, comparisons)
		}
	}
}

func TestGainsArePairedBySeed(t *testing.T) {
	baseline, variant := seeded("a", 0.12, 0.23, 0.34, 0.9, 0.9), seeded("b", 0.1, 0.2, 0.3, 0)
	variant[3].Reads = 0
	slices.Reverse(variant)
	if g := GainOver(baseline, variant); g.Seeds != 3 || g.String() != "3.00 ± 2.48" { // t is 4.303 for two degrees of freedom
		t.Errorf("%+v", g)
	}
}
