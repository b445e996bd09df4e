package cache

import (
	"math"
	"slices"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/storage/store"
)

// Duty is a reason to hold an item that no policy knows of.
type Duty byte

// The duties.
const (
	NoDuty    Duty = iota
	Small          // a new version that costs about as little as its notice
	Overheard      // it is being repaired, and its taker may fail
	Scarce         // its owner is gone or wiped, and few others hold it, so it may be the last
	Urgent
	duties
)

// dutyPart is the part of the budget that each duty from Overheard up can keep from eviction.
const dutyPart = 10

// dangerPart is the part of the budget that may be evicted before the next ranking.
const dangerPart = 8

// dutyReads is what each duty is worth on the air.
var dutyReads = [duties]float32{Small: 1, Scarce: 0.05, Urgent: 50}

// SetDuty gives an item a duty, or ends it.
func (c *Cache) SetDuty(i store.Index, d Duty) {
	if d > c.Duty(i) { // that it had no place without this duty says nothing of its place with it
		c.declined.Put(int(i), false)
		c.evicted[0].Put(int(i), false)
		c.evicted[1].Put(int(i), false)
	}
	if d == NoDuty {
		c.duties.Delete(int(i))
	} else {
		*c.duties.At(int(i)) = d
	}
}

// Duty returns what SetDuty gave.
func (c *Cache) Duty(i store.Index) Duty { return c.duties.Get(int(i)) }

// dutiful reports whether a duty would get an item into the cache.
func (c *Cache) dutiful(i store.Index) bool {
	d := c.Duty(i)
	if d == NoDuty || d != Urgent && (c.declined.Has(int(i)) || c.evictedLately(i)) {
		return false // it would come and go for ever
	}
	return c.need(i) <= c.free() || d >= Overheard && c.need(i) <= c.dutyRoom(d)
}

func (c *Cache) dutyRoom(d Duty) int64 { return c.view.BudgetBytes/dutyPart - c.dutyBytes[d] }

// protect lifts a copy above all ranks, if it has a duty that still has room.
func (c *Cache) protect(r *ranked) {
	if of := c.store.ItemOf(r.index); c.Duty(of) == Scarce && c.store.Entry(of).ChunkBytes() > 0 {
		c.protectWhole(r, of)
		return
	}
	d, bytes := c.Duty(r.index), int64(transfer.WholeBytes(c.store.Entry(r.index)))
	if d >= Overheard && bytes <= c.dutyRoom(d) {
		c.dutyBytes[d] += bytes
		r.rank = protectedRank(d)
	}
}

// protectWhole does so for any part of a large last copy, if all of it has room. A part alone would be of no use.
// They have a part of the budget to themselves, or one photo would take the place of many records.
func (c *Cache) protectWhole(r *ranked, of store.Index) {
	e := c.store.Entry(of)
	if bytes := int64(e.PackedFile() + e.ChunkBytes()); !c.guarded.Has(int(of)) && c.guardedBytes+bytes <= c.view.BudgetBytes/dutyPart {
		c.guardedBytes += bytes
		c.guarded.Put(int(of), true)
	}
	if c.guarded.Has(int(of)) {
		r.rank = protectedRank(Scarce)
	}
}

func (c *Cache) outlastsImport(r ranked) bool {
	return r.rank >= protectedRank(Scarce) && c.Importing()
}

// protectLate does so for a victim that the last ranking did not see in danger, and reports whether it could.
func (c *Cache) protectLate(r ranked) bool {
	if r.rank >= protectedRank(Overheard) {
		return false
	}
	if c.protect(&r); r.rank < protectedRank(Overheard) {
		return false
	}
	c.enlist(r)
	return true
}

func protectedRank(d Duty) float32 { return math.MaxFloat32 / float32(2*(duties-d)) }

// protectVictims protects the copies in order of rank.
func (c *Cache) protectVictims() {
	c.dutyBytes, c.guarded, c.guardedBytes = [duties]int64{}, nil, 0
	// Only those near the end are in danger. The others would use up the part to no purpose.
	for at, bytes := len(c.victims)-1, c.free(); at >= 0; at-- {
		r := &c.victims[at]
		if bytes < c.view.BudgetBytes/dangerPart || c.Duty(r.index) == Urgent {
			c.protect(r)
		}
		bytes += int64(transfer.WholeBytes(c.store.Entry(r.index)))
	}
	if c.dutyBytes != [duties]int64{} || c.guardedBytes > 0 {
		slices.SortFunc(c.victims, byFallingRank)
	}
}
