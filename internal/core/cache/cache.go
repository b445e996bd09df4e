// Package cache keeps a device's copies within its budget, in the order that
// its policy gives, and lists what is most worth fetching next.
package cache

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// clearGain is how much higher a copy must rank than those that it replaces.
	clearGain = 1.2
	// returnGain is the same for a copy that was evicted lately, or ranks that waver would move it back and forth.
	returnGain = 3
	rankEvery  = 6 * time.Second
	// rankedPerSecond stretches the time between rankings for a very large catalog.
	rankedPerSecond = 8000
	// roomyBytes is the free space in which any item is likely to fit. A small cache needs only roomyPart of what its backups and kept items leave.
	roomyBytes, roomyPart = 200_000, 16
	declinedFor           = 2 * time.Minute
	evictedFor            = 4 * time.Minute
)

type ranked struct {
	index store.Index
	rank  float32
}

// Cache is one device's choice of copies.
type Cache struct {
	view   *policy.View
	store  *store.Store
	policy policy.Policy
	sharer policy.Sharer // nil for most policies
	// Evicting is called before a copy is removed to make room.
	Evicting func(store.Body)

	// Prospect discounts an item that has been sought in vain, so that it does not crowd the wishes.
	Prospect func(store.Index) float32
	// Unhurried reports whether a kept item is for later, and nobody is waiting for it.
	Unhurried func(store.Index) bool
	// Spared reports whether a copy must not be evicted for anything just now.
	Spared func(store.Index) bool
	// InUse reports whether a list stands for chunks that are being read or fetched. They would be of no use without it.
	InUse func(store.Index) bool
	// Importing reports whether the room is for a file, whose items are safe elsewhere. No last or urgent copy goes for those.
	Importing func() bool
	// AtCamp reports whether a base on the LAN stocks the device, which then has wishes with no neighbour.
	AtCamp func() bool

	// Loan is how far beyond the budget kept items may go, once no other copy is left to evict.
	Loan int64

	kept          sparse.Set
	duties        sparse.Table[Duty]
	dutyBytes     [duties]int64
	guarded       sparse.Set // large last copies that are protected, with all their chunks
	guardedBytes  int64
	victims       []ranked // copies, the lowest rank last
	wishes        []store.Index
	wished        sparse.Set
	declined      sparse.Set
	evicted       [2]sparse.Set // since evictedSince, and in the period before
	declinedSince time.Duration
	evictedSince  time.Duration
	scratch       []ranked
	gains         [64]float32 // scratch too
	rankedAt      time.Duration
	fixedBytes    int64 // of backups and kept copies, at the last ranking
	edgeRank      float32
	edgeFree      int64   // the free bytes for which edgeRank was found
	cutoff        float32 // gain per byte below which an item was no wish at the last ranking
}

// New returns a cache for the store and budget in view.
func New(view *policy.View, p policy.Policy) *Cache {
	sharer, _ := p.(policy.Sharer)
	never := func(store.Index) bool { return false }
	return &Cache{
		view: view, store: view.Catalog, policy: p, sharer: sharer, rankedAt: wire.LongAgo,
		Unhurried: never, Spared: never, InUse: never, Importing: func() bool { return false }, AtCamp: func() bool { return false },
	}
}

// SetKept says whether the user has asked for an item to be held.
func (c *Cache) SetKept(i store.Index, kept bool) {
	c.kept.Put(int(i), kept)
	c.rankedAt = wire.LongAgo
}

// Kept reports whether the user has asked for an item to be held.
func (c *Cache) Kept(i store.Index) bool { return c.kept.Has(int(i)) }

func (c *Cache) own(i store.Index) bool { return c.store.Entry(i).OwnerID == c.view.Self }

func (c *Cache) free() int64 { return c.view.BudgetBytes - c.store.UsedBytes() }

// need returns by how many bytes the store would grow with an item's current version.
func (c *Cache) need(i store.Index) int64 {
	held, _ := c.store.Held(i)
	return int64(transfer.WholeBytes(c.store.Entry(i)) - held.Bytes)
}

// FixedBytes adds up the backups and kept copies, which make room for no other copy.
func (c *Cache) FixedBytes() int64 {
	bytes := c.store.BoundBytes()
	for i := range c.kept.All {
		if b, held := c.store.Held(store.Index(i)); held && b.Role == store.Copy && !c.own(b.Index) {
			bytes += int64(b.Bytes)
		}
	}
	return bytes
}

// fits reports whether the backups and kept copies leave room for an item. One that does not would be fetched and dropped for ever.
func (c *Cache) fits(i store.Index) bool {
	return c.need(i) <= min(c.view.BudgetBytes+c.loanFor(i)-c.fixedBytes, c.store.RoomSoon())
}

func (c *Cache) loanFor(i store.Index) int64 {
	if c.Kept(i) {
		return c.Loan
	}
	return 0
}

// RoomFor evicts copies so that an item may grow by so many bytes, and reports whether it may.
func (c *Cache) RoomFor(i store.Index, bytes int64) bool {
	return c.MakeRoom(bytes, i) || bytes <= c.free()+c.loanFor(i)
}

// Expects reports whether an item is stored whatever its rank.
func (c *Cache) Expects(i store.Index) bool {
	_, held := c.store.Held(i)
	return held || c.own(i) || c.Kept(i) || c.dutiful(i)
}

// Welcomes reports whether an item's current version would be stored if it came by.
func (c *Cache) Welcomes(i store.Index) bool {
	return c.Expects(i) || c.outranks(i, clearGain)
}

// outranks reports whether an item fits, and ranks so many times as high as any copy that it would evict.
func (c *Cache) outranks(i store.Index, margin float32) bool {
	edge := c.edge()
	if need := c.need(i); need <= c.free() {
		margin = 1
	} else if need > c.roomy() {
		edge = c.bestDisplaced(need)
	}
	if c.evictedLately(i) {
		margin = returnGain
	}
	return c.fits(i) && c.hold(i) > margin*edge
}

// hold is the policy's rank. A chunk has what its item would, if that were one body.
func (c *Cache) hold(i store.Index) float32 {
	of := c.store.ItemOf(i)
	if of == i {
		return c.policy.Hold(i)
	}
	return c.policy.Hold(of) * c.view.Bytes(of) / float32(max(c.store.Entry(of).Size, item.MaxBodyBytes))
}

func (c *Cache) evictedLately(i store.Index) bool {
	return c.evicted[0].Has(int(i)) || c.evicted[1].Has(int(i))
}

// Floor returns the rank that a new copy of the usual size must exceed.
func (c *Cache) Floor() float32 { return clearGain * c.edge() }

func (c *Cache) roomy() int64 { return min(roomyBytes, (c.view.BudgetBytes-c.fixedBytes)/roomyPart) }

// edge returns the rank of the best copy that would go to make the cache roomy, or 0 if it is.
// The very lowest copy would say little: it is often a small one that filled a gap.
func (c *Cache) edge() float32 {
	if c.edgeFree != c.free() {
		c.edgeFree, c.edgeRank = c.free(), c.bestDisplaced(c.roomy())
	}
	return c.edgeRank
}

// bestDisplaced returns the highest rank among the copies that would be evicted for so many bytes.
func (c *Cache) bestDisplaced(bytes int64) (rank float32) {
	for at := len(c.victims) - 1; at >= 0 && bytes > c.free(); at-- {
		if v := c.victims[at]; c.evictable(v.index) {
			held, _ := c.store.Held(v.index)
			bytes, rank = bytes-int64(held.Bytes), v.rank
		}
	}
	return rank
}

func (c *Cache) evictable(i store.Index) bool {
	held, ok := c.store.Held(i)
	return ok && held.Role == store.Copy && !c.own(i) && !c.Kept(i) && !c.Spared(i) && !c.InUse(i)
}

// MakeRoom evicts the lowest copies until so many more bytes fit, sparing one item. It reports whether they do.
func (c *Cache) MakeRoom(bytes int64, spare store.Index) bool {
	for reranked := false; bytes > c.free(); {
		if len(c.victims) == 0 {
			if reranked {
				c.GiveWay(c.view.BudgetBytes + c.Loan) // backups have grown, or the budget is smaller than at the last start
				return false
			}
			c.rankCopies()
			reranked = true
			continue
		}
		v := c.victims[len(c.victims)-1]
		if c.victims = c.victims[:len(c.victims)-1]; v.index != spare && c.evictable(v.index) && !c.protectLate(v) && !c.outlastsImport(v) {
			c.evict(v.index)
		}
	}
	return true
}

// GiveWay evicts kept copies, the lowest first, until the store uses at most so many bytes. It is for when no other copy is left.
func (c *Cache) GiveWay(limit int64) {
	if c.store.UsedBytes() <= limit {
		return
	}
	c.rankCopies()
	for _, v := range slices.Backward(c.victims) {
		if c.store.UsedBytes() > limit && c.Kept(v.index) && !c.own(v.index) && !c.Spared(v.index) {
			c.evict(v.index)
		}
	}
}

func (c *Cache) evict(i store.Index) {
	held, _ := c.store.Held(i)
	c.Evicting(held)
	c.evicted[0].Put(int(i), true)
	_ = c.store.Remove(i, held.Version) // it is gone even so, and the store reports a failing disk
}

// Stored puts a new copy in its place among the candidates for eviction.
func (c *Cache) Stored(i store.Index) {
	if stocker, ok := c.policy.(policy.Stocker); ok {
		stocker.Stored(i)
	}
	r := ranked{i, c.hold(i)}
	c.protect(&r)
	c.enlist(r)
}

func (c *Cache) enlist(r ranked) {
	at, _ := slices.BinarySearchFunc(c.victims, r, byFallingRank)
	c.victims = slices.Insert(c.victims, at, r)
}

func byFallingRank(a, b ranked) int {
	if a.rank == b.rank {
		return cmp.Compare(a.index, b.index)
	}
	if a.rank > b.rank {
		return -1
	}
	return 1
}

// Tick ranks the catalog again, if that is due. It is called about once a second.
func (c *Cache) Tick(now time.Duration) {
	if now < c.rankedAt+max(rankEvery, time.Duration(c.store.Len()/rankedPerSecond)*time.Second) && !(c.AtCamp() && c.wishesRunOut()) {
		return
	}
	if now > c.declinedSince+declinedFor {
		c.declined, c.declinedSince = nil, now
	}
	if now > c.evictedSince+evictedFor {
		c.evicted, c.evictedSince = [2]sparse.Set{nil, c.evicted[0]}, now
	}
	c.rankedAt, c.fixedBytes = now, c.FixedBytes()
	if planner, ok := c.policy.(policy.Planner); ok {
		planner.Plan()
	}
	// A cache with room for any item needs no order yet, but each version that it has stored has added a victim.
	if c.free() < max(c.view.BudgetBytes/8, int64(transfer.MaxWholeBytes)) || len(c.victims) > c.store.Len() {
		c.rankCopies()
	}
	c.view.Displaced = c.edge()
	if len(c.view.Links.Neighbours()) > 0 || c.AtCamp() {
		c.rankWishes()
	}
}

func (c *Cache) rankCopies() {
	c.victims, c.edgeFree = c.victims[:0], math.MaxInt64
	for b := range c.store.BodiesAndChunks() {
		if b.Role == store.Copy {
			c.victims = append(c.victims, ranked{b.Index, c.hold(b.Index)})
		}
	}
	slices.SortFunc(c.victims, byFallingRank)
	c.protectVictims()
}
