package sim

import (
	"fmt"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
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

	id       uint64
	byOutbox bool // it is a try of a queued write
}

// WriteCall is the part of a Call that only a write or a deletion has.
type WriteCall struct {
	WriteRequest core.WriteRequest
	WriteResult  core.WriteResult
	Queue        bool             // it may wait in the outbox, and is then recorded as unconfirmed
	SocketTimed  bool             // its socket tells how long it waited for a paused device, as on Linux
	HangUpAfter  time.Duration    // if not 0, its client waits no longer
	Behind       *Call            // the request before it on its connection, whose answer it waits for
	InPieces     bool             // it comes in several packets on an old connection, so its socket dates it only by the start of a pause
	Dequeued     core.WriteResult // how it has left the outbox, if this was the first request to queue it

	stoodStill time.Duration // for how long its device had stood still when it came
	takenAt    time.Duration // when its device read it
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

// Repeat sends a write or a deletion again, with the same idempotency key and the time since its first sending.
func (s *Sim) Repeat(c *Call) *Call {
	request := c.WriteRequest
	request.Keyless = false
	request.First, request.RepeatAfter = false, max(s.Now()-time.Duration(c.Start)*time.Millisecond, time.Millisecond)
	return s.dispatch(&Call{Op: c.repeated(s.Now()), WriteCall: &WriteCall{WriteRequest: request}})
}

// SentBefore records that a new write was first handed over so long ago, in a sending that its node never got.
// It leaves the request as it is.
func (s *Sim) SentBefore(c *Call, ago time.Duration) {
	c.Start = record.MsOf(s.Now() - ago)
	first := c.repeated(s.Now() - ago)
	first.End, first.Age = first.Sent, 1
	s.recorder.Op(first)
}

func (c *Call) repeated(at time.Duration) record.Op {
	return record.Op{Kind: c.Kind, Client: c.Client, Device: c.Device, Item: c.Item, Digest: c.Digest, Start: c.Start, Sent: record.MsOf(at)}
}

// unseen returns how much earlier a write may have come, for all that its device can tell.
func (c *Call) unseen() time.Duration {
	if c.InPieces && c.stoodStill > core.AgeError {
		return c.stoodStill
	}
	return 0
}

func (c *Call) dated() bool {
	return c.WriteCall != nil && (c.WriteRequest.First || c.WriteRequest.RepeatAfter > 0)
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
	request := core.WriteRequest{
		Name: it.Name, Body: body, Type: s.StoredType(op.Item), Place: it.Place(), Delete: op.Kind == scenario.Delete,
		IdempotencyKey: fmt.Sprint("call-", s.calls), First: true, Wait: district.WriteWait,
	}
	if node := s.devices[op.Device].node; node != nil { // as Cairn's clients look it up
		request.SentOver = node.Tip(it.Name)
	}
	return s.dispatch(&Call{Op: row, WriteCall: &WriteCall{WriteRequest: request}})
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
		if d.paused && c.WriteCall != nil {
			c.stoodStill = s.Now() - d.pausedAt
		}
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
	if !c.byOutbox {
		s.open--
	}
	c.End, c.Done = record.MsOf(s.Now()), true
	if c.Unrecorded {
		return
	}
	if c.dated() {
		c.Age = max(record.MsOf(c.WriteRequest.RepeatAfter), 1)
	}
	c.Queued = c.WriteCall != nil && c.Queue
	if c.ReadResult.Conflict {
		c.Told = record.OfConflict
	} else if c.ReadResult.Displaced != 0 {
		c.Told = record.OfDisplaced
	}
	if c.Op = s.clients.End(c.Op); c.WriteCall != nil {
		c.Min, c.Unseen = max(uint64(c.WriteRequest.SentOver), record.OverNothing), record.MsOf(c.unseen())
		if c.WriteRequest.Keyless {
			c.Min = 0
		}
	}
	s.recorder.Op(c.Op)
	if c.Kind == record.Read {
		s.tally.Reads++
		if c.Missed(record.MsOf(s.ReadDeadline())) {
			s.tally.Misses++
		}
	}
}
