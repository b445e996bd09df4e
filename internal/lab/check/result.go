package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/cairn/internal/lab/record"
)

// Promise names what a finding is about.
type Promise string

// The five promises, and two further things that a run must get right.
const (
	Saved     Promise = "saved"
	Whole     Promise = "whole"
	Backwards Promise = "never-backwards"
	Converged Promise = "converged"
	Survives  Promise = "survives"
	Budget    Promise = "copy-budget"
	Holdings  Promise = "true-holdings" // what devices report agrees with their answers and their disks
)

// Promises lists them in the order of the docs.
var Promises = []Promise{Saved, Whole, Backwards, Converged, Survives, Budget, Holdings}

// Finding is a broken promise, or a loss that the promise excuses.
type Finding struct {
	Promise Promise   `json:"promise"`
	Rule    string    `json:"rule"`
	At      record.Ms `json:"ms"`
	Device  int32     `json:"device"`
	Item    int32     `json:"item"` // -1 if it is about no one item
	Detail  string    `json:"detail"`
}

func (f Finding) rule() rule { return rule{f.Promise, f.Rule} }

func (f Finding) String() string {
	about := fmt.Sprintf("device %d", f.Device)
	if f.Item >= 0 {
		about += fmt.Sprintf(", item %d", f.Item)
	}
	return fmt.Sprintf("%s at %.3f s, %s: %s", f.rule(), f.At.Seconds(), about, f.Detail)
}

// Result is the verdict on a whole run. The details are the earliest findings of each rule.
type Result struct {
	Violations     int             `json:"violations"`
	ByPromise      map[Promise]int `json:"violations_by_promise"`
	ByRule         map[string]int  `json:"violations_by_rule"` // as PROMISE/RULE
	Details        []Finding       `json:"violation_details"`
	Excused        int             `json:"excused"`
	ExcusedByRule  map[string]int  `json:"excused_by_rule"`
	ExcusedDetails []Finding       `json:"excused_details"`
}

// Add counts violations that were found by other means than the records.
func (r *Result) Add(findings ...Finding) {
	for _, f := range findings {
		r.count(f.rule(), 1)
		r.Details = append(r.Details, f)
	}
}

func (r *Result) count(broken rule, times int) {
	r.Violations += times
	r.ByPromise[broken.promise] += times
	r.ByRule[broken.String()] += times
}

// sample returns up to so many findings, in their order. The rules take turns, so that a frequent one buries no other.
func sample(findings []Finding, limit int) (shown []Finding) {
	turns, seen := make([]int, len(findings)), map[rule]int{}
	places := make([]int, len(findings))
	for n, f := range findings {
		places[n], turns[n] = n, seen[f.rule()]
		seen[f.rule()]++
	}
	slices.SortStableFunc(places, func(a, b int) int { return turns[a] - turns[b] })
	for _, n := range slices.Sorted(slices.Values(places[:min(len(places), limit)])) {
		shown = append(shown, findings[n])
	}
	return shown
}

// Verdict returns the result as text, with up to `limit` violations and as many excuses.
func (r *Result) Verdict(limit int) string {
	var b strings.Builder
	list := func(findings []Finding, total int) {
		shown := sample(findings, limit)
		for _, f := range shown {
			fmt.Fprintf(&b, "  %s\n", f)
		}
		if total > len(shown) {
			fmt.Fprintf(&b, "  and %d more\n", total-len(shown))
		}
	}
	fmt.Fprintf(&b, "violations: %d", r.Violations)
	for _, name := range slices.Sorted(maps.Keys(r.ByRule)) {
		fmt.Fprintf(&b, ", %s %d", name, r.ByRule[name])
	}
	b.WriteString("\n")
	list(r.Details, r.Violations)
	if r.Excused > 0 {
		fmt.Fprintf(&b, "excused: %d\n", r.Excused)
		list(r.ExcusedDetails, r.Excused)
	}
	return b.String()
}
