package sim

import (
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
)

// hangUp is a write whose client has gone.
type hangUp struct {
	*Call
	unread bool // it still lay in the socket
}

// sendCalls hands each new call to the node at the moment when it was made.
func (d *device) sendCalls(now time.Duration) {
	for _, c := range d.hungUp {
		if c.unread {
			d.node.Note(d.clock(now), d.requestOf(c.Call, d.clock(now)))
		} else {
			d.node.CancelWrite(c.id)
		}
	}
	calls := d.unsent
	d.unsent, d.hungUp = nil, nil
	for _, c := range calls {
		if c.WriteCall != nil && c.Behind != nil && !c.Behind.Done {
			d.unsent = append(d.unsent, c)
		}
	}
	calls = slices.DeleteFunc(calls, func(c *Call) bool { return slices.Contains(d.unsent, c) })
	d.waiting = append(d.waiting, calls...)
	for _, c := range calls {
		clock := d.clock(max(time.Duration(c.Sent)*time.Millisecond, now-medium.Tick))
		if c.WriteCall != nil {
			c.takenAt = now
			d.sendWrite(clock, c)
		} else {
			d.node.Read(clock, c.id, c.ReadRequest)
		}
	}
}

// requestOf returns a write's request, as its device reads it at a time.
func (d *device) requestOf(c *Call, read core.Clock) core.WriteRequest {
	request := c.WriteRequest
	if sent := time.Duration(c.Sent) * time.Millisecond; c.SocketTimed && (sent < read.Running || request.Connection != 0) {
		request.Arrived = d.node.TimeAt(sent)
	}
	for before := c.Behind; before != nil; before = before.Behind {
		request.Arrived++ // as the API dates it
	}
	if c.unseen() > 0 {
		request.Unseen = c.unseen()
	}
	return request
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
	if c.ReadResult = *result; c.Kind == record.Probe && result.Taken != nil { // nobody takes its chunks
		result.Taken()
	}
	if result.Sealed == nil {
		c.Outcome, _ = record.OutcomeOf(result.Reason) // an unknown reason is no answer: Down
		return
	}
	c.Outcome, c.Version, c.Age = record.Deleted, uint64(result.Sealed.Version), record.MsOf(result.Age)
	if c.AgeAtLeast = result.AgeAtLeast; !result.Sealed.Deleted {
		c.Outcome, c.Digest = record.OK, d.sim.digests.of(int(c.Item), result.Sealed)
	}
}

func (d *device) writeAnswered(result *core.WriteResult) {
	if outbox.Owns(*result) {
		d.tried(result)
		return
	}
	n := slices.IndexFunc(d.waiting, func(c *Call) bool { return c.id == result.ID })
	if n < 0 {
		return
	}
	c, now := d.waiting[n], d.sim.Now()
	if within := c.WriteRequest.AwaitsNote(now-time.Duration(c.Sent)*time.Millisecond, now-c.takenAt); within > 0 && result.Outcome != writing.Saved {
		d.refusals = append(d.refusals, refusal{*result, d.node.Flush(), now + within})
	} else {
		d.tell(result)
	}
}

// refusal is an answer that waits for the disk, as it does in the API.
type refusal struct {
	result core.WriteResult
	synced func() (bool, error)
	until  time.Duration
}

func (d *device) tellRefusals(now time.Duration) {
	d.refusals = slices.DeleteFunc(d.refusals, func(r refusal) bool {
		synced, _ := r.synced()
		if synced = synced || now >= r.until; synced {
			d.tell(&r.result)
		}
		return synced
	})
}

func (d *device) tell(result *core.WriteResult) {
	c := d.answered(result.ID)
	if c == nil {
		return
	}
	c.WriteResult = *result
	switch result.Outcome {
	case writing.Saved:
		c.Outcome, c.Version = record.Saved, uint64(result.Version)
	case writing.Unconfirmed:
		c.Outcome = record.Unconfirmed
	default:
		c.Outcome = record.NotSaved
	}
}

// giveUpCalls ends, as Down, the calls whose clients have lost patience. The node learns that a writer has gone once it runs.
func (d *device) giveUpCalls(now time.Duration) {
	giveUp := func(calls []*Call, unread bool) []*Call {
		return slices.DeleteFunc(calls, func(c *Call) bool {
			if now < time.Duration(c.Sent)*time.Millisecond+c.patience() {
				return false
			}
			if d.finish(c); c.WriteCall != nil {
				gone := &Call{Op: c.Op, id: c.id, WriteCall: new(*c.WriteCall)}
				d.hungUp = append(d.hungUp, hangUp{gone, unread})
			}
			return true
		})
	}
	d.waiting, d.unsent = giveUp(d.waiting, false), giveUp(d.unsent, true)
}

func (c *Call) patience() time.Duration {
	if c.WriteCall != nil && c.HangUpAfter > 0 {
		return c.HangUpAfter
	}
	return c.wait() + district.Patience
}

// impatient reports whether a client will hang up early.
func (d *device) impatient() bool {
	early := func(c *Call) bool { return c.WriteCall != nil && c.HangUpAfter > 0 }
	return slices.ContainsFunc(d.waiting, early) || slices.ContainsFunc(d.unsent, early)
}
