package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Call is one client's operation. It reaches its node at the next step, and
// until then a story may change its request or its Kind.
type Call struct {
	record.Op  // complete once Done
	Done       bool
	Unrecorded bool // keeps it from the checker and from the client's floor, as older=ok must be

	ReadRequest core.ReadRequest
	ReadResult  core.ReadResult
	*WriteCall  // nil for a read

	id uint64
}

// WriteCall is the part of a Call that only a write or a deletion has.
type WriteCall struct {
	WriteRequest core.WriteRequest
	WriteResult  core.WriteResult
}

// Tally counts the scenario's reads that have ended so far, scored or not.
type Tally struct{ Reads, Misses int }

// Read has a client read an item on a device, with its floor.
func (s *Sim) Read(client, device, item int) *Call {
	return s.begin(scenario.Op{At: s.Now(), Kind: scenario.Read, Client: client, Device: device, Item: item})
}

// Write has a client replace that many bytes of an item, on a device that has its owner's identity.
func (s *Sim) Write(client, device, item, changed int) *Call {
	return s.begin(scenario.Op{At: s.Now(), Kind: scenario.Write, Client: client, Device: device, Item: item, Changed: changed})
}

// Delete has a client delete an item, on a device that has its owner's identity.
func (s *Sim) Delete(client, device, item int) *Call {
	return s.begin(scenario.Op{At: s.Now(), Kind: scenario.Delete, Client: client, Device: device, Item: item})
}

// Repeat sends a write or a deletion again, with the same idempotency key.
func (s *Sim) Repeat(c *Call) *Call {
	now := record.MsOf(s.Now())
	row := record.Op{Kind: c.Kind, Client: c.Client, Device: c.Device, Item: c.Item, Digest: c.Digest, Start: now, Sent: now}
	return s.dispatch(&Call{Op: row, WriteCall: &WriteCall{WriteRequest: c.WriteRequest}})
}

// Await steps until the call has ended, and returns it.
func (s *Sim) Await(c *Call) *Call {
	s.RunUntil(c.wait()+2*district.Patience, func() bool { return c.Done })
	return c
}

func (c *Call) wait() time.Duration {
	if c.WriteCall != nil {
		return c.WriteRequest.Wait
	}
	return c.ReadRequest.Wait
}

func (s *Sim) begin(op scenario.Op) *Call {
	row, body := s.clients.Begin(op)
	if op.Kind == scenario.Read {
		return s.dispatch(s.newRead(row, s.ReadDeadline()))
	}
	it := s.Items[op.Item]
	return s.dispatch(&Call{Op: row, WriteCall: &WriteCall{WriteRequest: core.WriteRequest{
		Name: it.Name, Body: body, Type: district.ContentType, Place: it.Place(), Delete: op.Kind == scenario.Delete,
		IdempotencyKey: fmt.Sprint("call-", s.calls), Wait: district.WriteWait,
	}}})
}

func (s *Sim) newRead(row record.Op, wait time.Duration) *Call {
	return &Call{Op: row, ReadRequest: core.ReadRequest{
		Owner: s.Owner(int(row.Item)), Name: s.Items[row.Item].Name, Min: item.Version(row.Min), HasFloor: true, Wait: wait,
	}}
}

func (s *Sim) probe() {
	if row, ok := s.recorder.Probe(s.Now()); ok && s.Now() < s.Duration() {
		s.dispatch(s.newRead(row, 0))
	}
}

func (s *Sim) dispatch(c *Call) *Call {
	s.calls++
	s.open++
	c.id = s.calls
	switch d := s.devices[c.Device]; {
	case d.node == nil:
		s.end(c)
	case c.WriteCall != nil && d.identity.Device != s.Owner(int(c.Item)):
		c.Outcome = record.NotSaved // the API answers 403
		s.end(c)
	default:
		d.unsent = append(d.unsent, c)
	}
	return c
}

// endCalls records the calls that ended on a device during this tick.
func (s *Sim) endCalls(d *device) {
	for _, c := range d.ended {
		s.end(c)
	}
	clear(d.ended)
	d.ended = d.ended[:0]
}

// end dates every answer at the tick, so a local read seems to take up to 20 ms.
// In return, a floor always covers every answer that ended before its read left.
func (s *Sim) end(c *Call) {
	s.open--
	c.End, c.Done = record.MsOf(s.Now()), true
	if c.Unrecorded {
		return
	}
	c.Op = s.clients.End(c.Op)
	s.recorder.Op(c.Op)
	if c.Kind == record.Read {
		s.tally.Reads++
		if c.Missed(record.MsOf(s.ReadDeadline())) {
			s.tally.Misses++
		}
	}
}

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
