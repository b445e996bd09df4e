package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

var errPowerLoss = errors.New("the power failed")

// Inject plays a fault now, whatever its At. One that would change nothing is
// ignored. One that makes no sense, such as wiping a running device, ruins the run: see Err.
func (s *Sim) Inject(f scenario.Fault) {
	d := s.devices[f.Device]
	switch f.Kind {
	case scenario.Kill, scenario.BeenOff:
		s.kill(d)
	case scenario.Start:
		s.restart(d)
	case scenario.Pause, scenario.Resume:
		if pause := f.Kind == scenario.Pause; d.node != nil && d.paused != pause {
			d.paused, d.pausedAt = pause, s.Now()
			s.played(d, string(f.Kind), 0)
		}
	case scenario.Mute, scenario.Unmute:
		s.air.Mute(d.index, f.Kind == scenario.Mute)
		s.played(d, string(f.Kind), 0)
	case scenario.Deafen, scenario.Undeafen:
		s.air.Deafen(d.index, f.Kind == scenario.Deafen)
		s.played(d, string(f.Kind), 0)
	case scenario.Unlink, scenario.Relink:
		d.unlinked = f.Kind == scenario.Unlink
		s.played(d, string(f.Kind), 0)
	case scenario.Plug, scenario.Unplug:
		d.port.plugged = f.Kind == scenario.Plug
		s.played(d, string(f.Kind), 0)
	case scenario.Skew:
		d.skew = f.Skew
		s.played(d, record.Skew, f.Skew.Seconds())
	case scenario.LowBattery:
		if d.node != nil && !d.paused {
			d.node.SetBattery(d.clock(s.Now()), core.Battery{Percent: -1, Left: time.Duration(f.Arg) * time.Second})
			s.played(d, string(f.Kind), float64(f.Arg))
		}
	case scenario.Wipe, scenario.Snapshot, scenario.Rollback, scenario.Become:
		s.swapDisk(d, f)
	case scenario.Crash, scenario.DiskFull, scenario.FailSync, scenario.SlowDisk, scenario.DiskOK, scenario.Damage, scenario.Lose:
		s.harmDisk(d, f)
	case scenario.Deaf, scenario.Duplicate, scenario.Delay, scenario.Replay, scenario.AirOK:
		s.harmEars(d, f)
	default:
		s.ruin(fmt.Errorf("no fault is called %q", f.Kind))
	}
}

// Play injects faults that take no argument, one after another, on one device.
func (s *Sim) Play(device int, kinds ...scenario.FaultKind) {
	for _, kind := range kinds {
		s.Inject(scenario.Fault{Kind: kind, Device: device})
	}
}

func (s *Sim) ruin(err error) { s.err = cmp.Or(s.err, err) }

func (s *Sim) played(d *device, kind string, arg float64) {
	if s.OnFault != nil {
		s.OnFault(d.index, kind)
	}
	s.recorder.Fault(record.Fault{At: record.MsOf(s.Now()), Kind: kind, Device: int32(d.index), Arg: arg})
}

// handleFailure acts on a power loss or a panic in a node.
func (s *Sim) handleFailure(d *device) {
	if d.failure == nil {
		return
	}
	if d.failure != errPowerLoss {
		s.ruin(d.failure)
	}
	s.kill(d)
	d.failure = nil
}

// kill cuts a device's power. Its clients see their connections break.
func (s *Sim) kill(d *device) {
	d.card.abandon()
	d.disk.Crash()
	d.queue.folder.Crash()
	d.hungUp, d.refusals, d.queue = nil, nil, queue{folder: d.queue.folder, calls: d.queue.calls}
	d.doomed = false
	if d.node == nil {
		return
	}
	d.addCounters(s.counters)
	d.node, d.paused, d.left = nil, false, 0
	if s.air.Reset(d.index); d.mesh != nil {
		d.mesh = nil
		s.mesh.Power(d.index, false)
	}
	s.loseLinks(d)
	d.ended, d.waiting, d.unsent = slices.Concat(d.ended, d.waiting, d.unsent), nil, nil
	s.endCalls(d)
	s.played(d, record.Kill, 0)
}

func (s *Sim) restart(d *device) {
	if d.node != nil && d.doomed {
		s.kill(d) // it made fewer disk operations than its crash was waiting for
	}
	if d.node != nil {
		return
	}
	if d.refusal = d.start(); d.failure == errPowerLoss { // it ran long enough to have read its clock and written to its disk
		s.played(d, record.Start, 0)
		s.played(d, record.Kill, 0)
	}
	s.handleFailure(d)
	if d.refusal != nil {
		s.counters["starts_refused"]++
	} else if d.node != nil {
		s.played(d, record.Start, 0)
	}
}

// Refusal returns the reason that a device's node gave for not starting, when it was last asked to.
func (s *Sim) Refusal(device int) error { return s.devices[device].refusal }

func (s *Sim) swapDisk(d *device, f scenario.Fault) {
	if d.node != nil {
		s.ruin(fmt.Errorf("%s at %v: device %d is running", f.Kind, s.Now(), d.index))
		return
	}
	for _, folder := range []*fake.Disk{d.disk, d.queue.folder} {
		switch f.Kind {
		case scenario.Snapshot:
			folder.Snapshot()
		case scenario.Rollback:
			folder.Rollback()
		default:
			folder.Wipe()
		}
	}
	if f.Kind == scenario.Become {
		d.identity = s.Identities[f.Arg]
		if named := s.DevicesOf([]string{d.identity.Device}); len(named) > 0 { // a replacement has the name of the device that was lost
			f.Arg = int64(named[0])
		}
	}
	s.played(d, string(f.Kind), float64(f.Arg))
}

func (s *Sim) harmDisk(d *device, f scenario.Fault) {
	switch f.Kind {
	case scenario.Crash:
		d.disk.CrashAfter(int(f.Arg))
		d.doomed = true
	case scenario.DiskFull:
		d.disk.SetFull(true)
		d.queue.folder.SetFull(true)
		s.played(d, record.DiskBad, 0)
	case scenario.FailSync:
		d.disk.FailSyncs(true)
		d.queue.folder.FailSyncs(true)
		s.played(d, record.DiskBad, 0)
	case scenario.SlowDisk:
		d.card.setSyncTime(s.Now(), time.Duration(f.Arg)*time.Millisecond)
		if d.card.syncTime >= stalledSync {
			s.played(d, record.DiskBad, 0)
		}
	case scenario.DiskOK:
		d.card.setSyncTime(s.Now(), s.SyncTime())
		d.disk.SetFull(false)
		d.queue.folder.SetFull(false)
		d.disk.FailSyncs(false)
		d.queue.folder.FailSyncs(false)
		s.played(d, record.DiskOK, 0)
	case scenario.Damage, scenario.Lose:
		if files, _ := d.disk.List(); len(files) > 0 { // a fake disk always lists
			s.Spoil(d.index, files[uint64(f.Arg)%uint64(len(files))].Name, f.Kind == scenario.Lose)
		}
	}
}

// Spoil inverts a byte of the named file on a device's disk, or loses the file. A body in a bundle can only have a byte inverted.
func (s *Sim) Spoil(device int, name string, lose bool) {
	d := s.devices[device]
	folder, _ := store.Unbundled(d.disk) // a fake disk always lists
	bodies, _ := store.BodyFiles(folder)
	var items []int
	for _, body := range bodies {
		if body.Name != name && folder.Locate(body.Name).File != name {
			continue
		}
		if i, ok := s.ItemOf(body.Key); ok {
			items = append(items, i)
		} else {
			d.noteSpoiltChunk(folder, body)
		}
	}
	if len(items) == 0 {
		items = []int{-1}
	}
	at := folder.Locate(name)
	if at.File != "" && d.disk.DamagePart(at.File, at.At, at.Size) || lose && d.disk.Lose(name) || !lose && d.disk.Damage(name) {
		for _, item := range items {
			s.played(d, record.Damage, float64(item))
		}
	}
}

func (s *Sim) harmEars(d *device, f scenario.Fault) {
	e := &d.ears
	switch f.Kind {
	case scenario.Deaf:
		if !slices.Contains(e.deafTo, int(f.Arg)) {
			e.deafTo = append(e.deafTo, int(f.Arg))
			s.played(d, record.Block, float64(f.Arg))
		}
		return
	case scenario.Duplicate:
		e.duplicatePercent = int(f.Arg)
	case scenario.Delay:
		e.delayUpTo = time.Duration(f.Arg) * time.Millisecond
	case scenario.Replay:
		e.replayAfter = time.Duration(f.Arg) * time.Millisecond
	case scenario.AirOK:
		for _, sender := range e.deafTo {
			s.played(d, record.Unblock, float64(sender))
		}
		*e = ears{held: e.held, random: e.random}
	}
	s.played(d, string(f.Kind), float64(f.Arg))
}
