package sim

import (
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
)

// sendCalls hands each new call to the node at the moment when it was made.
func (d *device) sendCalls(now time.Duration) {
	from := len(d.waiting)
	d.waiting = append(d.waiting, d.unsent...)
	clear(d.unsent)
	d.unsent = d.unsent[:0]
	for _, c := range d.waiting[from:] {
		clock := d.clock(max(time.Duration(c.Sent)*time.Millisecond, now-medium.Tick))
		if c.WriteCall != nil {
			d.node.Write(clock, c.id, c.WriteRequest)
		} else {
			d.node.Read(clock, c.id, c.ReadRequest)
		}
	}
}

// answered ends the call with this ID, or returns nil if its client has given up.
func (d *device) answered(id uint64) *Call {
	for i, c := range slices.Backward(d.waiting) {
		if c.id == id {
			d.waiting = slices.Delete(d.waiting, i, i+1)
			d.finish(c)
			return c
		}
	}
	return nil
}

func (d *device) finish(c *Call) {
	d.ended = append(d.ended, c)
	d.sim.reported[d.index] = true
}

func (d *device) readAnswered(result *core.ReadResult) {
	c := d.answered(result.ID)
	if c == nil {
		return
	}
	c.ReadResult = *result
	if result.Sealed == nil {
		c.Outcome, _ = record.OutcomeOf(result.Reason) // an unknown reason is no answer: Down
		return
	}
	c.Outcome, c.Version, c.Age = record.Deleted, uint64(result.Sealed.Version), record.MsOf(result.Age)
	if !result.Sealed.Deleted {
		c.Outcome, c.Digest = record.OK, d.sim.digests.of(int(c.Item), result.Sealed.Body)
	}
}

func (d *device) writeAnswered(result *core.WriteResult) {
	c := d.answered(result.ID)
	if c == nil {
		return
	}
	c.WriteResult = *result
	switch result.Outcome {
	case custody.Saved:
		c.Outcome, c.Version = record.Saved, uint64(result.Version)
	case custody.Unconfirmed:
		c.Outcome = record.Unconfirmed
	default:
		c.Outcome = record.NotSaved
	}
}

// giveUpCalls ends, as Down, the calls whose clients have lost patience.
func (d *device) giveUpCalls(now time.Duration) {
	overdue := func(c *Call) bool {
		if now < time.Duration(c.Sent)*time.Millisecond+c.wait()+district.Patience {
			return false
		}
		d.finish(c)
		return true
	}
	d.waiting, d.unsent = slices.DeleteFunc(d.waiting, overdue), slices.DeleteFunc(d.unsent, overdue)
}
