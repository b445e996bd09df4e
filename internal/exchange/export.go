package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/air"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	maxExports = 1024
	// exportAfter leaves time for the other groups that hold an item to fetch its new version, and to say so.
	exportAfter = 20 * time.Second
	// One that has been on the air is offered again after spreadFor, and then after twice as long, up to maxDoublings times.
	maxDoublings = 4
	// exportReads is what a second group is worth. It must not follow the price of the air, which a backlog of exports would drive up without end.
	exportReads = 5
)

// Export has an item's current version sent to another group at the next contact, unless one is seen to have it.
func (x *Exchange) Export(i store.Index) {
	e := x.table.entry(i)
	if e.exportsInVain = 0; !e.exported && len(x.exports) < maxExports {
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
		if e.airedAt > e.offeredAt && e.offeredAt > entry.SavedAt {
			e.offeredAt, e.exportsInVain = wire.LongAgo, min(e.exportsInVain+1, maxDoublings+1)
		}
		due := max(entry.SavedAt+exportAfter, e.airedAt+spreadFor<<max(e.exportsInVain, 1)/2)
		to := x.audience.byID[e.exportTo]
		if e.exportsInVain != 1 || to == nil || to.quality < usableLink || to.group == x.audience.group {
			to = nearest // otherwise the first addressee has most of the pieces, and asks for no more
		}
		if to != nil && to.quality >= usableLink && now > due && x.Inventory.Holds(e.index) {
			e.withdraw(now, e.exportTo)
			e.put(now, want{from: to.id, once: air.Scale(exportReads), flags: sourced, until: now + 2*time.Second})
			e.offeredAt, e.exportTo = now, to.id
			x.offer(e)
		}
		return false
	})
}

// Imported reports whether the version that has just arrived was sent by another group with this device in mind.
func (x *Exchange) Imported(i store.Index) bool {
	sender := x.Transfers.SentBy(x.ref(i))
	return sender != 0 && !x.audience.member(sender)
}
