package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/medium"
)

// staleAfter is how long a frame may wait for a paused node, as in the real driver.
const staleAfter = time.Second

// ears holds the faults of what one device hears.
type ears struct {
	deafTo           []int
	duplicatePercent int
	delayUpTo        time.Duration
	replayAfter      time.Duration
	held             []heldFrame
	random           *rand.Rand
}

type heldFrame struct {
	medium.Delivery
	due time.Duration
}

func (e *ears) faulty() bool {
	return len(e.deafTo) > 0 || e.duplicatePercent > 0 || e.delayUpTo > 0 || e.replayAfter > 0
}

func (e *ears) hold(frame medium.Delivery, now time.Duration) {
	if slices.Contains(e.deafTo, frame.From) {
		return
	}
	copies := 1
	if e.random.IntN(100) < e.duplicatePercent {
		copies++
	}
	for range copies {
		e.held = append(e.held, heldFrame{frame, now + time.Duration(e.random.Int64N(int64(e.delayUpTo)+1))})
	}
	if e.replayAfter > 0 {
		e.held = append(e.held, heldFrame{frame, now + e.replayAfter})
	}
}

// listen sets d.heard to the frames that reach the node at this tick.
func (d *device) listen(now time.Duration) {
	if d.mesh != nil {
		d.heard = d.sim.mesh.Heard(d.index, d.heard[:0])
	} else {
		d.heard = d.sim.air.Heard(d.index, d.heard[:0])
	}
	if drop := d.sim.Drop; drop != nil {
		d.heard = slices.DeleteFunc(d.heard, func(frame medium.Delivery) bool { return drop(frame, d.index) })
	}
	e := &d.ears
	if !d.paused && !e.faulty() && len(e.held) == 0 {
		return
	}
	for _, frame := range d.heard {
		e.hold(frame, now)
	}
	d.heard = d.heard[:0]
	kept := e.held[:0]
	for _, frame := range e.held {
		switch {
		case now-frame.due > staleAfter:
		case frame.due > now || d.paused:
			kept = append(kept, frame)
		default:
			d.heard = append(d.heard, frame.Delivery)
		}
	}
	e.held = kept
}

// Overhear gives a device a frame at its next step, as if from the air.
func (s *Sim) Overhear(device int, frame []byte) {
	e := &s.devices[device].ears
	e.held = append(e.held, heldFrame{medium.Delivery{Bytes: frame}, s.Now()})
}
