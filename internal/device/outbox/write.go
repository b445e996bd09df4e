package outbox

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/core/write/writing"
)

// lookEvery is how often a client's request asks whether its write is held up, and so need not be waited for.
const lookEvery = 50 * time.Millisecond

// Write queues a write durably, and watches it for up to its Wait while nothing
// holds it up. If it was saved or refused by then, it has left the outbox.
func (o *Outbox) Write(ctx context.Context, write writing.Request) (_ Entry, left bool, err error) {
	type answer struct {
		Entry
		left bool
	}
	var stalled atomic.Bool
	a, err := unlessStalled(o, func() (a answer, err error) {
		o.lock()
		defer o.unlock()
		if ctx.Err() != nil && !stalled.Load() { // its client has hung up, untold that it may yet be queued
			o.host.Note(write)
			return answer{Entry{Result: writing.Result{Outcome: writing.Unconfirmed}}, true}, nil
		}
		a.Entry, a.left, err = o.write(ctx, write)
		return a, err
	})
	if stalled.Store(errors.Is(err, ErrStalled)); stalled.Load() {
		o.host.Note(write)
	}
	return a.Entry, a.left, err
}

func (o *Outbox) write(ctx context.Context, write writing.Request) (_ Entry, left bool, err error) {
	q := o.find(func(q *queued) bool { return q.Write.IdempotencyKey == write.IdempotencyKey && !q.Damaged && !q.Done() })
	isRepeat := q != nil
	if isRepeat && !q.isRepeatedBy(write) {
		return Entry{Result: writing.Result{Outcome: writing.KeyReused}}, true, nil
	}
	if isRepeat && q.Refused() {
		return q.Entry, false, nil
	}
	var settled writing.Result
	if write.Ticket, settled = o.host.Accept(write); settled.Outcome != 0 {
		return Entry{Result: settled}, true, nil
	}
	if write.Seen = write.Seen.OnceAccepted(); isRepeat {
		o.correct(q, write)
	} else if q, err = o.add(write); err != nil {
		o.host.Unqueue(write.IdempotencyKey, false)
		return Entry{}, false, err
	}
	o.watch(ctx, q, write.Wait)
	// A client that was once told "queued" may no longer have the body, so that one stays.
	if q.Refused() && !isRepeat {
		_ = o.remove(q) // or it is listed as refused
	}
	entry := q.Entry
	if entry.Result.Outcome == writing.Saved && entry.Result.Cause != "" { // it needs the outbox no more, but is on too few disks
		entry.Result.Outcome = writing.Unconfirmed
	}
	return entry, q.Done() || !slices.Contains(o.queue, q), nil
}

func (o *Outbox) add(write writing.Request) (*queued, error) {
	total := len(write.Body)
	for _, q := range o.queue {
		total += q.fileBytes
	}
	if len(o.queue) >= MaxWrites || total > MaxBytes {
		return nil, ErrFull
	}
	// With the clock in it, an ID does not come round again after a restart.
	o.lastID = max(o.lastID+1, uint64(max(o.host.Wall().UnixMilli(), 0)))
	// It is handed on as a later run would read it.
	q := headOf(write, o.handoverOf(write)).queued(o.lastID, waiting, write.Body)
	if err := o.fileWithRoom(q); err != nil {
		return nil, err
	}
	o.queue = append(o.queue, q)
	o.claim(q)
	o.hand(q)
	return q, nil
}

// correct gives a waiting write the earlier place and age that another of its requests has shown, if it has.
func (o *Outbox) correct(q *queued, repeat writing.Request) {
	if repeat.Ticket == q.Write.Ticket {
		return
	}
	q.moveBack(max(q.Write.Ticket.Sent-repeat.Ticket.Sent, 0))
	q.Write.Ticket = repeat.Ticket
	_ = o.replaceFile(q) // failing that, the key's receipt has the place
}

func (o *Outbox) watch(ctx context.Context, q *queued, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for q.waits() && ctx.Err() == nil && o.host.Waiting(q.Write.IdempotencyKey).Last.Outcome == 0 {
		settled := o.settled
		o.unlock()
		select {
		case <-settled:
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
		o.lock()
	}
}
