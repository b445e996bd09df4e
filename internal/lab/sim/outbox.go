package sim

import (
	"context"
	"errors"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/outbox"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// firstTryID is above the ID of any call.
const firstTryID = 1 << 62

// queue is a device's real outbox. It is opened only once a client has asked to queue a write there.
type queue struct {
	folder *fake.Disk
	calls  map[string]*Call // the first that was queued under each key
	box    *outbox.Outbox   // nil until this run needs it
	steps  *outbox.Steps
	tries  uint64
	trying *Call
}

// outboxHost is the node as its outbox sees it.
type outboxHost struct{ *device }

func (h outboxHost) now() core.Clock                         { return h.clock(h.sim.Now()) }
func (h outboxHost) Wall() time.Time                         { return h.now().Wall }
func (h outboxHost) Time() time.Duration                     { return h.node.TimeAt(h.sim.Now()) }
func (h outboxHost) Guessed() store.Guess                    { return h.node.Guessed() }
func (h outboxHost) Signed(key string) writing.Signing       { return h.node.Signed(key) }
func (h outboxHost) Evict(bytes int) bool                    { return h.node.Evict(bytes) }
func (h outboxHost) Meet(r writing.Request) writing.Standing { return h.node.Meet(h.now(), r) }

func (d *device) openOutbox() {
	if q := &d.queue; q.box == nil {
		var err error
		if q.box, err = outbox.Open(q.folder); err != nil {
			panic(err) // a fake disk reads every file that it lists
		}
		q.steps = q.box.Steps(outboxHost{d})
	}
}

// sendWrite takes a write the way that the API does.
func (d *device) sendWrite(clock core.Clock, c *Call) {
	q, request := &d.queue, d.requestOf(c, clock)
	if c.Queue && q.calls[request.IdempotencyKey] == nil {
		q.calls[request.IdempotencyKey] = c
	}
	if len(q.calls) == 0 {
		d.node.Write(clock, c.id, request)
		return
	}
	d.openOutbox()
	result := core.WriteResult{Outcome: writing.NotSaved}
	var err error
	if c.Queue {
		request.Wait = 0
		var entry outbox.Entry
		var left bool
		if entry, left, err = q.box.Write(context.Background(), request, outboxHost{d}); left {
			result = entry.Result
		} else if err == nil {
			result.Outcome = writing.Unconfirmed
		}
	} else {
		var settled *outbox.Entry
		if request, settled, err = q.box.Admit(request, outboxHost{d}); settled != nil {
			result = settled.Result
		} else if err == nil {
			d.node.Write(clock, c.id, request)
			return
		}
	}
	if result.ID = c.id; errors.Is(err, outbox.ErrUnsure) {
		result.Outcome = writing.Unconfirmed
	}
	d.writeAnswered(&result)
}

// drain starts the next try of a queued write, and reports whether one was due.
func (d *device) drain(clock core.Clock) (began bool) {
	q := &d.queue
	if len(q.calls) == 0 || d.sim.QueuesHeld {
		return false
	}
	d.openOutbox()
	id := firstTryID + q.tries
	request, due := q.steps.Next(func() { d.node.CancelWrite(id); q.trying = nil })
	if !due {
		return false
	}
	first := q.calls[request.IdempotencyKey]
	q.trying = &Call{Op: first.repeated(d.sim.Now()), id: id, byOutbox: true, WriteCall: &WriteCall{WriteRequest: first.WriteRequest}}
	if q.tries++; first.dated() {
		q.trying.WriteRequest.RepeatAfter = time.Duration(q.trying.Sent-first.Start) * time.Millisecond
	}
	d.node.Write(clock, id, request)
	return true
}

// tried takes the result of a try. One that is saved goes into the history, as if its client had asked again.
func (d *device) tried(result *core.WriteResult) {
	q := &d.queue
	c := q.trying
	if c == nil || c.id != result.ID {
		return
	}
	q.trying = nil
	if q.steps.Settle(*result); result.Outcome == writing.Saved {
		c.Outcome, c.Version = record.Saved, uint64(result.Version)
		d.finish(c)
	}
}
