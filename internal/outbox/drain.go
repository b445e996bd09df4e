package outbox

import (
	"context"
	"slices"
	"time"

	"example.com/cairn/internal/custody"
)

// Device saves writes.
type Device interface {
	Clock
	// TryWrite fails only if ctx ends first. A write that is not yet signed then never will be.
	TryWrite(context.Context, custody.Request) (custody.Result, error)
}

// try is an attempt to save a write.
type try struct {
	*queued
	cancel context.CancelFunc
	ended  chan struct{}
}

// Drain saves the queued writes one at a time, until ctx ends. Every try of a
// write carries the same idempotency key, so none is saved twice.
func (o *Outbox) Drain(ctx context.Context, device Device) {
	o.dateInherited(now(device))
	for ctx.Err() == nil {
		var pause <-chan time.Time
		added := o.added
		switch tried, done := o.tryNext(ctx, device); {
		case done:
			continue
		case tried:
			pause, added = time.After(retryAfter), nil
		}
		select {
		case <-added:
		case <-pause:
		case <-ctx.Done():
		}
	}
}

// dateInherited puts the writes from earlier runs on this run's clock.
func (o *Outbox) dateInherited(now moment) {
	o.mu.Lock()
	defer o.unlock()
	for _, q := range o.queue {
		q.handedOver = now.earlier(q.handedOver.until(now))
	}
}

// tryNext tries the oldest waiting write, if there is one, and reports whether the next may follow.
func (o *Outbox) tryNext(ctx context.Context, device Device) (tried, done bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &try{cancel: cancel, ended: make(chan struct{})}
	write, err := o.begin(t, device)
	if t.queued == nil {
		return false, false
	}
	result := custody.Result{Outcome: custody.DiskFull}
	if err == nil {
		result, err = device.TryWrite(ctx, write)
	}
	close(t.ended)
	if err != nil && ctx.Err() != nil {
		return true, true
	}
	return true, o.settle(t.queued, result)
}

func (o *Outbox) begin(t *try, clock Clock) (write custody.Request, err error) {
	o.mu.Lock()
	defer o.unlock()
	err = o.dropDeleted()
	q := o.find(func(q *queued) bool { return !q.Refused() })
	if q == nil {
		o.stuck = false
		return write, nil
	}
	if t.queued, o.trying = q, t; err != nil {
		return write, err
	}
	write, _, err = o.readFile(q)
	if write.Wait, write.Waited, write.First = tryFor, q.Waited(clock), q.Write.First; q.repeat {
		write.RepeatAfter, write.Queued = max(write.Waited, time.Millisecond), q.inOrder
	}
	return write, err
}

// settle records how a try ended, and reports whether the next write may follow.
func (o *Outbox) settle(q *queued, result custody.Result) (done bool) {
	o.mu.Lock()
	defer o.unlock()
	q.Result = result
	switch {
	case !slices.Contains(o.queue, q), q.Damaged:
		done = true
	case q.Done():
		done = o.remove(q) == nil
	case q.Refused():
		// Unless the refusal is on disk, a restart would try it again after later writes.
		if done = o.renameFile(q, refusals[result.Outcome]) == nil; !done {
			q.Result = custody.Result{Outcome: custody.DiskFull}
		}
	}
	o.stuck = !done
	close(o.tried)
	o.tried = make(chan struct{})
	return done
}
