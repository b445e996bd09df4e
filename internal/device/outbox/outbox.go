// Package outbox keeps the writes that cannot be saved yet on this device's disk, each with the ticket
// that is its place in the order. The core orders and saves them, and is handed them again at each start.
package outbox

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/disk"
)

// What the outbox can hold.
const (
	MaxWrites = 1000
	MaxBytes  = 32_000_000
)

// Folder is where the outbox lies within a data folder.
const Folder = "outbox"

// Why a request was refused.
var (
	ErrFull      = fmt.Errorf("the outbox is full, at %d writes or %d MB", MaxWrites, MaxBytes/1_000_000)
	ErrUnsure    = errors.New("the disk failed, and may or may not have taken the write")
	ErrNotQueued = errors.New("no such queued write")
)

// Host is the device. core.Node describes its methods.
type Host interface {
	Clock
	Note(writing.Request)
	Accept(writing.Request) (order.Ticket, writing.Result)
	// Queue leads to one result with that ID, which is for Settle.
	Queue(id uint64, write writing.Request)
	Waiting(idempotencyKey string) writing.Waiting
	Unqueue(idempotencyKey string, forGood bool) writing.Waiting
	// Claim keeps the chunks of a large write, of which the outbox has only the list.
	Claim(writing.Request) (release func())
	// Sync waits until the core's changes so far are durable, or its disk has failed or taken too long.
	Sync(within time.Duration)
	// Evict frees about so much of a full disk, if it has that in copies. It reports whether it evicted any.
	Evict(bytes int) bool
}

// Entry describes a queued write.
type Entry struct {
	ID      uint64
	Write   writing.Request // with its body only while it waits
	Bytes   int
	Result  writing.Result // its final one, if it has had that
	Damaged bool
	handover
}

// Done reports whether the write needs no person's look any more.
func (e Entry) Done() bool {
	return e.Result.Outcome == writing.Saved || e.Result.Outcome == writing.Emptied || e.Result.Outcome == writing.Dropped
}

// Refused reports whether the write can never be saved. It then stays for a person to look at.
func (e Entry) Refused() bool { return e.Damaged || e.Result.Outcome != 0 && !e.Done() }

func (e Entry) waits() bool { return !e.Damaged && e.Result.Outcome == 0 }

type queued struct {
	Entry
	state     string            // in its file's name, which lags behind Result while the disk fails
	digest    [sha256.Size]byte // of its body
	inherited bool              // an earlier release has queued it, and it has no ticket yet
	old       oldHead
	fileBytes int    // of its body, or its list
	release   func() // nil unless it is large
}

// isRepeatedBy reports whether a request under its key is for the same write.
func (q *queued) isRepeatedBy(write writing.Request) bool {
	return write.Name == q.Write.Name && write.Delete == q.Write.Delete && sha256.Sum256(write.Body) == q.digest
}

// Outbox is safe for concurrent use.
type Outbox struct {
	folder disk.FS
	host   Host                    // from Resume on
	listed atomic.Pointer[[]Entry] // as of the last unlock

	lockedAt atomic.Pointer[time.Time] // nil while mu is free

	mu      sync.Mutex
	queue   []*queued
	lastID  uint64
	settled chan struct{} // closed at the next result
}

// Open reads the writes that are queued in folder. Until Resume they can only be looked at.
func Open(folder disk.FS) (*Outbox, error) {
	o := &Outbox{folder: folder, settled: make(chan struct{})}
	if err := o.load(); err != nil {
		return nil, fmt.Errorf("reading the outbox: %w", err)
	}
	o.relist()
	return o, nil
}

// Resume hands the waiting writes to a device that has just started, before that takes any other.
func (o *Outbox) Resume(host Host) {
	o.lock()
	defer o.unlock()
	o.host = host
	o.dateEarlierRuns()
	o.inheritWithdrawals()
	for _, q := range o.queue {
		o.claim(q) // before any is saved, which may free the disk of what is unclaimed
	}
	for _, q := range o.queue {
		if q.Damaged {
			o.noteDamage(q)
		}
		if q.waits() && q.inherited {
			o.inherit(q)
		}
		if q.waits() {
			o.hand(q)
		}
	}
	o.tidy()
}

func (o *Outbox) claim(q *queued) {
	if q.Write.LargeBytes > 0 && !q.Damaged {
		q.release = o.host.Claim(q.Write)
	}
}

// hand has the core save a write whose file is durable.
func (o *Outbox) hand(q *queued) { o.host.Queue(resultIDs|q.ID, q.dated(o.host)) }

func (o *Outbox) find(match func(*queued) bool) *queued {
	if i := slices.IndexFunc(o.queue, match); i >= 0 {
		return o.queue[i]
	}
	return nil
}

func (o *Outbox) withID(id uint64) *queued {
	return o.find(func(q *queued) bool { return q.ID == id && !q.Done() })
}

// Read returns a queued write with its body.
func (o *Outbox) Read(id uint64) (writing.Request, error) {
	return unlessStalled(o, func() (write writing.Request, err error) {
		o.lock()
		defer o.unlock()
		switch q := o.withID(id); {
		case q == nil:
			return write, ErrNotQueued
		case q.waits():
			return q.Write, nil
		default:
			stored, err := o.readFile(q.ID, q.state)
			return stored.Write, err
		}
	})
}
