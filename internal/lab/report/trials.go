package report

import (
	"slices"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// promiseWords gives each promise its words on the page, and names what tries it.
var promiseWords = map[check.Promise]struct{ name, trials string }{
	check.Saved:     {"Saved means on two devices", "writes"},
	check.Whole:     {"Reads are whole, with the right age", "answered reads"},
	check.Backwards: {"Versions never go backwards", "reads of changed items"},
	check.Converged: {"An island converges in 60 s", "outdated copies"},
	check.Survives:  {"A version survives a crash or a lost disk", "crashes and damaged files"},
	check.Budget:    {"Copies stay within the budget", "evictions"},
	check.Holdings:  {"Devices hold what they report", "spot checks"},
}

// trialTally counts the occasions on which each promise could have been broken.
// A run that has none for a promise says nothing about it.
type trialTally map[check.Promise]int

func (c trialTally) visit(t *timeline.Timeline, it *timeline.Item) {
	var writes, answers, sinceChange, spotChecks, outdated, evictions int
	changed := timeline.Never
	if len(it.Versions) > 0 {
		changed = it.Superseded(it.Versions[0].Number)
	}
	for i := range it.Ops {
		switch op := &it.Ops[i]; {
		case op.Kind.Writes() && op.End > 0:
			writes++
		case op.Kind == record.Probe:
			spotChecks++
		case op.Served():
			if answers++; op.Start >= changed {
				sinceChange++
			}
		}
	}
	for _, s := range it.Spans {
		if s.End == timeline.Evicted {
			evictions++
		}
		superseded := it.Superseded(s.Version)
		if !s.Pinned && s.From <= superseded && superseded < s.To && superseded+refreshWithinMs <= t.End && metNewer(it, s) {
			outdated++
		}
	}
	c[check.Saved] += writes
	c[check.Whole] += answers
	c[check.Backwards] += sinceChange
	c[check.Converged] += outdated
	c[check.Budget] += evictions
	c[check.Holdings] += spotChecks
}

// metNewer reports whether an outdated copy came within reach of a newer version, or of news of one.
func metNewer(it *timeline.Item, s timeline.Span) bool {
	return s.End == timeline.Replaced || s.End == timeline.Changed ||
		slices.ContainsFunc(it.Exposures, func(e timeline.Exposure) bool { return *e.Span == s })
}

func (r *Report) fillTrials(t *timeline.Timeline, tallies []trialTally) {
	r.Trials = map[check.Promise]int{}
	for _, promise := range check.Promises {
		r.Trials[promise] = 0
		for _, tally := range tallies {
			r.Trials[promise] += tally[promise]
		}
	}
	for f := range t.Faults.All() {
		if f.Kind == record.Kill || f.Kind == record.Damage {
			r.Trials[check.Survives]++
		}
	}
}

// Untried lists the promises that none of the runs put to the test.
func (p policy) Untried() (promises []string) {
	for _, promise := range check.Promises {
		if p.total(func(r *Report) int { return r.Trials[promise] + r.ByPromise[promise] }) == 0 {
			promises = append(promises, string(promise))
		}
	}
	return promises
}
