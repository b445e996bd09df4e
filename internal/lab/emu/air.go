package emu

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// air drives the radio model, and sorts what it delivers by part.
type air struct {
	*medium.Medium
	mesh     *medium.Mesh // nil unless the radios are one
	movement *mobility.Cursor
	pids     []int // by device; 0 while it is stopped
}

// still is the air as one step left it. Each part's sender works out its own deliveries from it, so that neither
// the air nor another part waits for a processor that the host has withheld.
type still struct {
	*air
	readers atomic.Int32
	pool    *sync.Pool
}

// newStills returns a pool of them.
func newStills(s *scenario.Scenario) *sync.Pool {
	pool := new(sync.Pool)
	pool.New = func() any { return &still{air: newAir(s), pool: pool} }
	return pool
}

// keep returns a still that goes back to its pool when so many readers have released it.
func (a *air) keep(pool *sync.Pool, readers int) *still {
	s := pool.Get().(*still)
	a.CopyTo(s.Medium)
	copy(s.pids, a.pids)
	s.readers.Store(int32(readers))
	return s
}

func (s *still) release() {
	if s.readers.Add(-1) == 0 {
		s.pool.Put(s)
	}
}

// sorter is the working memory for one part's ticks.
type sorter struct {
	heard   []medium.Delivery
	numbers map[*byte]int32 // of the frames in the tick being filled
}

func newAir(s *scenario.Scenario) *air {
	a := &air{
		Medium:   medium.New(s.Radio, s.Devices(), s.Seed),
		movement: s.Movement.Cursor(),
		pids:     make([]int, s.Devices()),
	}
	if s.Radio.UnicastBitsPerS > 0 {
		a.mesh = medium.NewMesh(a.Medium)
	}
	return a
}

// send reports whether a frame was taken. On a mesh, its purpose is the address that it is for.
func (a *air) send(e event) bool {
	if a.mesh == nil {
		return a.Send(e.Device, e.Frame, e.Purpose)
	}
	to, _ := netip.ParseAddr(e.Purpose)
	if !to.Is4() || medium.DeviceAt(to) >= len(a.pids) {
		return false
	}
	a.mesh.Send(a.Now(), e.Device, medium.DeviceAt(to), e.Frame, "mesh")
	return true
}

// step plays one tick.
func (a *air) step() {
	a.Move(a.movement.Positions(a.Now()))
	if a.Step(); a.mesh != nil {
		a.mesh.Step()
	}
}

func (a *air) apply(f record.Fault, pid int) {
	switch device := int(f.Device); f.Kind {
	case record.Start, record.Kill:
		a.Reset(device)
		if a.pids[device] = pid; a.mesh != nil {
			a.mesh.Power(device, pid != 0)
		}
	case record.Mute, record.Unmute:
		a.Mute(device, f.Kind == record.Mute)
	case record.Deafen, record.Undeafen:
		a.Deafen(device, f.Kind == record.Deafen)
	}
}

// fill adds the last step's deliveries for a range of devices. A device to which
// nothing happened gets none, so its process sleeps on.
func (s *sorter) fill(t *tick, a *air, devices share) {
	if clear(s.numbers); s.numbers == nil {
		s.numbers = map[*byte]int32{}
	}
	t.Deliveries = make([]delivery, 0, devices.end-devices.first)
	var numbers []int32
	for device := devices.first; device < devices.end; device++ {
		if a.pids[device] == 0 {
			continue
		}
		d := delivery{Device: device, Pid: a.pids[device], Left: a.Left(device), HasFix: a.FixDue(device)}
		if d.HasFix {
			d.Fix = a.Fix(device)
		}
		if s.heard = a.Heard(device, s.heard[:0]); a.mesh != nil {
			s.heard = a.mesh.Heard(device, s.heard)
		}
		for _, frame := range s.heard {
			numbers = append(numbers, s.number(t, frame.Bytes))
		}
		d.Frames = numbers[len(numbers)-len(s.heard):]
		if d.HasFix || d.Left > 0 || len(d.Frames) > 0 {
			t.Deliveries = append(t.Deliveries, d)
		}
	}
}

// number returns a frame's index in the tick, adding it at its first receiver.
func (s *sorter) number(t *tick, frame []byte) int32 {
	n, known := s.numbers[&frame[0]]
	if !known {
		n = int32(len(t.Frames))
		s.numbers[&frame[0]], t.Frames = n, append(t.Frames, frame)
	}
	return n
}
