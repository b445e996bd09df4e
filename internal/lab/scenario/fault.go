package scenario

import (
	"errors"
	"math"
	"time"

	"example.com/cairn/internal/lab/mobility"
)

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

var faultNames = []string{"kill", "start", "pause", "resume", "mute", "unmute", "wipe", "snapshot", "rollback", "skew"}

var errNoEffect = errors.New("it would change nothing")

// deviceState is what the faults so far have done to a device.
type deviceState struct{ stopped, paused, muted, snapshotted bool }

// apply follows one fault, or says why it makes no sense now.
func (d *deviceState) apply(kind FaultKind) error {
	before := *d
	switch kind {
	case Skew:
		return nil
	case Wipe, Snapshot, Rollback:
		if !d.stopped {
			return errors.New("the device is running; kill it first")
		}
		if kind == Rollback && !d.snapshotted {
			return errors.New("there is no snapshot to go back to")
		}
		d.snapshotted = d.snapshotted || kind == Snapshot
		return nil
	case Kill:
		d.stopped, d.paused = true, false
	case Start:
		d.stopped = false
	case Pause, Resume:
		d.paused = kind == Pause && !d.stopped
	case Mute, Unmute:
		d.muted = kind == Mute
	}
	if *d == before {
		return errNoEffect
	}
	return nil
}

// radioFaults mutes each device while the trace has its radio off.
func radioFaults(trace *mobility.Trace) (faults []Fault) {
	states := make([]deviceState, len(trace.Movement))
	for _, s := range trace.Switches {
		f := Fault{At: time.Duration(math.Round(max(s.T, 0)*1000)) * time.Millisecond, Kind: Mute, Device: s.Device}
		if s.On {
			f.Kind = Unmute
		}
		if states[s.Device].apply(f.Kind) == nil {
			faults = append(faults, f)
		}
	}
	return faults
}
