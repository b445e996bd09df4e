package outbox

import (
	"fmt"
	"time"
)

// stalledAfter is how long one change may hold the outbox before requests stop waiting for it.
const stalledAfter = 10 * time.Second

// ErrStalled is an ErrUnsure, since the request may be carried out once the disk goes on.
var ErrStalled = fmt.Errorf("%w: it has stalled", ErrUnsure)

func (o *Outbox) lock() {
	o.mu.Lock()
	o.progress()
}

// progress says that the holder of the lock begins another change.
func (o *Outbox) progress() { o.lockedAt.Store(new(time.Now())) }

func (o *Outbox) unlock() {
	o.relist()
	o.lockedAt.Store(nil)
	o.mu.Unlock()
}

// patience returns how much longer the present change may take.
func (o *Outbox) patience() time.Duration {
	if at := o.lockedAt.Load(); at != nil {
		return stalledAfter - time.Since(*at)
	}
	return stalledAfter
}

// unlessStalled runs a request, and gives it up if the disk stalls under it or under another. It begins none during a stall.
func unlessStalled[T any](o *Outbox, request func() (T, error)) (none T, _ error) {
	if o.patience() <= 0 {
		return none, ErrStalled
	}
	var result T
	var err error
	ended := make(chan any, 1)
	go func() {
		defer func() { ended <- recover() }()
		result, err = request()
	}()
	for wait := o.patience(); wait > 0; wait = o.patience() {
		select {
		case cause := <-ended:
			if cause != nil {
				panic(cause) // for the caller's server to deal with
			}
			return result, err
		case <-time.After(wait):
		}
	}
	return none, ErrStalled
}
