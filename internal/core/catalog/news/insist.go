package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// The flood takes a notice over each hop once, and one that is lost waits seconds for beacons to show it.
// A hazard cannot, so every device that learns of one floods it a few more times, at growing intervals.

const insistences = 3

// insistence is a hazard whose notice is to be flooded again.
type insistence struct {
	index store.Index
	times int // so far
	due   time.Duration
}

// insist follows up a rise in the catalog. In a busy flood, digests soon show what was lost.
func (n *News) insist(now time.Duration, i store.Index) {
	if !item.IsUrgent(n.Store.Type(i)) || now > n.Store.Entry(i).SavedAt+freshFor || n.busy(now) {
		return
	}
	n.insisting = slices.DeleteFunc(n.insisting, func(h insistence) bool { return h.index == i })
	n.insisting = append(n.insisting, insistence{index: i, due: now + n.round()/4})
}

// stepInsisting queues the notices that are due, and returns when more will be. As in the flood,
// a device keeps silent once others have told all of its good neighbours.
func (n *News) stepInsisting(now time.Duration) time.Duration {
	due, left := wire.Never, n.insisting[:0]
	for _, h := range n.insisting {
		if now >= h.due {
			q := n.flood.add(h.index, now+n.turn(0, 0.25), false)
			q.uncovered, q.repeats, q.teller = n.Links.Good(), 0, 0
			h.times++
			h.due = now + n.round()/4<<h.times
		}
		if h.times < insistences {
			due, left = min(due, h.due), append(left, h)
		}
	}
	n.insisting = left
	return due
}
