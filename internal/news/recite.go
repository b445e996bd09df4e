package news

import (
	"time"

	"example.com/cairn/internal/store"
)

// reciteEvery fits two more tries between the alarm and the end of the promised minute.
const reciteEvery = 15 * time.Second

// recite has a device that cannot get level announce its own items and backups again. Doubt does not withdraw those, so a
// neighbour that knows a newer version must get the chance to say so. Some may also be news to neighbours that seem ahead.
func (n *News) recite(now time.Duration) {
	if n.behindFor < alarmAfter || now < n.reciteAt {
		return
	}
	n.reciteAt = now + reciteEvery
	for b := range n.Store.Bodies() {
		if b.Role == store.Pinned && b.Version == n.order.version(b.Index) {
			n.flood.announce(b.Index, now)
		}
	}
}
