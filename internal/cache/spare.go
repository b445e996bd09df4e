package cache

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/store"
)

const (
	// Spares take at most sparePart of the budget, and maxSpareBytes.
	sparePart, maxSpareBytes = 4, 3_000_000
	spareFor                 = 10 * time.Minute
	// spareRank is above any policy's, and leaves room for a margin.
	spareRank = math.MaxFloat32 / (2 * returnGain)
)

// spare is a third copy of a version, held for a while in case one of the other two is lost.
type spare struct {
	index store.Index
	until time.Duration
}

func (c *Cache) spareRoom() int64 { return min(c.view.BudgetBytes/sparePart, maxSpareBytes) }

// FitsAsSpare reports whether a body of this size can be a spare, and still leave room for reads beside the backups.
func (c *Cache) FitsAsSpare(bytes int) bool {
	return int64(bytes) <= c.spareRoom() && c.backupBytes+c.spareRoom()+c.roomy() <= c.view.BudgetBytes
}

// Spare has a held copy evicted last, until its time is up or later spares need its room.
func (c *Cache) Spare(i store.Index) {
	if !c.evictable(i) {
		return
	}
	c.spares = append(slices.DeleteFunc(c.spares, func(s spare) bool { return s.index == i }), spare{i, c.view.Now + spareFor})
	setFlag(&c.spared, i, true)
	c.victims = slices.Insert(slices.DeleteFunc(c.victims, func(r ranked) bool { return r.index == i }), 0, ranked{i, spareRank})
	c.trimSpares()
}

// trimSpares makes ordinary copies of the oldest. They take their places at the next ranking.
func (c *Cache) trimSpares() {
	room := c.spareRoom()
	for at, s := range slices.Backward(c.spares) {
		held, _ := c.store.Held(s.index)
		if c.evictable(s.index) {
			room -= int64(held.Bytes)
		}
		if room < 0 || c.view.Now > s.until || !c.evictable(s.index) {
			setFlag(&c.spared, s.index, false)
			c.spares = slices.Delete(c.spares, at, at+1)
		}
	}
}

// rank is a held copy's place in the order of eviction.
func (c *Cache) rank(i store.Index) float32 {
	if flag(c.spared, i) {
		return spareRank
	}
	return c.policy.Hold(i)
}
