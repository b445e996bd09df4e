package scenario

import (
	"errors"
	"math"
	"slices"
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
	Deafen   FaultKind = "deafen" // the radio sends but does not hear
	Undeafen FaultKind = "undeafen"
	Unlink   FaultKind = "unlink" // the device's links over IP carry nothing
	Relink   FaultKind = "relink"
	Wipe     FaultKind = "wipe"
	Snapshot FaultKind = "snapshot"
	Rollback FaultKind = "rollback"
	Skew     FaultKind = "skew"

	LowBattery FaultKind = "low-battery" // a running device is told that it has Arg seconds left
	BeenOff    FaultKind = "been-off"    // at time 0, the device has been off for Arg seconds, and has the catalog of then
)

// The kinds of fault that only the simulator can play.
const (
	Crash     FaultKind = "crash"     // the power fails after Arg more disk operations
	DiskFull  FaultKind = "disk-full" // writes fail
	FailSync  FaultKind = "fail-sync" // syncs fail
	SlowDisk  FaultKind = "slow-disk" // a sync takes Arg ms
	DiskOK    FaultKind = "disk-ok"   // ends DiskFull, FailSync and SlowDisk
	Damage    FaultKind = "damage"    // file number Arg, modulo their count, is corrupted
	Lose      FaultKind = "lose"      // that file vanishes
	Deaf      FaultKind = "deaf"      // the device stops hearing device Arg
	Duplicate FaultKind = "duplicate" // Arg percent of frames are heard twice
	Delay     FaultKind = "delay"     // frames are heard up to Arg ms late
	Replay    FaultKind = "replay"    // frames are heard again after Arg ms
	AirOK     FaultKind = "air-ok"    // ends Deaf, Duplicate, Delay and Replay
	Plug      FaultKind = "plug"      // the device is on the LAN
	Unplug    FaultKind = "unplug"
	Become    FaultKind = "become" // a stopped device gets device Arg's identity and an empty disk
)

var (
	processKinds = []FaultKind{Kill, Start, Pause, Resume, Mute, Unmute, Deafen, Undeafen, Wipe, Snapshot, Rollback, Skew, LowBattery}
	linkKinds    = []FaultKind{Unlink, Relink}
	faultKinds   = append(slices.Concat(processKinds, linkKinds), BeenOff, Crash, DiskFull, FailSync, SlowDisk, DiskOK, Damage, Lose, Deaf, Duplicate, Delay, Replay, AirOK, Become, Plug, Unplug)
)

// SimOnly reports whether the fault cannot be played on real processes.
func (k FaultKind) SimOnly() bool {
	return !slices.Contains(processKinds, k) && !slices.Contains(linkKinds, k) && k != BeenOff
}

// argLimit returns the number that the kind's Arg stays below, or 0 if it has none.
func (k FaultKind) argLimit(devices int) int {
	switch k {
	case Deaf, Become:
		return devices
	case LowBattery:
		return mobility.MaxSeconds
	case BeenOff:
		return maxPastSeconds
	case Duplicate:
		return 101
	case Crash, SlowDisk, Damage, Lose, Delay, Replay:
		return math.MaxInt32
	}
	return 0
}

// Fault is one row of faults.csv.
type Fault struct {
	At     time.Duration
	Kind   FaultKind
	Device int
	Skew   time.Duration // for Skew: how far the wall clock is from true from now on
	Arg    int64         // for LowBattery, BeenOff, and some of the simulator's kinds
}

var errNoEffect = errors.New("it would change nothing")

// deviceState is what the faults so far have done to a device.
type deviceState struct{ stopped, crashing, paused, muted, deaf, unlinked, plugged, snapshotted bool }

// apply follows one fault, or says why it makes no sense now.
func (d *deviceState) apply(kind FaultKind) error {
	before := *d
	switch kind {
	case Wipe, Snapshot, Rollback, Become:
		if !d.stopped {
			return errors.New("the device is running; kill it first")
		}
		if kind == Rollback && !d.snapshotted {
			return errors.New("there is no snapshot to go back to")
		}
		d.snapshotted = d.snapshotted || kind == Snapshot
		return nil
	case Kill, BeenOff:
		d.stopped, d.crashing, d.paused = true, false, false
	case Start:
		d.stopped, d.crashing = false, false
	case Crash: // it may or may not have stopped the device by the next kill or start
		d.crashing = true
		return nil
	case Pause, Resume:
		d.paused = kind == Pause && !d.stopped
	case Mute, Unmute:
		d.muted = kind == Mute
	case Deafen, Undeafen:
		d.deaf = kind == Deafen
	case Unlink, Relink:
		d.unlinked = kind == Unlink
	case Plug, Unplug:
		d.plugged = kind == Plug
	default:
		return nil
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
