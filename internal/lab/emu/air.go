package emu

import (
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// air drives the radio model, and sorts what it delivers by part.
type air struct {
	*medium.Medium
	movement *mobility.Cursor
	pids     []int // by device; 0 while it is stopped
	heard    []medium.Delivery
	numbers  map[*byte]int32 // of the frames in the tick being filled
}

func newAir(s *scenario.Scenario) *air {
	return &air{
		Medium:   medium.New(s.Radio, s.Devices(), s.Seed),
		movement: s.Movement.Cursor(),
		pids:     make([]int, s.Devices()),
		numbers:  map[*byte]int32{},
	}
}

// step plays one tick.
func (a *air) step() {
	a.Move(a.movement.Positions(a.Now()))
	a.Step()
}

func (a *air) apply(f record.Fault, pid int) {
	switch device := int(f.Device); f.Kind {
	case record.Start, record.Kill:
		a.Reset(device)
		a.pids[device] = pid
	case record.Mute, record.Unmute:
		a.Mute(device, f.Kind == record.Mute)
	case record.Deafen, record.Undeafen:
		a.Deafen(device, f.Kind == record.Deafen)
	}
}

// fill adds the last step's deliveries for a range of devices. A device to which
// nothing happened gets none, so its process sleeps on.
func (a *air) fill(t *tick, first, end int) {
	clear(a.numbers)
	var numbers []int32
	for device := first; device < end; device++ {
		if a.pids[device] == 0 {
			continue
		}
		d := delivery{Device: device, Pid: a.pids[device], Left: a.Left(device), HasFix: a.FixDue(device)}
		if d.HasFix {
			d.Fix = a.Fix(device)
		}
		a.heard = a.Heard(device, a.heard[:0])
		for _, frame := range a.heard {
			numbers = append(numbers, a.number(t, frame.Bytes))
		}
		d.Frames = numbers[len(numbers)-len(a.heard):]
		if d.HasFix || d.Left > 0 || len(d.Frames) > 0 {
			t.Deliveries = append(t.Deliveries, d)
		}
	}
}

// number returns a frame's index in the tick, adding it at its first receiver.
func (a *air) number(t *tick, frame []byte) int32 {
	n, known := a.numbers[&frame[0]]
	if !known {
		n = int32(len(t.Frames))
		a.numbers[&frame[0]], t.Frames = n, append(t.Frames, frame)
	}
	return n
}
