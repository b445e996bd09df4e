package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxEntries bounds those that are there only for the neighbours' sake.
	maxEntries = 6000
	maxWants   = 12
)

// entry is what the exchange knows of one item's current version.
type entry struct {
	index    store.Index
	grade    air.Grade // of this device's plan to send it, when that was last worked out
	offered  bool      // it is among the offers
	stale    bool      // its grade must be worked out again
	pursued  bool      // this device wants it whatever its wishes
	relayed  bool      // and only for a far end
	found    bool      // a holder was in reach when it was last asked for
	inVain   uint8     // times that it has been asked for since anything came of that
	prompted bool      // it is among the prompts
	onAir    uint8     // airings under way

	wants     []want // the neighbours'
	told      want   // this device's own latest
	toldAt    time.Duration
	pursuedAt time.Duration
	airedAt   time.Duration
	pool      *pool
	pooledAt  time.Duration // when a member last asked for its pieces
	inGroupAt time.Duration // when a member last said that the group has it
	spreadAt  time.Duration // when a member last sent it
	waiting   float32       // reads on this device,
	deadline  time.Duration // until then
	hunger    hunger
	plea      *plea
	guidance  *guidance
}

// table holds the entries of the items that anybody nearby wants.
type table struct {
	slots   sparse.Table[*entry] // by item
	entries []*entry
	foreign int // of those, about how many this device does not pursue
	scratch entry
	sweepAt time.Duration
}

func (t *table) find(i store.Index) *entry { return t.slots.Get(int(i)) }

// all yields the entries, which it has had fetched with their wants.
func (t *table) all(yield func(*entry) bool) {
	for at, e := range t.entries {
		if at+2*prefetch.Ahead < len(t.entries) {
			prefetch.Value(t.entries[at+2*prefetch.Ahead])
			prefetch.Slice(t.entries[at+prefetch.Ahead].wants)
		}
		if !yield(e) {
			return
		}
	}
}

// prefetch asks for what the tables have of an item that is about to be weighed.
func (x *Exchange) prefetch(i store.Index) {
	x.table.slots.Prefetch(int(i))
	x.Host.Prefetch(i)
	prefetch.Value(x.Store.Entry(i))
}

// blank returns an entry that is not in the table, and lasts until the next call.
func (t *table) blank(i store.Index) *entry {
	const never = wire.LongAgo
	t.scratch = entry{index: i, toldAt: never, airedAt: never, spreadAt: never, inGroupAt: never, pooledAt: never, deadline: never}
	return &t.scratch
}

// entry finds or makes an item's entry.
func (t *table) entry(i store.Index) *entry {
	slot := t.slots.At(int(i))
	if *slot == nil {
		*slot = new(*t.blank(i))
		t.entries = append(t.entries, *slot)
	}
	return *slot
}

// awaited reports whether a read waits for the item, here or nearby.
func (e *entry) awaited(now time.Duration) bool {
	return now < e.deadline || slices.ContainsFunc(e.wants, func(w want) bool { return w.waits(now) })
}

// put replaces a device's want. If there are too many, the one that is worth least goes.
func (e *entry) put(now time.Duration, w want) {
	at := slices.IndexFunc(e.wants, func(old want) bool { return old.from == w.from })
	if at < 0 && len(e.wants) < maxWants {
		e.wants = append(e.wants, w)
		return
	}
	if at < 0 {
		size := func(w *want) air.Grade {
			if !w.stands(now) {
				return 0
			}
			return max(w.size(), w.waiting)
		}
		at = 0
		for other := range e.wants {
			if size(&e.wants[other]) < size(&e.wants[at]) {
				at = other
			}
		}
	}
	e.wants[at] = w
}

// sweep drops the wants that have lapsed, and the entries that are left with nothing.
func (x *Exchange) sweep(now time.Duration) {
	t := &x.table
	t.sweepAt = now + wantLife/5
	x.reofferHazards(now)
	t.foreign = 0
	kept := t.entries[:0]
	for e := range t.all {
		e.wants = slices.DeleteFunc(e.wants, func(w want) bool { return now >= w.until })
		if e.relayed && !x.Requested(e.index) { // or a link's end would go on seeking all that it has ever been asked for
			e.pursued, e.relayed = false, false
		}
		if len(e.wants) > 0 || e.pursued || e.inVain > 0 && x.Host.Wished(e.index) || e.offered || e.onAir > 0 || e.prompted || now < e.deadline || now < max(e.toldAt+2*wantLife, e.hunger.until, e.airedAt+spreadFor, e.inGroupAt+spreadFor, e.pooledAt+10*wantLife) {
			if !e.pursued {
				t.foreign++
			}
			kept = append(kept, e)
		} else {
			t.slots.Delete(int(e.index))
		}
	}
	clear(t.entries[len(kept):])
	t.entries = kept
}
