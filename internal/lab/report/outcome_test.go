package report

import "testing"

func TestAWinnerWinsOnEverySeedAndKeepsThePromises(t *testing.T) {
	runs := func(policy string, misses ...float64) (reports []*Report) {
		for _, miss := range misses {
			reports = append(reports, &Report{Policy: policy, Miss: miss})
		}
		return reports
	}
	cheat := runs("b", 0.01)
	cheat[0].Violations = 1
	for want, reports := range map[string][]*Report{
		"": runs("a", 0.1, 0.2),
		"b wins on every seed, with 20.0% miss, 2.0 points less than a (1.0 to 3.0 over 2 seeds).":                                 append(runs("a", 0.11, 0.33), runs("b", 0.1, 0.3)...),
		"No clear winner: b has 20.0% miss, 1.0 points less than a (-1.0 to 3.0 over 2 seeds), but does not beat a on every seed.": append(runs("a", 0.09, 0.33), runs("b", 0.1, 0.3)...),
		"a leads, with 10.0% miss, 5.0 points less than b. One seed cannot tell that from chance: try --seeds 3.":                  append(runs("a", 0.1), runs("b", 0.15)...),
		"No winner: a and b both miss 10.0%.":                            append(runs("a", 0.1), runs("b", 0.1)...),
		"a wins, with 10.0% miss. b broke a promise, and is not ranked.": append(runs("a", 0.1), cheat...),
	} {
		if got := Outcome(reports); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}
