package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/air"
	"example.com/cairn/internal/store"
)

const (
	maxExports = 1024
	// exportAfter leaves time for the other groups that hold an item to fetch its new version, and to say so.
	exportAfter = 20 * time.Second
	// exportReads is what a second group is worth. It must not follow the price of the air, which a backlog of exports would drive up without end.
	exportReads = 5
)

// Export has an item's current version sent to another group at the next contact, unless one is seen to have it.
func (x *Exchange) Export(i store.Index) {
	if e := x.table.entry(i); !e.exported && len(x.exports) < maxExports {
		e.exported, x.exports = true, append(x.exports, e)
	}
}

// offerExports acts as if the nearest other group had asked for the exports.
func (x *Exchange) offerExports(now time.Duration) {
	var nearest *listener
	for at := range x.audience.crews {
		if c := &x.audience.crews[at]; c.group != x.audience.group && (nearest == nil || c.listeners[0].quality > nearest.quality) {
			nearest = &c.listeners[0]
		}
	}
	x.exports = slices.DeleteFunc(x.exports, func(e *entry) bool {
		entry := x.Store.Entry(e.index)
		abroad := slices.ContainsFunc(x.audience.crews, func(c crew) bool { return c.group != x.audience.group && c.holds(e.index) })
		if e.exported = !abroad && !e.abroad && !entry.Deleted; !e.exported {
			return true
		}
		if nearest != nil && nearest.quality >= usableLink && now > max(entry.SavedAt, e.airedAt)+exportAfter && x.Inventory.Holds(e.index) {
			e.put(now, want{from: nearest.id, once: air.Scale(exportReads), flags: forGroup | sourced, until: now + 2*time.Second})
			x.offer(e)
		}
		return false
	})
}
