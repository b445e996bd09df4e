package store

import (
	"iter"
	"math/bits"

	"example.com/cairn/internal/model/item"
)

// cell is 0, or an Index+1 under a few bits of its key. They spare a lookup
// the cache misses of visiting other items' entries.
type cell uint32

const (
	indexBits = 22
	indexMask = 1<<indexBits - 1
	_         = uint(indexMask - MaxEntries) // fails to compile if an index does not fit
)

// tagOf takes bits from the end of the key's top 24, which even the shortest prefix has.
func tagOf(key item.Key) cell { return cell(key>>(64-24)) << indexBits }

func (c cell) index() Index { return Index(c&indexMask) - 1 }

func (c cell) mayBe(key item.Key) bool { return c&^indexMask == tagOf(key) }

// table finds the items from first on, by open addressing on the key's top bits. It is at most three quarters full.
type table struct {
	cells []cell
	first Index
}

func newTable(first Index) table { return table{make([]cell, 64), first} }

// Find returns the item with this key.
func (c *catalog) Find(key item.Key) (Index, bool) {
	for _, t := range c.tables {
		for at := t.home(key); t.cells[at] != 0; at = t.next(at) {
			if i := t.cells[at].index(); t.cells[at].mayBe(key) && c.key(i) == key {
				return i, true
			}
		}
	}
	return 0, false
}

// FindPrefix returns the item for which key>>(64-bits) is top, where bits is 24
// to 32. It reports false if there is none, or more than one.
func (c *catalog) FindPrefix(top uint32, bits int) (found Index, ok bool) {
	shift := 64 - bits
	key := item.Key(top) << shift
	for _, t := range c.tables {
		for at := t.home(key); t.cells[at] != 0; at = t.next(at) {
			if i := t.cells[at].index(); t.cells[at].mayBe(key) && uint32(c.key(i)>>shift) == top {
				if ok {
					return 0, false
				}
				found, ok = i, true
			}
		}
	}
	return found, ok
}

func (t table) home(key item.Key) int {
	return int(key >> bits.LeadingZeros64(uint64(len(t.cells)-1)))
}

func (t table) next(at int) int { return (at + 1) & (len(t.cells) - 1) }

// insert takes the latest item.
func (c *catalog) insert(latest Index) {
	t, from := &c.tables[len(c.tables)-1], latest
	if 4*int(latest-t.first) >= 3*len(t.cells) {
		t.cells, from = make([]cell, 2*len(t.cells)), t.first
	}
	for i := from; i <= latest; i++ {
		key := c.Entry(i).Key
		at := t.home(key)
		for t.cells[at] != 0 {
			at = t.next(at)
		}
		t.cells[at] = tagOf(key) | cell(i+1)
	}
}

// Around yields every item whose key is from low to high, and a few others. It visits no entry, and the order is roughly that of the keys.
func (c *catalog) Around(low, high item.Key) iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for _, t := range c.tables {
			at, homes := t.home(low), t.home(high)-t.home(low)+1
			for seen := 0; seen < len(t.cells) && (seen < homes || t.cells[at] != 0); at, seen = t.next(at), seen+1 {
				if t.cells[at] != 0 && !yield(t.cells[at].index()) {
					return
				}
			}
		}
	}
}
