// Package exchange decides what a device asks for and what it sends.
//
// A device works out what each item would be worth to it, to its group and to those beyond (own.go), and tells its
// neighbours the most promising of those wants (list.go, prompt.go). Whoever holds a wanted item works out what sending
// it would gain per byte, summed over all who would hear (plan.go). The best plan gets the device's turns on the air
// (send.go), with riders for the listeners who have that item already (riders.go). Members put together the pieces that
// each has overheard (pool.go). Writes and backups are asked of one device by name (pull.go, errand.go), and so is each
// hop on the way to another site's item (guided.go).
package exchange

import (
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/core/cache/inventory"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Worth is the future reads that an item's current version would save.
type Worth struct {
	Each  float32 // on one member's device, once the group has it
	Group float32 // in the whole group, which has no copy yet
	Own   float32 // for a reason of this device's own
}

// Host is what the exchange needs from the rest of the device.
type Host interface {
	// Worth values an item that this device lacks.
	Worth(i store.Index) Worth
	// Prefetch says that Worth will soon be asked.
	Prefetch(i store.Index)
	// WorthElsewhere guesses what an item is worth to a neighbour that has not asked for it, and how its cache would rank it.
	WorthElsewhere(i store.Index, member bool) (reads, rank float32)
	// Wishes has the items that are most worth fetching ahead of any read.
	Wishes() sparse.Set
	// Wished reports whether an item is among them.
	Wished(i store.Index) bool
	// GroupOf names a device's group.
	GroupOf(id item.DeviceID) uint32
	// Withholds reports whether a copy may be outdated, and so must not be sent.
	Withholds(i store.Index) bool
	// WithholdsBackup is Withholds towards a device that is to keep the version. For a chunk, of is the key of its whole.
	WithholdsBackup(ref transfer.Ref, of item.Key) bool
	// Urgent reports whether an item is a hazard that goes before all other copies.
	Urgent(i store.Index) bool
}

// Config joins the exchange to the rest of a device.
type Config struct {
	Self      item.DeviceID
	Store     *store.Store
	Links     *link.Table
	Air       *air.Scheduler
	Transfers *transfer.Transfers
	Inventory *inventory.Table
	Host      Host
	Rand      *rand.Rand
	Out       *wire.Outbox
	Plain     bool // a transfer counts only for the device that asked
	NoRadio   bool // the table only lists what is sought over links
	Count     func(name string, n int)
}

// Exchange is one device's asking and sending.
type Exchange struct {
	Config
	// Afar, if set, reports whether a link over IP should bring an item.
	Afar func(store.Index) bool
	// Stocked reports whether a base on the LAN is counted on for an item, in place of the radio. It may be nil.
	Stocked func(store.Index) bool
	// Requested reports whether a far end still asks for an item. Seek needs it.
	Requested func(store.Index) bool
	// Guide may be nil too.
	Guide Guide
	// HearsPart says that a virtual radio reaches more devices than its neighbours. One that is not heard may stand beside this one.
	HearsPart bool

	table        table
	audience     audience
	telling      telling
	waits        waits
	patientUntil time.Duration // while a read that may wait long is passing through
	crowd        crowd
	chunk        airedChunk
	airings      []airing // under way
	early        []airing // of versions that are not in the catalog yet
	sending      sending
	riding       riding
	errands      errands
	legs         map[store.Index]leg
	fresh        map[store.Index]time.Duration // until when each counts as just saved
	recall       recall
	pulls        []*pull
	pursuesOwn   bool          // some entry that is pursued may be of an own item
	insistedAt   time.Duration // when a note that was read again was last let starve
	placedPieces int           // heard, from the grade of an owner's lost item up
	pullBeat     wire.Beat
	gains        []gain
}

// New returns an exchange that wants nothing yet.
func New(c Config) *Exchange {
	return &Exchange{
		Config: c, telling: telling{due: wire.Never}, sending: sending{airedAt: wire.LongAgo},
		insistedAt: wire.LongAgo, legs: map[store.Index]leg{}, fresh: map[store.Index]time.Duration{},
	}
}

// Tick forgets what has lapsed, and tells the neighbours what has changed. It is called about once a second.
func (x *Exchange) Tick(now time.Duration) {
	x.survey(now)
	x.regain(now)
	if now >= x.table.sweepAt {
		x.sweep(now)
	}
	x.Transfers.Tick(now)
}

// Ask sends the requests that are due, and returns when more will be.
func (x *Exchange) Ask(now time.Duration) time.Duration {
	due := x.endAirings(now)
	for _, p := range x.pulls {
		due = min(due, max(p.due, x.Air.TalkAt()))
	}
	return min(due, x.stepPrompts(now))
}

func (x *Exchange) ref(i store.Index) transfer.Ref {
	e := x.Store.Entry(i)
	return transfer.Ref{Key: e.Key, Version: e.Version}
}

func (x *Exchange) wholeBytes(i store.Index) int { return transfer.WholeBytes(x.Store.Entry(i)) }

// upToDate reports whether nothing is left to fetch of an item.
func (x *Exchange) upToDate(i store.Index) bool {
	held, _ := x.Store.Held(i)
	e := x.Store.Entry(i)
	return held.Version >= e.Version || e.Deleted
}

// base returns the older version of an item that is here and can take deltas, or 0.
func (x *Exchange) base(i store.Index, version item.Version) transfer.Base {
	if held, ok := x.Store.Held(i); ok && held.Version < version && !x.Transfers.NeedsWhole(transfer.Ref{Key: x.Store.Entry(i).Key, Version: version}) {
		return transfer.BaseOf(held.Version)
	}
	return 0
}
