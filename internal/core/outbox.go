package core

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// AgeError is how far out an age may be.
const AgeError = 2 * time.Second

// Signed says what this disk last signed under an idempotency key.
func (n *Node) Signed(idempotencyKey string) writing.Signing {
	return n.keeper.Writer.Signed(idempotencyKey)
}

// Highest returns the highest version known of an own item, or 0.
func (n *Node) Highest(name string) item.Version {
	if i, known := n.store.Find(item.KeyOf(n.config.Identity.Device, name)); known {
		return n.store.Entry(i).Version
	}
	return 0
}

// Meet says what this disk knows of a write, and fixes its place in the order if that is new.
func (n *Node) Meet(clock Clock, r WriteRequest) writing.Standing {
	n.store.Tick(n.at(clock), n.wall)
	return n.keeper.Writer.Meet(n.now, n.afterPause(r))
}

type pause struct{ from, to time.Duration }

// notePause keeps more than the last, since an upload can outlast several. Beyond maxPauses the oldest two count as one.
func (n *Node) notePause(p pause) {
	const maxPauses = 64
	if n.pauses = append(n.pauses, p); len(n.pauses) > maxPauses {
		n.pauses[1].from = n.pauses[0].from
		n.pauses = n.pauses[1:]
	}
}

// afterPause counts a pause against a request that may have lain unread during it.
func (n *Node) afterPause(r WriteRequest) WriteRequest {
	arrived := cmp.Or(r.Arrived, n.now)
	if at := slices.IndexFunc(n.pauses, func(p pause) bool { return arrived < p.to+tickEvery }); at >= 0 {
		r.Paused = max(arrived-n.pauses[at].from, 0)
	}
	if r.Abandoned && r.Multiplexed { // a shorter pause goes unnoticed
		r.Paused = max(r.Paused, pausedAfter)
	}
	return r
}

// Undatable reports whether a request may have lain in its socket for so much of a pause that its age would be wrong.
func (n *Node) Undatable(clock Clock, r WriteRequest) bool {
	n.at(clock)
	return r.Multiplexed && n.afterPause(r).Paused > AgeError
}

// Evict frees about so much of a full disk, if it has that in copies. It reports whether it evicted any.
func (n *Node) Evict(bytes int) bool { return custodyHost{n}.Evict(bytes) }

// Guessed grows at each start, by how far the time switched off rests on the wall clock.
func (n *Node) Guessed() store.Guess { return n.store.Guessed() }
