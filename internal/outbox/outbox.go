// Package outbox keeps writes that cannot be saved yet on this device's disk,
// and saves them in order once a neighbour can take the second copy.
package outbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/disk"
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
	ErrKeyReused = errors.New("another queued write has this idempotency key")
	ErrNotQueued = errors.New("no such queued write")
)

// Entry describes a queued write.
type Entry struct {
	ID       uint64
	Write    custody.Request // without its body
	Bytes    int
	QueuedAt time.Time
	Result   custody.Result // of its last try, if there was one
	Damaged  bool
}

// Refused reports whether the write can never be saved. It then stays for a person to look at.
func (e Entry) Refused() bool {
	if e.Result.Outcome == custody.Unconfirmed {
		return e.Damaged || e.Result.Reason == custody.Superseded
	}
	return e.Damaged || refusals[e.Result.Outcome] != ""
}

type queued struct {
	Entry
	state string // in its file's name
	// firstSent is set if it may have been saved from another disk. It has a monotonic reading.
	firstSent time.Time
	inOrder   bool // whatever this disk has signed of its item was sent before it
}

func (q *queued) describe(write custody.Request, queuedAt time.Time) {
	q.Write, q.Bytes, q.QueuedAt = write, len(write.Body), queuedAt
	q.Write.Body = nil
}

// Folder is where the outbox lies within a data folder.
const Folder = "outbox"

// Outbox is safe for concurrent use.
type Outbox struct {
	folder disk.FS
	added  chan struct{}

	mu     sync.Mutex
	queue  []*queued
	lastID uint64
	stuck  bool          // the last try must be repeated
	tried  chan struct{} // closed after the next try
}

// Open reads the writes that are queued in folder.
func Open(folder disk.FS) (*Outbox, error) {
	o := &Outbox{folder: folder, added: make(chan struct{}, 1), tried: make(chan struct{})}
	if err := o.load(); err != nil {
		return nil, fmt.Errorf("reading the outbox: %w", err)
	}
	return o, nil
}

// Write queues a write durably, and watches it for up to its Wait while the
// queue moves. If it was saved or refused by then, it has left the outbox.
func (o *Outbox) Write(ctx context.Context, write custody.Request, wall time.Time) (_ Entry, left bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, write.Wait)
	defer cancel()
	o.mu.Lock()
	defer o.mu.Unlock()
	q, isRepeat, err := o.add(write, wall)
	if err != nil {
		return Entry{}, false, err
	}
	for q.Result.Outcome != custody.Saved && !q.Refused() && !o.stuck && ctx.Err() == nil {
		tried := o.tried
		o.mu.Unlock()
		select {
		case <-tried:
		case <-ctx.Done():
		}
		o.mu.Lock()
	}
	// A client that was once told "queued" may no longer have the body, so that one stays.
	refusedAtOnce := q.Refused() && !q.Damaged && !isRepeat && o.remove(q) == nil
	return q.Entry, q.Result.Outcome == custody.Saved || refusedAtOnce, nil
}

func (o *Outbox) add(write custody.Request, wall time.Time) (q *queued, isRepeat bool, err error) {
	total := len(write.Body)
	for _, q := range o.queue {
		if q.Write.IdempotencyKey == write.IdempotencyKey && !q.Damaged {
			first, _, err := o.readFile(q)
			if err == nil && !bytes.Equal(encode(first, wall), encode(write, wall)) {
				err = ErrKeyReused
			}
			return q, true, err
		}
		total += q.Bytes
	}
	if len(o.queue) >= MaxWrites || total > MaxBytes {
		return nil, false, ErrFull
	}
	// With the clock in it, an ID does not come round again after a restart.
	o.lastID = max(o.lastID+1, uint64(max(wall.UnixMilli(), 0)))
	queuedAt := wall.Add(-write.RepeatAfter)
	if err := o.createFile(o.lastID, encode(write, queuedAt)); err != nil {
		return nil, false, err
	}
	q = &queued{Entry: Entry{ID: o.lastID}, state: waiting}
	if q.describe(write, queuedAt); write.RepeatAfter > 0 {
		q.firstSent = time.Now().Add(-write.RepeatAfter)
		for _, earlier := range o.queue {
			if earlier.Write.Name == write.Name && !earlier.Refused() {
				q.inOrder = !earlier.QueuedAt.After(queuedAt)
			}
		}
	}
	o.queue = append(o.queue, q)
	select {
	case o.added <- struct{}{}:
	default:
	}
	return q, false, nil
}

func (o *Outbox) remove(q *queued) error {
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

// List returns the queued writes, oldest first.
func (o *Outbox) List() []Entry {
	o.mu.Lock()
	defer o.mu.Unlock()
	entries := make([]Entry, len(o.queue))
	for i, q := range o.queue {
		entries[i] = q.Entry
	}
	return entries
}

// Count is how many writes are in each state.
type Count struct{ Waiting, Refused int }

// Count counts the queued writes.
func (o *Outbox) Count() (count Count) {
	for _, entry := range o.List() {
		if entry.Refused() {
			count.Refused++
		} else {
			count.Waiting++
		}
	}
	return count
}

// Waiting reports whether a write of the named item is still to be saved.
func (o *Outbox) Waiting(name string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.find(func(q *queued) bool { return q.Write.Name == name && !q.Refused() }) != nil
}

// Read returns a queued write with its body.
func (o *Outbox) Read(id uint64) (write custody.Request, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	q := o.find(func(q *queued) bool { return q.ID == id })
	if q == nil {
		return write, ErrNotQueued
	}
	write, _, err = o.readFile(q)
	return write, err
}

// Remove ends a write's tries. One that is under way, or was unconfirmed, may still be saved.
func (o *Outbox) Remove(id uint64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	q := o.find(func(q *queued) bool { return q.ID == id })
	if q == nil {
		return ErrNotQueued
	}
	return o.remove(q)
}
