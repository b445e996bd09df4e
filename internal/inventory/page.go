package inventory

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	pageBits = 4
	pages    = 1 << pageBits
	// asBitmap marks a page that has a bit for each item, not the gaps between those held.
	asBitmap = pages
	// untold marks one that would take more than maxPageBytes, and comes without its items.
	untold       = 2 * pages
	maxPageBytes = 1000
)

// page is the part of the catalog whose keys begin alike. Devices that agree on
// its items can name one by its place in the order of keys, in about a byte.
type page struct {
	items  []store.Index
	sorted bool
	set    bitset
	check  uint16
}

func pageOf(key item.Key) int { return int(key >> (64 - pageBits)) }

func (p *page) add(i store.Index, key item.Key) {
	if !p.set.has(i) {
		p.set.set(i, true)
		p.items, p.sorted, p.check = append(p.items, i), false, p.check^uint16(key)
	}
}

func (t *Table) ordered(number int) []store.Index {
	p := &t.pages[number]
	if !p.sorted {
		slices.SortFunc(p.items, func(a, b store.Index) int { return cmp.Compare(t.Store.Entry(a).Key, t.Store.Entry(b).Key) })
		p.sorted = true
	}
	return p.items
}

// writePage appends which of a page's items this device holds.
func (t *Table) writePage(w *wire.Writer, number int) {
	items, list, next, head := t.ordered(number), t.scratch[:0], 0, byte(number)
	for at, i := range items {
		if t.held.has(i) {
			list.Uint(uint64(at - next))
			next = at + 1
		}
	}
	if bitmapBytes := (next + 7) / 8; bitmapBytes < len(list) {
		list, head = list[:bitmapBytes], head|asBitmap
		clear(list)
		for at, i := range items[:next] {
			if t.held.has(i) {
				list[at/8] |= 1 << (at % 8)
			}
		}
	}
	if t.scratch = list; len(list) > maxPageBytes {
		list, head = nil, head|untold
	}
	w.Byte(head)
	w.Fixed(uint64(t.pages[number].check), 2)
	w.Bytes(list)
}

// readPage takes what writePage appended, unless the two catalogs differ on that page.
func (t *Table) readPage(r *wire.Reader, n *Neighbour) {
	head, check, list := r.Byte(), uint16(r.Fixed(2)), r.Bytes(maxPageBytes)
	number := int(head % pages)
	if !r.OK() {
		return
	} else if check != t.pages[number].check || head&untold != 0 {
		n.covered[number] = 0
		return
	}
	for w := range n.holds {
		n.holds[w] &^= t.pages[number].set.word(w)
	}
	n.edited = slices.DeleteFunc(n.edited, t.pages[number].set.has)
	n.known, n.covered[number] = n.known|1<<number, store.Index(t.Store.Len())
	items := t.ordered(number)
	if head&asBitmap != 0 {
		for at, b := range list {
			for ; b != 0 && 8*at+bits.TrailingZeros8(b) < len(items); b &= b - 1 {
				n.holds.set(items[8*at+bits.TrailingZeros8(b)], true)
			}
		}
		return
	}
	for gaps, at := wire.NewReader(list), 0; gaps.More(); at++ {
		if at += int(gaps.Uint(store.MaxItems)); !gaps.OK() || at >= len(items) {
			return
		}
		n.holds.set(items[at], true)
	}
}
