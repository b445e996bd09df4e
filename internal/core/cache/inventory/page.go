package inventory

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	pageBits = 4
	pages    = 1 << pageBits
	// untold marks a page that would take more than maxPageBytes, and comes without its items.
	untold       = pages
	maxPageBytes = 1000
)

// page is the part of the catalog whose keys begin alike. Devices that agree on
// its items can name one by its place in the order of keys, in well under a byte.
type page struct {
	items  []store.Index
	sorted int // how many of the first are in order
	set    bitset
	check  uint16
}

func pageOf(key item.Key) int { return int(key >> (64 - pageBits)) }

func (p *page) add(i store.Index, key item.Key) {
	if !p.set.has(i) {
		p.set.set(i, true)
		p.items, p.check = append(p.items, i), p.check^uint16(key)
	}
}

type keyed struct {
	key   item.Key
	index store.Index
}

// byKey sorts items of one page. Keys are spread evenly, so it deals the items out by their next bits, and then sorts each small heap.
func byKey(items []keyed) []keyed {
	shift := 64 - bits.Len(uint(len(items)))
	heapOf := func(k keyed) item.Key { return k.key << pageBits >> shift }
	ends, sorted := make([]int32, 1<<(64-shift)+1), make([]keyed, len(items))
	for _, k := range items {
		ends[heapOf(k)+1]++
	}
	for heap := range ends[1:] {
		ends[heap+1] += ends[heap]
	}
	for _, k := range items { // until now, each end is that of the heap before
		sorted[ends[heapOf(k)]] = k
		ends[heapOf(k)]++
	}
	start := int32(0)
	for _, end := range ends {
		if end > start+1 {
			slices.SortFunc(sorted[start:end], func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
		}
		start = end
	}
	return sorted
}

func (t *Table) ordered(number int) []store.Index {
	p := &t.pages[number]
	if p.sorted == len(p.items) {
		return p.items
	}
	// Each look at an entry misses the processor's caches, so only the new items are sorted, and then merged in.
	added := make([]keyed, 0, len(p.items)-p.sorted)
	for _, i := range p.items[p.sorted:] {
		added = append(added, keyed{t.Store.Entry(i).Key, i})
	}
	added = byKey(added)
	for before, k := range slices.Backward(added) {
		at, _ := slices.BinarySearchFunc(p.items[:p.sorted], k.key, func(i store.Index, key item.Key) int { return cmp.Compare(t.Store.Entry(i).Key, key) })
		copy(p.items[at+before+1:], p.items[at:p.sorted])
		p.items[at+before], p.sorted = k.index, at
	}
	p.sorted = len(p.items)
	return p.items
}

// writePage appends which of a page's items this device holds.
func (t *Table) writePage(w *wire.Writer, number int) {
	if t.isWhole(number) {
		w.Byte(byte(number) | whole)
		w.Fixed(uint64(t.pages[number].check), 2)
		return
	}
	places, head := t.numbers[:0], byte(number)
	for at, i := range t.ordered(number) {
		if t.held.has(i) {
			places = append(places, uint32(at))
		}
	}
	list := appendSet(t.scratch[:0], places)
	if t.numbers, t.scratch = places, list; len(list) > maxPageBytes {
		list, head = nil, head|untold
	}
	w.Byte(head)
	w.Fixed(uint64(t.pages[number].check), 2)
	w.Bytes(list)
}

// readPage takes what writePage or writeAllWhole appended, unless the two catalogs differ on that page.
func (t *Table) readPage(r *wire.Reader, n *Neighbour) {
	head, check := r.Byte(), uint16(r.Fixed(2))
	var list []byte
	if head&(whole|allWhole) == 0 {
		list = r.Bytes(maxPageBytes)
	}
	switch number := int(head % pages); {
	case !r.OK():
	case head&allWhole != 0:
		t.takeAllWhole(n, check)
	case check != t.pages[number].check || head&untold != 0:
		n.covered[number] = 0
	default:
		t.takePage(n, number, head&whole != 0, list)
	}
}

// takePage notes that a neighbour holds all of a page's items, or those of a list.
func (t *Table) takePage(n *Neighbour, number int, all bool, list []byte) {
	n.holds.grow(len(t.pages[number].set))
	prefetch.Slice(n.holds)
	prefetch.Slice(t.pages[number].set)
	if len(t.pages[number].items) < 32*len(list) { // or most of those lines would not be needed
		prefetch.Slice(t.pages[number].items)
	}
	for w, on := range t.pages[number].set {
		if n.holds[w] &^= on; all {
			n.holds[w] |= on & t.live.word(w)
		}
	}
	n.edited = slices.DeleteFunc(n.edited, t.pages[number].set.has)
	n.known, n.presumed, n.covered[number] = n.known|1<<number, n.presumed&^(1<<number), store.Index(t.Store.Len())
	items := t.ordered(number)
	for at := range setOf(list, uint64(len(items))) {
		i := uint32(items[at])
		n.holds[i/64] |= 1 << (i % 64)
	}
	if n.like != nil {
		t.takeForGroup(n, number)
	}
}
