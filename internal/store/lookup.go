package store

import (
	"math/bits"

	"example.com/cairn/internal/item"
)

// cell is 0, or an Index+1 under a few bits of its key. They spare a lookup
// the cache misses of visiting other items' entries.
type cell uint32

const (
	indexBits = 19
	indexMask = 1<<indexBits - 1
	_         = uint(indexMask - MaxItems) // fails to compile if an index does not fit
)

// tagOf takes bits from the end of the key's top 24, which even the shortest prefix has.
func tagOf(key item.Key) cell { return cell(key>>(64-24)) << indexBits }

func (c cell) index() Index { return Index(c&indexMask) - 1 }

func (c cell) mayBe(key item.Key) bool { return c&^indexMask == tagOf(key) }

// Find returns the item with this key.
func (c *catalog) Find(key item.Key) (Index, bool) {
	for at := c.home(key); c.table[at] != 0; at = c.next(at) {
		if i := c.table[at].index(); c.table[at].mayBe(key) && c.Entry(i).Key == key {
			return i, true
		}
	}
	return 0, false
}

// FindPrefix returns the item for which key>>(64-bits) is top, where bits is 24
// to 32. It reports false if there is none, or more than one.
func (c *catalog) FindPrefix(top uint32, bits int) (found Index, ok bool) {
	shift := 64 - bits
	key := item.Key(top) << shift
	for at := c.home(key); c.table[at] != 0; at = c.next(at) {
		if i := c.table[at].index(); c.table[at].mayBe(key) && uint32(c.Entry(i).Key>>shift) == top {
			if ok {
				return 0, false
			}
			found, ok = i, true
		}
	}
	return found, ok
}

func (c *catalog) home(key item.Key) int {
	return int(key >> bits.LeadingZeros64(uint64(len(c.table)-1)))
}

func (c *catalog) next(at int) int { return (at + 1) & (len(c.table) - 1) }

func (c *catalog) insert(i Index) {
	key := c.Entry(i).Key
	at := c.home(key)
	for c.table[at] != 0 {
		at = c.next(at)
	}
	c.table[at] = tagOf(key) | cell(i+1)
}
