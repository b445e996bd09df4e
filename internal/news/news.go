// Package news keeps every device's catalog level with its neighbours'. Fresh
// notices are flooded; beacons show who has missed some; and two catalogs that
// differ are compared range by range, newest first.
package news

import (
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// rememberedChanges bounds how far back a watcher or a lagging neighbour can be given exactly what it missed.
const rememberedChanges = 4096

// Config joins the news to the rest of a device.
type Config struct {
	Store    *store.Store
	Identity *identity.Identity
	Links    *link.Table
	Rand     *rand.Rand
	Out      *wire.Outbox
	// Learned is called after the catalog's version of an item has risen.
	Learned func(now time.Duration, i store.Index)
}

// change is one rise of the catalog.
type change struct {
	at     time.Duration
	before uint32 // the digest
	index  store.Index
}

// News is one device's part in spreading the catalog.
type News struct {
	Config
	self    item.DeviceID
	order   *order
	changes []change // a ring
	count   uint64   // of all changes since the start
	flood   flood
	compare comparison
	start   start
	scratch wire.Writer
}

// New starts with the catalog in the store.
func New(c Config, now time.Duration) *News {
	n := &News{Config: c, self: item.IDOf(c.Identity.Device), order: newOrder(c.Store)}
	n.flood = newFlood()
	n.compare = comparison{due: wire.Never, suspectDue: wire.Never, levelDue: wire.Never, behindSince: wire.Never}
	n.start = newStart(now, c.Rand)
	return n
}

// Announce learns a version that has been saved here, and tells the neighbours.
func (n *News) Announce(now time.Duration, l store.Listing) error {
	i, fresh, err := n.learn(now, l)
	if fresh {
		n.flood.add(i, now, link.Mask{}, true)
	}
	return err
}

// learn merges a full listing into the catalog.
func (n *News) learn(now time.Duration, l store.Listing) (i store.Index, fresh bool, err error) {
	i, known := n.Store.Find(item.KeyOf(l.Owner, l.Name))
	if known && l.Version <= n.order.version(i) {
		return i, false, nil
	}
	relabelled := !known || n.order.version(i) == 0 || n.Store.Type(i) != l.Type || n.Store.Entry(i).Place != l.Place
	if i, err = n.Store.Learn(l); err != nil {
		return i, false, err
	}
	if relabelled {
		n.flood.markUnfamiliar(i, now)
	}
	n.rose(now, i)
	return i, true, nil
}

func (n *News) rose(now time.Duration, i store.Index) {
	c := change{now, n.order.digest, i}
	if len(n.changes) < rememberedChanges {
		n.changes = append(n.changes, c)
	} else {
		n.changes[n.count%rememberedChanges] = c
	}
	n.count++
	n.order.raise(i, n.Store.Entry(i))
	n.Learned(now, i)
}

// Count is the number of changes learned since the start.
func (n *News) Count() uint64 { return n.count }

// Change returns the item of the change with this number, counted from 0, if it is still remembered.
func (n *News) Change(number uint64) (store.Index, bool) {
	if number >= n.count || n.count-number > rememberedChanges {
		return 0, false
	}
	return n.changes[number%rememberedChanges].index, true
}

// Hear takes one of the messages that this package sends, other than notices and levels.
func (n *News) Hear(now time.Duration, from item.DeviceID, kind wire.Kind, r *wire.Reader) {
	switch kind {
	case wire.Describe:
		n.hearDescribe(now, r)
	case wire.Summary:
		n.hearSummary(now, from, r)
	case wire.Filter:
		n.hearFilter(now, from, r)
	case wire.Zoom:
		n.hearZoom(now, from, r)
	case wire.Hello:
		n.hearHello(now, from, r)
	}
}

// Step sends what is due, in at most the given number of full frames, and returns when more will be.
// Idle says that the radio's queue is empty.
func (n *News) Step(now time.Duration, frames int, idle bool) time.Duration {
	n.stepStart(now)
	n.sendNotices(now, frames, idle)
	n.stepComparison(now)
	return min(n.start.helloDue, n.flood.due, n.compare.due, n.compare.suspectDue, n.compare.levelDue)
}

// turn draws a delay for what any neighbour could send instead. In a crowd the
// range stretches, so that the first to send is heard before the next begins.
func (n *News) turn(low, high time.Duration) time.Duration {
	return wire.Between(n.Rand, low, high*time.Duration(max(len(n.Links.Neighbours()), crowdSize))/crowdSize)
}

func (n *News) writer() *wire.Writer {
	n.scratch = n.scratch[:0]
	return &n.scratch
}
