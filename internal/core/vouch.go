package core

import (
	"maps"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// holdersAwaitedFor is how long after a start a holder that is not heard of may still bring what the disk has forgotten. Then it counts as lost.
const holdersAwaitedFor = 30 * time.Minute

// memory is how far an owner can trust its disk to know the latest version of each of its items.
type memory struct {
	since   time.Duration          // when the disk was new, or the folder was last found to be a copy
	unheard map[item.DeviceID]bool // holders of its items whose news it has not had since the start
}

// recall runs at each start. A copy of a folder shows, but an image of a whole card does not: only its holders can tell that it is old.
func (n *Node) recall() {
	n.memory = memory{n.store.WholeSince(n.config.Stamp), map[item.DeviceID]bool{}}
	for b := range n.store.Bodies() {
		if b.Partner != 0 && n.store.Entry(b.Index).OwnerID == n.self {
			n.memory.unheard[b.Partner] = true
		}
	}
}

func (n *Node) hearOutHolders() {
	maps.DeleteFunc(n.memory.unheard, func(id item.DeviceID, _ bool) bool {
		return n.presence.CheckedAt(id) >= n.startedAt || n.now > n.startedAt+holdersAwaitedFor
	})
}

// vouchesFrom returns the time from which the device knows of all that it has saved.
func (n *Node) vouchesFrom() time.Duration {
	if !n.news.Level() || len(n.memory.unheard) > 0 {
		return n.now
	}
	return n.memory.since
}

// levelWithOwnerAt returns when an item's version was last known to be its owner's latest.
func (n *Node) levelWithOwnerAt(i store.Index) time.Duration {
	e := n.store.Entry(i)
	if e.OwnerID == n.self && n.news.Level() && e.SavedAt >= min(n.vouchesFrom(), n.startedAt) {
		return n.now
	}
	if _, lostAt := n.presence.Starts(e.OwnerID); e.SavedAt < lostAt {
		return wire.LongAgo // word of the loss may have come after checks with the disk that had forgotten
	}
	return n.presence.VouchedAt(e.OwnerID, e.SavedAt)
}
