// Package breather breaks long work up, so that it holds no read for long.
//
// A node runs on one thread. Go would let a goroutine have that for 10 ms at a time, and looks for new requests no sooner unless it is idle.
package breather

import "time"

const (
	workFor = 2000 * time.Microsecond
	// restFor is enough for a read, which changes goroutines several times. Go's idle thread would sleep as long for any shorter time.
	restFor = 900 * time.Microsecond
)

// Breather times one piece of work.
type Breather struct{ since time.Time }

// New begins the work.
func New() *Breather { return &Breather{time.Now()} }

// Due reports whether the work has gone on for long enough.
func (b *Breather) Due() bool { return time.Since(b.since) > workFor }

// Rest lets everything else run.
func (b *Breather) Rest() {
	time.Sleep(restFor)
	b.since = time.Now()
}

// Breathe rests if that is due.
func (b *Breather) Breathe() {
	if b.Due() {
		b.Rest()
	}
}
