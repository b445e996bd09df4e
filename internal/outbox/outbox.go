// Package outbox keeps writes that cannot be saved yet on this device's disk,
// and saves them once a neighbour can take the second copy: urgent ones first, and otherwise in order.
package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/writing"
)

// What the outbox can hold.
const (
	MaxWrites = 1000
	MaxBytes  = 32_000_000
)

const (
	tryFor     = 5 * time.Second
	retryAfter = time.Second
)

// Why a request was refused.
var (
	ErrFull      = fmt.Errorf("the outbox is full, at %d writes or %d MB", MaxWrites, MaxBytes/1_000_000)
	ErrUnsure    = errors.New("the disk failed, and may or may not have taken the write")
	ErrNotQueued = errors.New("no such queued write")
)

var errKeyReused = errors.New("another queued write has this idempotency key")

// Host is the device, as far as the outbox needs it outside a try.
type Host interface {
	Clock
	// Signed says what the disk last signed under an idempotency key. Only that can have left the device.
	Signed(idempotencyKey string) writing.Signing
	// Meet says what the disk knows of a write, and fixes its place in the order if that is new.
	Meet(writing.Request) writing.Standing
	// Evict frees about so much of a full disk, if it has that in copies. It reports whether it evicted any.
	Evict(bytes int) bool
}

// Entry describes a queued write.
type Entry struct {
	ID      uint64
	Write   writing.Request // without its body
	Bytes   int
	Result  writing.Result // of its last try, if there was one
	Damaged bool
	wasOff  bool // its device has been off since it came, for a time that only a wall clock can tell
	handover
}

// handover is what the outbox knows of a write beside the request.
type handover struct {
	handedOver moment
	lostTime   bool // see Waited
	stamp      history.Stamp
	identity   uint64 // of the request
	// cancels says that it is a deletion, which came after queued writes of its item. It may find nothing to delete.
	cancels bool
	// UndoesSent says that one of those may have left the device.
	UndoesSent bool
	// resent says that its client had sent it before, perhaps to a disk that is gone.
	resent bool
	// forgettable says that it may have done so, without saying.
	forgettable bool
	// about is the key of the waiting write that it is a follow-up to, if any.
	about string
}

// Done reports whether the write has had its effect.
func (e Entry) Done() bool {
	return e.Result.Outcome == writing.Saved || e.cancels && e.Result.Outcome == writing.NotFound
}

// Refused reports whether the write can never be saved. It then stays for a person to look at.
func (e Entry) Refused() bool {
	return e.Damaged || refusalOf(e.Result) != "" && !e.Done()
}

// MayBeRefused reports whether the write has a condition, or may be older than its item's version.
func (e Entry) MayBeRefused() bool {
	return e.Write.IsConditional() || e.resent || e.stamp.Sending == history.Dated || e.about != ""
}

// FollowsQueued reports whether it is a follow-up to a write that waited when it came, and not to any saved version of then.
func (e Entry) FollowsQueued() bool { return e.about != "" }

// MayBeSaved reports whether the write may have left the device, so that others may read it whatever becomes of it here.
func (e Entry) MayBeSaved(host Host) bool {
	if e.Refused() {
		return e.Damaged || e.Result.Outcome == writing.Unconfirmed
	}
	return e.resent || e.Result.Reason == writing.InProgress || host.Signed(e.Write.IdempotencyKey).Version != 0
}

type queued struct {
	Entry
	state  string // in its file's name
	came   moment // handedOver as it is in its file, on the clock of its own run
	passed int    // the count of tries when its last ended, if others need not wait for it
}

func (q *queued) describe(write writing.Request, h handover) {
	q.Write, q.Bytes, q.handover, q.came = write, len(write.Body), h, h.handedOver
	q.Write.Body = nil
}

// Folder is where the outbox lies within a data folder.
const Folder = "outbox"

// Outbox is safe for concurrent use.
type Outbox struct {
	folder disk.FS
	jumped chan struct{}            // a new write has changed which is the next to try
	count  atomic.Pointer[Count]    // as of the last unlock
	names  atomic.Pointer[[]string] // of the waiting writes, likewise
	listed atomic.Pointer[[]Entry]  // likewise

	lockedAt atomic.Pointer[time.Time] // nil while mu is free

	mu          sync.Mutex
	queue       []*queued
	gone        []*queued // writes that have left unsaved, oldest first
	tries       int
	runsChecked bool
	lastID      uint64
	trying      *try          // the latest
	stuck       bool          // the last try must be repeated
	tried       chan struct{} // closed after the next try
}

// Open reads the writes that are queued in folder.
func Open(folder disk.FS) (*Outbox, error) {
	o := &Outbox{folder: folder, jumped: make(chan struct{}, 1), tried: make(chan struct{})}
	if err := o.load(); err != nil {
		return nil, fmt.Errorf("reading the outbox: %w", err)
	}
	o.recount()
	return o, nil
}

// Write queues a write durably, and watches it for up to its Wait while the
// queue moves. If it was saved or refused by then, it has left the outbox.
func (o *Outbox) Write(ctx context.Context, write writing.Request, host Host) (_ Entry, left bool, err error) {
	return o.WriteAbout(ctx, write, "", host)
}

// WriteAbout is Write for a follow-up to one of the device's items. If a write of that item waits, the follow-up
// cannot name its version, so it goes after that write and falls with it.
func (o *Outbox) WriteAbout(ctx context.Context, write writing.Request, subject string, host Host) (_ Entry, left bool, err error) {
	type answer struct {
		Entry
		left bool
	}
	var stalled atomic.Bool
	abandoned := func() bool { return ctx.Err() != nil && !stalled.Load() }
	a, err := unlessStalled(o, func() (a answer, err error) {
		a.Entry, a.left, err = o.write(ctx, abandoned, write, subject, host)
		return a, err
	})
	if stalled.Store(errors.Is(err, ErrStalled)); stalled.Load() {
		host.Meet(write) // so that its repeat passes no later write
	}
	return a.Entry, a.left, err
}

func (o *Outbox) write(ctx context.Context, abandoned func() bool, write writing.Request, subject string, host Host) (_ Entry, left bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, write.Wait)
	defer cancel()
	o.lock()
	defer o.unlock()
	write.Abandoned = abandoned()
	standing := o.meet(write, host)
	if write.Abandoned {
		return Entry{Result: writing.Result{Outcome: writing.Unconfirmed}}, true, nil
	}
	if settled := o.recall(write, standing); settled != nil {
		return *settled, true, nil
	}
	q, isRepeat, err := o.add(write, subject, standing, host)
	if errors.Is(err, errKeyReused) {
		return Entry{Result: writing.Result{Outcome: writing.KeyReused}}, true, nil
	}
	if err != nil {
		return Entry{}, false, err
	}
	for slices.Contains(o.queue, q) && !q.Done() && !q.Refused() && !o.stuck && ctx.Err() == nil {
		tried := o.tried
		o.unlock()
		select {
		case <-tried:
		case <-ctx.Done():
		}
		o.lock()
	}
	if settled := o.recall(write, writing.Standing{}); settled != nil { // it has been dropped meanwhile
		return *settled, true, nil
	}
	// A client that was once told "queued" may no longer have the body, so that one stays.
	refusedAtOnce := q.Refused() && !q.Damaged && !isRepeat && o.remove(q) == nil
	return q.Entry, q.Done() || refusedAtOnce, nil
}

func (o *Outbox) add(write writing.Request, subject string, standing writing.Standing, host Host) (q *queued, isRepeat bool, err error) {
	now, total := now(host), len(write.Body)
	for _, q := range o.queue {
		if q.Write.IdempotencyKey == write.IdempotencyKey && !q.Damaged {
			if q.identity != identityOf(write) {
				err = errKeyReused
			}
			return q, true, err
		}
		total += q.Bytes
	}
	if len(o.queue) >= MaxWrites || total > MaxBytes {
		return nil, false, ErrFull
	}
	// With the clock in it, an ID does not come round again after a restart.
	o.lastID = max(o.lastID+1, uint64(max(now.wall.UnixMilli(), 0)))
	q = &queued{Entry: Entry{ID: o.lastID, wasOff: standing.Timing.Trust < history.Measured}, state: waiting}
	q.describe(write, handover{
		handedOver: now.earlier(*now.time - standing.Timing.At), lostTime: standing.Timing.Trust == history.SetBack,
		stamp: standing.Stamp, identity: identityOf(write), resent: write.RepeatAfter > 0 || standing.Signed, forgettable: standing.Forgettable,
	})
	if record := o.recordOf(subject); record != nil {
		q.about = record.Write.IdempotencyKey
	}
	// Under a key that has been used, a deletion is an old one's repeat or will be refused.
	if !standing.Signed {
		for _, earlier := range q.undoneAmong(o.queue) {
			o.endTry(earlier)
			q.cancels, q.UndoesSent = true, q.UndoesSent || earlier.MayBeSaved(host) || earlier.forgettable
		}
	}
	if err := o.fileWithRoom(q, write.Body, host); err != nil {
		return nil, false, err
	}
	was := o.next()
	o.queue = append(o.queue, q)
	_ = o.dropDeleted() // no try begins until that has worked
	if o.next() != was || o.isDoomed(q, host) {
		o.jump()
	}
	return q, false, nil
}

func (o *Outbox) remove(q *queued) error {
	o.endTry(q)
	if err := o.removeFile(q); err != nil {
		return err
	}
	o.queue = slices.DeleteFunc(o.queue, func(other *queued) bool { return other == q })
	return nil
}

func (o *Outbox) find(match func(*queued) bool) *queued {
	if i := slices.IndexFunc(o.queue, match); i >= 0 {
		return o.queue[i]
	}
	return nil
}

// Read returns a queued write with its body.
func (o *Outbox) Read(id uint64) (writing.Request, error) {
	return unlessStalled(o, func() (write writing.Request, err error) {
		o.lock()
		defer o.unlock()
		q := o.find(func(q *queued) bool { return q.ID == id })
		if q == nil {
			return write, ErrNotQueued
		}
		write, _, err = o.readFile(q)
		return write, err
	})
}
