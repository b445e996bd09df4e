package sim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

// queue is a device's real outbox. It is opened only once a client has asked to queue a write there.
type queue struct {
	folder *fake.Disk
	calls  map[string]*Call // the first that was queued under each key
	box    *outbox.Outbox   // nil until this run needs it
	handed map[uint64]*Call // to the node in this run, by the ID of their results
	untidy bool             // the folder has yet to show a result
}

// outboxHost is the node as its outbox sees it.
type outboxHost struct{ *device }

func (h outboxHost) now() core.Clock                    { return h.clock(h.sim.Now()) }
func (h outboxHost) Wall() time.Time                    { return h.now().Wall }
func (h outboxHost) Time() time.Duration                { return h.node.TimeAt(h.sim.Now()) }
func (h outboxHost) Guessed() store.Guess               { return h.node.Guessed() }
func (h outboxHost) Note(r writing.Request)             { h.node.Note(h.now(), r) }
func (h outboxHost) Waiting(key string) writing.Waiting { return h.node.Waiting(key) }
func (h outboxHost) Sync(time.Duration)                 { h.node.Flush() }

// Evict waits for the disk, as a real node's does. No time passes within a tick, so on a slow card the room comes too late.
func (h outboxHost) Evict(bytes int) bool {
	evicted := h.node.Evict(bytes)
	h.workDisk(h.sim.Now())
	return evicted && h.card.work == nil
}

func (h outboxHost) Claim(r writing.Request) (release func()) {
	node := h.node
	claim := node.Claim(r)
	return func() { node.Release(claim) }
}

func (h outboxHost) Unqueue(key string, forGood bool) writing.Waiting {
	return h.node.Unqueue(key, forGood)
}

func (h outboxHost) Accept(r writing.Request) (order.Ticket, writing.Result) {
	return h.node.Accept(h.now(), r)
}

func (h outboxHost) Queue(id uint64, r writing.Request) {
	first := h.queue.calls[r.IdempotencyKey]
	c := &Call{Op: first.repeated(h.sim.Now()), id: id, byOutbox: true, WriteCall: &WriteCall{WriteRequest: first.WriteRequest}}
	if h.queue.handed[id] = c; first.dated() {
		c.WriteRequest.RepeatAfter = time.Duration(c.Sent-first.Start) * time.Millisecond
	}
	h.node.Queue(h.now(), id, r)
}

func (d *device) openOutbox() {
	if q := &d.queue; q.box == nil {
		var err error
		if q.box, err = outbox.Open(q.folder); err != nil {
			panic(err) // a fake disk reads every file that it lists
		}
		q.handed = map[uint64]*Call{}
		q.box.Resume(outboxHost{d})
	}
}

// sendWrite takes a write the way that the API does.
func (d *device) sendWrite(clock core.Clock, c *Call) {
	q, request := &d.queue, d.requestOf(c, clock)
	if c.Queue && q.calls[request.IdempotencyKey] == nil {
		q.calls[request.IdempotencyKey] = c
	}
	if len(q.calls) > 0 {
		d.openOutbox()
	}
	if !c.Queue {
		d.node.Write(clock, c.id, request)
		return
	}
	request.Wait = 0
	result := core.WriteResult{Outcome: writing.NotSaved}
	if entry, left, err := q.box.Write(context.Background(), request); left {
		result = entry.Result
	} else if err == nil || errors.Is(err, outbox.ErrUnsure) {
		result.Outcome = writing.Unconfirmed
	}
	result.ID = c.id
	d.writeAnswered(&result)
}

// tendOutbox hands the node its queued writes after a start, and reports whether it has just done so.
func (d *device) tendOutbox() (opened bool) {
	q := &d.queue
	if q.untidy {
		q.untidy = !q.box.Settle()
	}
	if d.sim.QueuesHeld {
		for _, id := range slices.Sorted(maps.Keys(q.handed)) {
			d.node.Unqueue(q.handed[id].WriteRequest.IdempotencyKey, false)
		}
		clear(q.handed)
	} else if opened = q.box == nil && len(q.calls) > 0; opened {
		d.openOutbox()
	}
	return opened
}

// tried takes the result of a queued write. One that is saved goes into the history, as if its client had asked again.
func (d *device) tried(result *core.WriteResult) {
	q := &d.queue
	c := q.handed[result.ID]
	if delete(q.handed, result.ID); c != nil {
		q.calls[c.WriteRequest.IdempotencyKey].Dequeued = *result
	}
	if q.untidy = !q.box.Settle(*result); c != nil && result.Outcome == writing.Saved {
		c.Outcome, c.Version = record.Saved, uint64(result.Version)
		d.finish(c)
	}
}

// OutboxDisk returns the folder of a device's outbox.
func (s *Sim) OutboxDisk(device int) *fake.Disk { return s.devices[device].queue.folder }
