// Package check judges a run against the five promises and the copy budget. It
// works from the run's records alone and shares no logic with the node.
package check

import (
	"fmt"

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
