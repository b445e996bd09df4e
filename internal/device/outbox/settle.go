package outbox

import (
	"context"
	"slices"
	"time"

	"example.com/cairn/internal/core/write/writing"
)

// resultIDs is set in the ID of each result that is for the outbox.
const resultIDs = 1 << 62

// retryAfter is how soon a change that the disk has refused is tried again.
const retryAfter = time.Second

// Owns reports whether a result is that of a queued write.
func Owns(result writing.Result) bool { return result.ID&resultIDs != 0 }

// Results gives the results of queued writes.
type Results interface {
	// Settled returns those that are new.
	Settled() []writing.Result
	// Settling has a token when there may be some.
	Settling() <-chan struct{}
}

// Drain settles the queued writes as the device is done with them, until ctx ends.
func (o *Outbox) Drain(ctx context.Context, device Results) {
	for ctx.Err() == nil {
		var retry <-chan time.Time
		if !o.settle(device.Settled) {
			retry = time.After(retryAfter)
		}
		select {
		case <-device.Settling():
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// CatchUp is for after a deletion or a discard, so that its client finds no write listed as waiting that it has ended.
func (o *Outbox) CatchUp(device Results) {
	o.host.Sync(stalledAfter)                                                              // results wait for that
	_, _ = unlessStalled(o, func() (bool, error) { return o.settle(device.Settled), nil }) // failing that, Drain does it
}

// Settle takes the results of queued writes, if any. It reports whether the folder now shows all results so far.
// Until then a restart hands such a write on again, and its receipt or its ticket gives it the same end.
func (o *Outbox) Settle(results ...writing.Result) (tidy bool) {
	return o.settle(func() []writing.Result { return results })
}

func (o *Outbox) settle(results func() []writing.Result) (tidy bool) {
	o.lock()
	defer o.unlock()
	for _, result := range results() {
		if q := o.withID(result.ID &^ resultIDs); q != nil {
			o.end(q, result)
		}
	}
	return o.tidy()
}

func (o *Outbox) end(q *queued, result writing.Result) {
	if q.Result, q.Write.Body = result, nil; result.Cause == writing.BodyLost {
		q.Damaged = true
		o.noteDamage(q)
	}
	close(o.settled)
	o.settled = make(chan struct{})
}

func (o *Outbox) tidy() bool {
	for _, q := range slices.Clone(o.queue) {
		var err error
		if q.Done() {
			err = o.remove(q)
		} else if state := refusalOf(q.Result); state != "" && state != q.state {
			err = o.renameFile(q, state)
		}
		if o.progress(); err != nil {
			return false
		}
	}
	return true
}

func (o *Outbox) remove(q *queued) error {
	if err := o.removeFile(q); err != nil {
		return err
	}
	o.queue = slices.DeleteFunc(o.queue, func(other *queued) bool { return other == q })
	if q.release != nil {
		q.release()
	}
	return nil
}

// Discard takes a write back for good, and returns it. Whether it MayBeSaved is then final.
func (o *Outbox) Discard(id uint64) (Entry, writing.Waiting, error) {
	type discarded struct {
		entry Entry
		was   writing.Waiting
	}
	d, err := unlessStalled(o, func() (d discarded, _ error) {
		o.lock()
		defer o.unlock()
		q := o.withID(id)
		if q == nil {
			return d, ErrNotQueued
		}
		if err := o.remove(q); err != nil {
			return d, err
		}
		if d.entry = q.Entry; !q.Damaged { // whose repeat may bring the body back
			d.was = o.host.Unqueue(q.Write.IdempotencyKey, true)
			o.host.Sync(stalledAfter)
		}
		o.end(q, writing.Result{Outcome: writing.Dropped})
		return d, nil
	})
	return d.entry, d.was, err
}
