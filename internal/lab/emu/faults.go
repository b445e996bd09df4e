package emu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// script is the faults that one device has yet to suffer. Each device plays its
// own, so that copying one disk delays no other device's fault.
type script struct {
	device          *device
	faults          []scenario.Fault
	stopped, paused bool // what the faults before these have made of the device
}

// newScripts leaves out the faults that an earlier process of this part has played.
func (p *part) newScripts(played []int) []*script {
	scripts := make([]*script, len(p.devices))
	for i, d := range p.devices {
		scripts[i] = &script{device: d}
	}
	for _, f := range p.district.Faults {
		if p.device(f.Device) == nil {
			continue
		}
		s := scripts[f.Device-p.first]
		if played[f.Device]--; played[f.Device] < 0 {
			s.faults = append(s.faults, f)
		} else if !s.remember(f) && f.Kind == scenario.Skew {
			s.device.setSkew(f.Skew)
		} else if f.Kind == scenario.Unlink || f.Kind == scenario.Relink {
			s.device.unlinked.Store(f.Kind == scenario.Unlink)
		}
	}
	return scripts
}

// remember notes a fault that acts on the process, and reports whether f is one.
func (s *script) remember(f scenario.Fault) bool {
	switch f.Kind {
	case scenario.Kill, scenario.BeenOff, scenario.Start:
		s.stopped, s.paused = f.Kind != scenario.Start, false
	case scenario.Pause, scenario.Resume:
		s.paused = f.Kind == scenario.Pause
	default:
		return false
	}
	return true
}

func (s *script) advance() {
	s.faults = s.faults[1:]
	s.device.part.outbox.add(func(n *news) { n.Played = append(n.Played, s.device.number) })
}

// boot brings a stopped device to the state that the scenario has it in by now.
// Faults that fell due while its part was dead still happen to its disk, radio and clock.
func (s *script) boot(ctx context.Context, now time.Duration) error {
	for ; len(s.faults) > 0 && s.faults[0].At <= now; s.advance() {
		if f := s.faults[0]; !s.remember(f) {
			if err := s.device.suffer(ctx, f); err != nil {
				return err
			}
		}
	}
	if s.stopped {
		return nil
	}
	if err := errors.Join(s.device.start(ctx), s.device.awaitAnswer(ctx)); err != nil {
		return err
	}
	if s.paused {
		s.device.signal(syscall.SIGSTOP)
	}
	return nil
}

func (s *script) play(ctx context.Context) {
	for ; len(s.faults) > 0 && s.device.part.clock.sleepUntil(ctx, s.faults[0].At); s.advance() {
		if err := s.device.suffer(ctx, s.faults[0]); err != nil {
			s.device.part.outbox.fail(err)
		}
	}
}

// suffer plays one fault, and records it as it happened.
func (d *device) suffer(ctx context.Context, f scenario.Fault) (err error) {
	d.faulting.Lock()
	defer d.faulting.Unlock()
	if d.part.closing.Load() {
		return nil
	}
	switch f.Kind {
	case scenario.Kill, scenario.BeenOff:
		d.kill()
	case scenario.Start:
		err = d.start(ctx)
	case scenario.Pause:
		d.signal(syscall.SIGSTOP)
	case scenario.Resume:
		d.signal(syscall.SIGCONT)
	case scenario.Mute, scenario.Unmute, scenario.Deafen, scenario.Undeafen:
		d.record(string(f.Kind), 0, 0)
	case scenario.Unlink, scenario.Relink:
		d.unlinked.Store(f.Kind == scenario.Unlink)
		d.record(string(f.Kind), 0, 0)
	case scenario.Skew:
		d.record(record.Skew, f.Skew.Seconds(), 0)
		d.setSkew(f.Skew)
	case scenario.LowBattery:
		d.drainBattery(ctx, f)
	default:
		err = d.changeDisk(f.Kind)
	}
	if err != nil {
		return fmt.Errorf("fault %s of %s: %w", f.Kind, d.name, err)
	}
	return nil
}

// drainBattery tells a device over its API. One that is stopped or paused is not told.
func (d *device) drainBattery(ctx context.Context, f scenario.Fault) {
	d.mu.Lock()
	running := d.process != nil && !d.process.paused
	d.mu.Unlock()
	if running && d.awaitAnswer(ctx) == nil && d.put(ctx, "its battery's time", fmt.Sprintf("/v1/battery?left=%ds", f.Arg)) {
		d.record(string(f.Kind), float64(f.Arg), 0)
	}
}

func (d *device) changeDisk(kind scenario.FaultKind) (err error) {
	d.kill() // somebody may have started it from the map
	switch kind {
	case scenario.Wipe:
		err = emptyTree(d.data())
	case scenario.Snapshot:
		err = replaceTree(d.snapshot(), d.data())
	case scenario.Rollback:
		if _, lost := os.Stat(d.snapshot()); lost != nil {
			kind = scenario.Wipe // the snapshot went with its machine's disk
		}
		err = replaceTree(d.data(), d.snapshot())
	}
	d.record(string(kind), 0, 0)
	return err
}

// flip is the Switch of a part.
func (p *part) flip(number int, on bool) error {
	d := p.device(number)
	if d == nil {
		return errors.New("that device runs on another machine")
	}
	fault := scenario.Fault{Kind: scenario.Kill}
	if on {
		fault.Kind = scenario.Start
	}
	return d.suffer(context.Background(), fault)
}
