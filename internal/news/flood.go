package news

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/link"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const maxFloodDelay = 1500 * time.Millisecond

const (
	// A notice waits so that neighbours can repeat it instead, and others can share its frame.
	minFloodDelay = 60 * time.Millisecond
	// unfamiliarFor is how long after learning a name a device assumes that others may not know it.
	unfamiliarFor = 15 * time.Minute

	// Among many neighbours some always seem uncovered, so there a notice that has
	// been heard enoughRepeats times counts as spread. Comparisons mend the rest.
	manyNeighbours, enoughRepeats = 12, 2
	// crowdSize is the number of neighbours beyond which turns stretch.
	crowdSize = 64
	// earlyBytes is how far notices that are not yet due may fill a frame that is leaving anyway.
	earlyBytes = 300

	// Those who have a backlog of more than backlogNotices to repeat take turns: each is quiet for a while after hearing another.
	backlogNotices     = 64
	minQuiet, maxQuiet = 40 * time.Millisecond, 200 * time.Millisecond
	// In a crowd, a backlog is repeated only for backlogAudience neighbours or more.
	backlogAudience = 3

	// Notices beyond these limits are left to the comparison of catalogs.
	maxQueuedNotices = 16384
	maxUnfamiliar    = 4096
)

// queued is a notice that waits to be sent.
type queued struct {
	uncovered link.Mask // good neighbours that no sender of it has reached
	asked     bool      // send it whoever is covered, unless somebody else does
	describe  bool
	repeats   uint8 // heard from others
	due       time.Duration
}

// flood queues notices. A device repeats one only for a good neighbour that no earlier sender reached.
type flood struct {
	queue      []store.Index
	waiting    map[store.Index]*queued
	due        time.Duration
	unfamiliar map[store.Index]time.Duration // until when
	quietUntil time.Duration                 // for repeats
	batch      wire.Batch
}

func newFlood() flood {
	return flood{
		waiting: map[store.Index]*queued{}, unfamiliar: map[store.Index]time.Duration{},
		due: wire.Never, batch: wire.NewBatch(wire.Notices),
	}
}

func (f *flood) add(i store.Index, due time.Duration, uncovered link.Mask, asked bool) *queued {
	q := f.waiting[i]
	if q == nil {
		if q = (&queued{due: due}); len(f.queue) >= maxQueuedNotices {
			return q
		}
		f.waiting[i], f.queue = q, append(f.queue, i)
	}
	q.uncovered[0] |= uncovered[0]
	q.uncovered[1] |= uncovered[1]
	q.asked = q.asked || asked
	q.due, f.due = min(q.due, due), min(f.due, due)
	return q
}

// heard notes that another device has sent the same notice. It is not repeated for fewer neighbours than fewest.
func (f *flood) heard(i store.Index, covered link.Mask, crowded bool, fewest int) {
	if q := f.waiting[i]; q != nil {
		q.uncovered = q.uncovered.Without(covered)
		if q.repeats++; crowded && q.repeats >= enoughRepeats || q.uncovered.Count() < fewest {
			q.uncovered = link.Mask{}
		}
		q.asked = q.asked && q.describe
	}
}

// answering reports whether notices that somebody has asked for are due and have yet to leave.
func (f *flood) answering(now time.Duration) bool {
	for _, i := range slices.Backward(f.queue) {
		if q := f.waiting[i]; q.asked && q.due <= now {
			return true
		}
	}
	return false
}

func (f *flood) markUnfamiliar(i store.Index, now time.Duration) {
	if len(f.unfamiliar) < maxUnfamiliar {
		f.unfamiliar[i] = now + unfamiliarFor
	}
}

// Tick forgets what is no longer needed. It is called now and then.
func (n *News) Tick(now time.Duration) {
	maps.DeleteFunc(n.flood.unfamiliar, func(_ store.Index, until time.Duration) bool { return until < now })
}

// floodDelay lets the device that would reach the most go first.
func (n *News) floodDelay(uncovered link.Mask) time.Duration {
	longest := maxFloodDelay / time.Duration(1+min(uncovered.Count(), 16)/4)
	if len(n.Links.Neighbours()) < 8 {
		longest /= 4 // there is hardly anybody to wait for
	}
	return n.turn(minFloodDelay, longest)
}

func (q *queued) needed(good link.Mask) bool { return q.asked || !q.uncovered.And(good).Empty() }

// nextNeeded returns when the first notice is due that is still needed. Otherwise each
// would leave with the earliest of all, before any neighbour could make it needless.
func (f *flood) nextNeeded(now time.Duration, good link.Mask) time.Duration {
	due := wire.Never
	f.queue = slices.DeleteFunc(f.queue, func(i store.Index) bool {
		if due <= now {
			return false
		}
		q := f.waiting[i]
		if !q.needed(good) {
			delete(f.waiting, i)
			return true
		}
		due = min(due, q.due)
		return false
	})
	return due
}

// sendNotices sends the queue when it is due, or when a frame is leaving anyway.
func (n *News) sendNotices(now time.Duration, frames int, idle bool) {
	f := &n.flood
	good := n.Links.Good()
	if now >= f.due {
		f.due = f.nextNeeded(now, good)
	}
	if len(f.queue) == 0 || frames <= 0 || now < f.due && !n.Out.Open() {
		return
	}
	room, spare := frames*wire.MaxMessageBytes-64, earlyBytes
	// A frame in the radio cannot be taken back, so repeats go one frame at a time, and in a backlog only into an empty radio.
	repeatRoom := wire.MaxMessageBytes - 64
	if now < f.quietUntil || !idle && len(f.queue) > backlogNotices {
		repeatRoom = 0
	}
	f.queue = slices.DeleteFunc(f.queue, func(i store.Index) bool {
		if room <= 0 {
			return false
		}
		q := f.waiting[i]
		if q.needed(good) {
			if q.due > now && spare <= 0 || !q.asked && repeatRoom <= 0 {
				return false
			}
			_, unfamiliar := f.unfamiliar[i]
			before := len(f.batch.Writer)
			n.writeNotice(&f.batch.Writer, now, i, q.describe || unfamiliar)
			written := len(f.batch.Writer) - before
			room, repeatRoom, spare = room-written, repeatRoom-written, spare-written
			f.batch.End(n.Out)
		}
		delete(f.waiting, i)
		return true
	})
	f.batch.Flush(n.Out)
	if len(f.queue) == 0 {
		f.due = wire.Never
	}
}
