// Package check judges a run against the five promises and the copy budget. It
// works from the run's records alone and shares no logic with the node.
package check

import (
	"fmt"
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

func (f Finding) String() string {
	about := fmt.Sprintf("device %d", f.Device)
	if f.Item >= 0 {
		about += fmt.Sprintf(", item %d", f.Item)
	}
	return fmt.Sprintf("%s/%s at %.3f s, %s: %s", f.Promise, f.Rule, f.At.Seconds(), about, f.Detail)
}

// Result is the verdict on a whole run. The details are the earliest findings of each rule.
type Result struct {
	Violations     int             `json:"violations"`
	ByPromise      map[Promise]int `json:"violations_by_promise"`
	Details        []Finding       `json:"violation_details"`
	Excused        int             `json:"excused"`
	ExcusedDetails []Finding       `json:"excused_details"`
}

// Add counts violations that were found by other means than the records.
func (r *Result) Add(findings ...Finding) {
	for _, f := range findings {
		r.Violations++
		r.ByPromise[f.Promise]++
		r.Details = append(r.Details, f)
	}
}

// Verdict returns the result as text, with up to `limit` violations and as many excuses.
func (r *Result) Verdict(limit int) string {
	var b strings.Builder
	list := func(findings []Finding, total int) {
		shown := findings[:min(len(findings), limit)]
		for _, f := range shown {
			fmt.Fprintf(&b, "  %s\n", f)
		}
		if total > len(shown) {
			fmt.Fprintf(&b, "  and %d more\n", total-len(shown))
		}
	}
	fmt.Fprintf(&b, "violations: %d", r.Violations)
	for _, p := range Promises {
		if n := r.ByPromise[p]; n > 0 {
			fmt.Fprintf(&b, ", %s %d", p, n)
		}
	}
	b.WriteString("\n")
	list(r.Details, r.Violations)
	if r.Excused > 0 {
		fmt.Fprintf(&b, "excused: %d\n", r.Excused)
		list(r.ExcusedDetails, r.Excused)
	}
	return b.String()
}
