package outbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/writing"
)

// Device saves writes.
type Device interface {
	Host
	// Write fails only if ctx ends first. A write that is not yet signed then never will be.
	Write(context.Context, writing.Request) (writing.Result, error)
}

// try is an attempt to save a write.
type try struct {
	*queued
	cancel       context.CancelFunc
	ended        chan struct{}
	needsVersion bool // its condition names one
}

// Drain saves the queued writes one at a time, until ctx ends. Every try of a
// write carries the same idempotency key, so none is saved twice.
func (o *Outbox) Drain(ctx context.Context, device Device) {
	o.dateInherited(device)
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
func (o *Outbox) dateInherited(clock Clock) {
	o.lock()
	defer o.unlock()
	o.checkRuns(clock)
	now := now(clock)
	for _, q := range o.queue {
		q.wasOff = q.wasOff || q.handedOver.wasOffUntil(now)
		q.handedOver, q.lostTime = now.earlier(q.handedOver.until(now)), q.lostTime || q.handedOver.losesTime(now)
		if q.Damaged {
			o.noteDamage(q)
		}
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
	result := writing.Result{Outcome: writing.DiskFull}
	if err == nil {
		result, err = device.Write(ctx, write)
	}
	close(t.ended)
	if err != nil && ctx.Err() != nil {
		return true, true
	}
	return true, o.settle(t, result, device)
}

func (o *Outbox) begin(t *try, host Host) (write writing.Request, err error) {
	o.lock()
	defer o.unlock()
	select {
	case <-o.jumped: // this try answers it
	default:
	}
	err = errors.Join(o.dropDeleted(), o.refuseHopeless(host))
	q := o.next()
	if q == nil {
		o.stuck = false
		return write, nil
	}
	if t.queued, o.trying = q, t; err != nil {
		return write, err
	}
	write, err = o.request(q, host)
	undone := o.undoneBy(q)
	if q.cancels {
		write.IfPresent, write.EvenIfUnknown = false, q.UndoesSent // it is present in the outbox
		var over *queued
		if write, over = inherit(write, undone, host); over != nil && err == nil {
			write.InPlaceOf = &writing.Undone{}
			write.InPlaceOf.Request, err = o.request(over, host)
		}
	}
	write = resolve(write, slices.Concat(o.gone, undone), host)
	if q.about != "" && !o.stands(q.about, host) {
		write = doom(write)
	}
	t.needsVersion = write.IfMatch != 0 && !slices.Contains(write.OrMatch, 0)
	return write, err
}

// request reads a write for a try.
func (o *Outbox) request(q *queued, host Host) (write writing.Request, err error) {
	if write, _, err = o.readFile(q); isDamage(err) {
		// A folder that takes no note may only be away for a while.
		q.Damaged = o.noteDamage(q) || errors.Is(err, errDamaged)
	}
	write.SentWall = q.came.wall
	waited, trust := q.Waited(host)
	if write.Wait, write.Waited, write.Stamp, write.Retried = tryFor, waited, q.stamp, true; trust != history.Measured {
		write.Trust = trust
	}
	return write, err
}

// stands reports whether a write that waits no longer was signed, and has been neither refused nor taken back.
func (o *Outbox) stands(key string, host Host) bool {
	return host.Signed(key).Version != 0 && !slices.ContainsFunc(slices.Concat(o.queue, o.gone), func(q *queued) bool { return q.Write.IdempotencyKey == key })
}

// noteDamage refuses a write for good, even if its file can be read later. Should that not reach the disk, its stamp still keeps it below later writes.
func (o *Outbox) noteDamage(q *queued) (noted bool) {
	if noted = o.folder.WriteFile(fileName(q.ID, damaged), nil) == nil; noted {
		_ = o.folder.SyncDir()
	}
	return noted
}

// holdsUpForList reports whether q, which waits for its item's list, is ahead of a write that need not.
// One that is not undated waits because of a restart, as do the others of its run.
func (o *Outbox) holdsUpForList(q *queued) bool {
	last := o.lastOf(q.Write.Name)
	return last != nil && last.stamp.Sending != history.Undated && (q.stamp.Sending == history.Undated || last.stamp.Run != q.stamp.Run)
}

// settle records how a try ended, and reports whether the next write may follow.
func (o *Outbox) settle(t *try, result writing.Result, host Host) (done bool) {
	o.lock()
	defer o.unlock()
	q := t.queued
	if t.needsVersion && result.Outcome == writing.NotFound && (q.cancels || q.Write.After != "") {
		result.Outcome = writing.ConditionFailed // the item is in the outbox, and has no such version
	}
	if q.forgettable && result.Outcome == writing.Saved && host.Signed(q.Write.IdempotencyKey).Version == 0 {
		q.cancels = false // it has turned out to be an old one's repeat
	}
	if result.Cause == writing.NoList && o.holdsUpForList(q) {
		result = refusals[writing.OrderUnknown] // it might wait for a day, and a later write need not
	}
	o.tries++
	if q.Result, q.passed = result, 0; result.Apart {
		q.passed = o.tries
	}
	switch {
	case !slices.Contains(o.queue, q), q.Damaged:
		done = true
	case q.Done() && result.Outcome == writing.NotFound:
		done = o.dropDeleted() == nil && o.retire(q, emptied) == nil
	case q.Done():
		done = o.dropDeleted() == nil && o.remove(q) == nil
	case q.Refused():
		// Unless the refusal is on disk, a restart would try it again after later writes.
		if done = o.renameFile(q, refusalOf(result)) == nil; !done {
			q.Result = writing.Result{Outcome: writing.DiskFull}
		}
	case result.Apart:
		done = o.next().passed == 0
	}
	o.stuck = !done && o.next() == q
	o.wakeWriters()
	return done
}

func (o *Outbox) wakeWriters() {
	close(o.tried)
	o.tried = make(chan struct{})
}
