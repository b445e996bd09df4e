package core

import (
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/wire"
)

const (
	// Among more than denseNeighbours, frames that usually wait longer than jamWait for their turn have so many
	// rivals that most collide. Among fewer, such waits come from a few unheard senders, and backing off only delays writes.
	jamWait = 60 * time.Millisecond
	// After each frame, a device then keeps quiet for about backoffFactor times the excess, up to maxBackoff.
	backoffFactor = 40
	maxBackoff    = 3 * time.Second
	// The usual wait follows the last waitMemory frames. One long stall counts as longestCounted.
	waitMemory     = 8
	longestCounted = 300 * time.Millisecond
)

// backoff keeps the number of devices that contend for the air small. The radio draws from only 32 slots however many there
// are, so in a jam most frames collide, and writes and repairs answer that with more. News keeps to its own share, and goes on.
type backoff struct {
	usualWait time.Duration
	jammed    bool
	until     time.Duration
}

// left takes how long the radio needed for each of its latest frames.
func (b *backoff) left(now, waited time.Duration, neighbours int, random *rand.Rand) {
	b.usualWait += (min(waited, longestCounted) - b.usualWait) / waitMemory
	if b.jammed = b.usualWait > jamWait && neighbours > denseNeighbours; b.jammed && now >= b.until {
		pause := min(backoffFactor*(b.usualWait-jamWait), maxBackoff)
		b.until = now + wire.Between(random, pause/2, pause)
	}
}

// freeAt returns when a device with so many frames in its radio may add to them.
func (b *backoff) freeAt(queued int) time.Duration {
	switch {
	case !b.jammed:
		return wire.LongAgo
	case queued > 0:
		return b.until + maxBackoff // the radio brings the next step sooner
	}
	return b.until
}

// unlessJammed runs a step that may send, or else returns when it can be run.
func (n *Node) unlessJammed(step func() time.Duration) time.Duration {
	if at := n.radio.backoff.freeAt(n.radio.queued); n.now < at {
		return at
	}
	return step()
}
