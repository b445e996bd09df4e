package fetch

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// sourceLife is how long a trail leads somewhere without being confirmed.
	sourceLife = 20 * time.Second
	// worstLink is the poorest link that a version is pulled over.
	worstLink = 0.25
	// A link costs 1 / quality², for its lost pieces and requests, down to costKnee, and rises more slowly below.
	costKnee = 0.6

	maxTrails = 4096
	trailLife = 30 * time.Second

	// hopCost is the cost of one perfect link. A lossy one costs more.
	hopCost = 8
	noRoute = 255
	// switchCost is what another way must save before a pull that is under way moves to it.
	switchCost = 3 * hopCost
	// usualDeltaBytes stands in until an answer gives the size.
	usualDeltaBytes = 1200
)

// target is an item's current version: whole, or as deltas from a base.
type target struct {
	index store.Index
	base  transfer.Base
}

// trail is what a device knows about where a target can be had, and who is looking for it.
type trail struct {
	target
	version item.Version
	usedAt  time.Duration

	via item.DeviceID // the next hop towards a holder, or 0
	way
	bytes     int
	viaAt     time.Duration // when via last confirmed it
	memberAt  time.Duration // when a member was last known to hold it
	heldUntil time.Duration // a watched pull is under way until then
	told      told
	silent    bool // via ignores pulls, so any other way is better

	soughtAt  time.Duration // by this device or a neighbour, for themselves
	fruitless int           // such seeks since a holder was last known
	passedAt  time.Duration // when a seek was last taken up for passing on
	asker     item.DeviceID // who last sought it and may not have had an answer
	askedAt   time.Duration
	hurried   bool // a read is waiting behind the seek

	seekDue, haveDue         time.Duration
	seekRepeats, haveRepeats repeats
	seek                     seek
	uncovered                link.Mask
	echoes                   int            // others who have passed the seek on
	grade                    transfer.Grade // as an offer
	offered                  bool           // in Fetcher.offers
	weak                     bool           // the seek has still to be tried over a poor link
	listed                   bool           // in Fetcher.speaking

	pulledAt    time.Duration // by a neighbour, from a holder that this device hears too
	pulledGrade transfer.Grade
}

// holds reports whether this device could send a target.
func (f *Fetcher) holds(t target) bool {
	if t.base == 0 {
		return f.upToDate(t.index) && !f.Store.Entry(t.index).Deleted
	}
	return f.Transfers.Offer(f.ref(t.index), t.base) > 0
}

func (f *Fetcher) linkCost(to item.DeviceID) int {
	quality := f.Links.Quality(to)
	if quality == 0 || quality < worstLink && len(f.Links.Neighbours()) > fewNeighbours {
		return noRoute
	}
	quality = max(quality, worstLink)
	return int(hopCost / (quality * max(quality, costKnee)))
}

// cost is what it takes to bring a byte along the trail, or at least noRoute.
func (f *Fetcher) cost(now time.Duration, tr *trail) int {
	if tr == nil || tr.via == 0 || now > tr.viaAt+sourceLife {
		return noRoute
	}
	return tr.beyond + f.linkCost(tr.via)
}

// burden ranks the ways to a target. It is their cost, halved if a member holds it: then the whole group hears the transfer.
func (f *Fetcher) burden(via item.DeviceID, beyond int) int {
	cost := beyond + f.linkCost(via)
	if beyond == 0 && cost < noRoute && f.Member(via) {
		return cost / 2
	}
	return cost
}

func (f *Fetcher) trailBurden(now time.Duration, tr *trail) int {
	if f.cost(now, tr) >= noRoute {
		return noRoute
	}
	return f.burden(tr.via, tr.beyond)
}

// learn notes that a neighbour can supply a target, and reports whether that is now the best way.
func (f *Fetcher) learn(now time.Duration, tr *trail, via item.DeviceID, w way) bool {
	if w.beyond == 0 && f.Member(via) {
		if !tr.near(now) {
			f.wake(now, tr.target)
		}
		tr.memberAt = now
	}
	cost, old := w.beyond+f.linkCost(via), f.cost(now, tr)
	if via != tr.via && (cost >= noRoute || !f.better(now, tr, via, w)) {
		return false
	}
	if old >= noRoute || cost >= noRoute || tr.silent && via != tr.via {
		f.wake(now, tr.target)
	}
	tr.via, tr.way, tr.viaAt, tr.silent = via, w, now, false
	if cost < noRoute {
		tr.fruitless, tr.seekDue, f.memory(tr.index).soughtAt = 0, wire.Never, 0
		f.offer(tr)
	}
	return cost < noRoute
}

// better reports whether a way through another neighbour should replace the trail's.
func (f *Fetcher) better(now time.Duration, tr *trail, via item.DeviceID, w way) bool {
	burden, old := f.burden(via, w.beyond), f.trailBurden(now, tr)
	switch {
	case now > w.seenAt+sourceLife, tr.told.echoedBy(now, w):
		return false
	case tr.silent, old >= noRoute:
		return true
	case w.beyond > 0 && now < tr.heldUntil:
		return burden+switchCost < old
	case tr.beyond > 0 && now > tr.seenAt+hearsayLife && w.seenAt > tr.seenAt+echoMargin:
		return true
	}
	return burden < old || burden == old && now >= tr.viaAt+time.Second
}

// Holds notes that a neighbour has shown that it holds an item's current version.
func (f *Fetcher) Holds(now time.Duration, i store.Index, who item.DeviceID) {
	f.learn(now, f.trail(now, target{index: i}), who, way{0, now})
}

// Sourced reports whether a holder of an item's current version is known.
func (f *Fetcher) Sourced(now time.Duration, i store.Index) bool {
	_, arriving := f.Transfers.Progress(f.ref(i))
	return arriving || f.cost(now, f.find(target{index: i})) < noRoute
}

func (tr *trail) near(now time.Duration) bool { return tr != nil && now < tr.memberAt+sourceLife }

// Sought reports whether the neighbours have lately been asked for an item.
func (f *Fetcher) Sought(now time.Duration, i store.Index) bool {
	tr := f.find(target{index: i})
	return tr != nil && now < tr.soughtAt+trailLife
}

// lookUp starts a trail at the least burdensome neighbour among those whose inventories list an item.
func (f *Fetcher) lookUp(now time.Duration, i store.Index, except item.DeviceID) {
	var best item.DeviceID
	least, equals, member := noRoute, 0, false
	for id := range f.Inventory.Holders(i) {
		member = member || f.Member(id)
		cost := f.burden(id, 0)
		if cost < least && id != except {
			best, least, equals = id, cost, 1
		} else if cost == least && id != except && best != 0 {
			if equals++; f.Rand.IntN(equals) == 0 {
				best = id
			}
		}
	}
	if best == 0 {
		return
	}
	tr := f.trail(now, target{index: i})
	if member {
		tr.memberAt = now
	}
	if least < f.trailBurden(now, tr) {
		f.learn(now, tr, best, way{0, now})
	}
}
