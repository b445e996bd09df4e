package outbox

import (
	"context"
	"slices"
	"time"

	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/history"
)

// Device saves writes.
type Device interface {
	Host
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
		switch tried, done := o.tryNext(ctx, device); {
		case done:
			continue
		case tried:
			pause = time.After(retryAfter)
		}
		select {
		case <-o.jumped:
		case <-pause:
		case <-ctx.Done():
		}
	}
}

// jump has the next write tried at once. A try that it cuts short loses nothing: what is signed goes on, and the rest is tried again.
func (o *Outbox) jump() {
	if o.stuck = false; o.trying != nil {
		o.trying.cancel()
	}
	select {
	case o.jumped <- struct{}{}:
	default:
	}
}

// endTry returns once nothing more will be signed for q.
func (o *Outbox) endTry(q *queued) {
	if t := o.trying; t != nil && t.queued == q {
		t.cancel()
		<-t.ended
	}
}

// dateInherited puts the writes from earlier runs on this run's clock.
func (o *Outbox) dateInherited(now moment) {
	o.mu.Lock()
	defer o.unlock()
	for _, q := range o.queue {
		q.handedOver, q.lostTime = now.earlier(q.handedOver.until(now)), q.handedOver.losesTime(now)
	}
}

// tryNext tries the next waiting write, if there is one, and reports whether the next may follow.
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
	return true, o.settle(t.queued, result, device)
}

func (o *Outbox) begin(t *try, host Host) (write custody.Request, err error) {
	o.mu.Lock()
	defer o.unlock()
	select {
	case <-o.jumped: // this try answers it
	default:
	}
	err = o.dropDeleted(host)
	q := o.next()
	if q == nil {
		o.stuck = false
		return write, nil
	}
	if t.queued, o.trying = q, t; err != nil {
		return write, err
	}
	write, _, err = o.readFile(q)
	waited, atLeast := q.Waited(host)
	if write.Wait, write.Waited, write.First = tryFor, waited, q.Write.First; q.repeat {
		write.RepeatAfter, write.Queued = max(waited, time.Millisecond), q.inOrder
	}
	if write.Retried = true; atLeast {
		write.Trust = history.SetBack
	}
	if q.cancels {
		write.IfPresent = false // it is present in the outbox
	}
	write.Withdrawn = withdrawn(write, slices.Concat(o.discarded, o.undoneBy(q)), host)
	return write, err
}

// settle records how a try ended, and reports whether the next write may follow.
func (o *Outbox) settle(q *queued, result custody.Result, host Host) (done bool) {
	o.mu.Lock()
	defer o.unlock()
	if q.cancels && q.Write.IfMatch != 0 && result.Outcome == custody.NotFound {
		result.Outcome = custody.ConditionFailed // the item is in the outbox, and has no such version
	}
	q.Result = result
	switch {
	case !slices.Contains(o.queue, q), q.Damaged:
		done = true
	case q.Done():
		done = o.dropDeleted(host) == nil && o.remove(q) == nil
	case q.Refused():
		// Unless the refusal is on disk, a restart would try it again after later writes.
		if done = o.renameFile(q, refusals[result.Outcome]) == nil; !done {
			q.Result = custody.Result{Outcome: custody.DiskFull}
		}
	}
	o.stuck = !done && o.next() == q
	close(o.tried)
	o.tried = make(chan struct{})
	return done
}
