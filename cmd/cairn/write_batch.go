package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// batchWrites is how many small bodies are saved at once, which hides the radio's round trips.
// Large ones go in fewer, so that each is across the air within its wait.
const (
	batchWrites = 16
	// Those that fit one frame spend most of their time on round trips. So many leave a node some of its 64 open writes.
	batchNotes     = 48
	batchBodyBytes = 2 * item.MaxBodyBytes
)

// writeBatch runs several writes at once. It starts none after a failure, and lets those under way finish.
type writeBatch struct {
	failed context.Context
	writes *errgroup.Group
	room   *semaphore.Weighted

	mu       sync.Mutex
	failures []error
}

func newWriteBatch(ctx context.Context) *writeBatch {
	writes, failed := errgroup.WithContext(ctx)
	return &writeBatch{failed: failed, writes: writes, room: semaphore.NewWeighted(batchBodyBytes)}
}

// start waits for room. It fails if the batch has.
func (b *writeBatch) start(bytes int, write func() error) error {
	share := int64(min(max(bytes, batchBodyBytes/batchWrites), batchBodyBytes))
	if bytes <= wire.MaxMessageBytes {
		share = batchBodyBytes / batchNotes
	}
	if err := b.room.Acquire(b.failed, share); err != nil {
		return err
	}
	b.writes.Go(func() error {
		err := write()
		if err == nil {
			b.room.Release(share)
			return nil
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		if len(b.failures) == 0 || errors.Is(err, client.ErrUnconfirmed) {
			b.failures = append(b.failures, err)
		}
		return err
	})
	return nil
}

// wait returns the first failure, and every write that is unconfirmed: those give up last, and may yet appear.
func (b *writeBatch) wait() error {
	_ = b.writes.Wait() // which is among the failures
	return errors.Join(b.failures...)
}

func goOnFrom(failure error) error {
	if failure == nil {
		return nil
	}
	return fmt.Errorf("%w\nRepeat the command to go on from there", failure)
}
