package scenario

import "time"

// FaultKind is what happens to a device, by its name in faults.csv.
type FaultKind string

// The kinds of fault. Wipe, Snapshot and Rollback need a stopped device.
const (
	Kill     FaultKind = "kill"
	Start    FaultKind = "start"
	Pause    FaultKind = "pause"
	Resume   FaultKind = "resume"
	Mute     FaultKind = "mute"
	Unmute   FaultKind = "unmute"
	Wipe     FaultKind = "wipe"
	Snapshot FaultKind = "snapshot"
	Rollback FaultKind = "rollback"
	Skew     FaultKind = "skew"
)

// Fault is one row of faults.csv.
type Fault struct {
	At     time.Duration
	Kind   FaultKind
	Device int
	Skew   time.Duration // for Skew: how far the wall clock is from true from now on
}
