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
	// It is sent to one group triesPerGroup times at most, and maxExportTries times in all.
	triesPerGroup, maxExportTries = 3, 12
	// exportReads is what a second group is worth. It must not follow the price of the air, which a backlog of exports would drive up without end.
	exportReads = 5
)

// Export has an item's current version sent to another group at the next contact, unless one is seen to have it.
func (x *Exchange) Export(i store.Index) {
	e := x.table.entry(i)
	if e.exportsInVain = nil; !e.exported && len(x.exports) < maxExports {
		e.exported, x.exports = true, append(x.exports, e)
	}
}

// offerExports acts as if the nearest other group with room had asked for the exports.
func (x *Exchange) offerExports(now time.Duration) {
	x.exports = slices.DeleteFunc(x.exports, func(e *entry) bool {
		entry := x.Store.Entry(e.index)
		if e.airedAt > e.offeredAt && e.offeredAt > entry.SavedAt {
			e.offeredAt, e.exportsInVain = wire.LongAgo, append(e.exportsInVain, e.exportGroup)
		}
		abroad := slices.ContainsFunc(x.audience.crews, func(c crew) bool { return c.group != x.audience.group && c.holds(e.index) })
		if e.exported = !abroad && !e.abroad && !entry.Deleted && len(e.exportsInVain) < maxExportTries; !e.exported {
			return true
		}
		due := max(entry.SavedAt+exportAfter, e.airedAt+spreadFor<<max(min(len(e.exportsInVain), maxDoublings+1), 1)/2)
		if now <= due || !x.Inventory.Holds(e.index) {
			return false
		}
		if to := x.importer(e); to != nil {
			e.withdraw(now, e.exportTo)
			e.put(now, want{from: to.id, once: air.Scale(exportReads), flags: sourced, until: now + 2*time.Second})
			e.offeredAt, e.exportTo, e.exportGroup = now, to.id, to.group
			x.offer(e)
		}
		return false
	})
}

// importer returns the device to send an export to, or nil.
func (x *Exchange) importer(e *entry) (nearest *listener) {
	suits := func(l *listener) bool {
		tries := 0
		for _, group := range e.exportsInVain {
			if group == l.group {
				tries++
			}
		}
		return l.group != x.audience.group && l.quality >= usableLink && tries < triesPerGroup && l.inventory.HasRoom(x.wholeBytes(e.index))
	}
	if first := x.audience.byID[e.exportTo]; len(e.exportsInVain) == 1 && first != nil && suits(first) {
		return first // it has most of the pieces, and asks for no more
	}
	for at := range x.audience.listeners {
		if l := &x.audience.listeners[at]; (nearest == nil || l.quality > nearest.quality) && suits(l) {
			nearest = l
		}
	}
	return nearest
}

// Imported reports whether the version that has just arrived was sent by another group with this device in mind.
func (x *Exchange) Imported(i store.Index) bool {
	sender := x.Transfers.SentBy(x.ref(i))
	return sender != 0 && !x.audience.member(sender)
}
