package outbox

import (
	"context"
	"time"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/custody"
)

// Drain saves the queued writes one at a time, until ctx ends. Every try of a
// write carries the same idempotency key, so none is saved twice. Wall is the device's clock now.
func (o *Outbox) Drain(ctx context.Context, wall time.Time, save func(context.Context, custody.Request) (custody.Result, error)) {
	o.dateInherited(wall)
	for {
		q, write, err := o.next()
		if q == nil {
			select {
			case <-o.added:
				continue
			case <-ctx.Done():
				return
			}
		}
		result := custody.Result{Outcome: custody.DiskFull}
		if err == nil {
			write.Wait = tryFor
			if result, err = save(ctx, write); err != nil {
				return
			}
		}
		if o.settle(q, result) {
			continue
		}
		select {
		case <-time.After(retryAfter):
		case <-ctx.Done():
			return
		}
	}
}

// dateInherited makes repeats of the writes from earlier runs. The disk may have been rolled back since they were saved.
func (o *Outbox) dateInherited(wall time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, q := range o.queue {
		if q.inOrder && q.firstSent.IsZero() {
			q.firstSent = time.Now().Add(-min(max(wall.Sub(q.QueuedAt), 0), schema.MaxRepeatAfter))
		}
	}
}

// next returns the oldest waiting write, if there is one.
func (o *Outbox) next() (q *queued, write custody.Request, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if q = o.find(func(q *queued) bool { return !q.Refused() }); q == nil {
		o.stuck = false
		return nil, write, nil
	}
	if write, _, err = o.readFile(q); !q.firstSent.IsZero() {
		write.RepeatAfter, write.Queued = max(time.Since(q.firstSent), time.Millisecond), q.inOrder
	}
	return q, write, err
}

// settle records how a try ended, and reports whether the next write may follow.
func (o *Outbox) settle(q *queued, result custody.Result) (done bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	q.Result = result
	switch {
	case result.Outcome == custody.Saved:
		done = o.remove(q) == nil
	case q.Damaged:
		done = true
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
