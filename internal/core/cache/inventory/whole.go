package inventory

import "example.com/cairn/internal/model/wire"

// Where the disks have room for the whole catalog, every device comes to hold all of it. Lists would then be a quarter of
// what an idle crew says. So a page that is wholly held goes without its list, and a calm beacon says so of all pages at once.

const (
	// whole marks such a page. allWhole stands in place of a page, with one check for the catalog.
	whole, allWhole = untold << 1, untold << 2
	// In a catalog of up to smallCatalog entries, a list takes only about two bytes.
	smallCatalog = 8 * pages
	// A mark only replaces a list that could be sent.
	mostListed = 8 * (maxPageBytes - 1)
)

// isWhole reports whether a page can go without its list. Nobody holds a deleted item.
func (t *Table) isWhole(number int) bool {
	p := &t.pages[number]
	if t.Store.Len() <= smallCatalog || len(p.items) == 0 || len(p.items) > mostListed {
		return false
	}
	for w, on := range p.set {
		if on&t.live.word(w)&^t.held.word(w) != 0 {
			return false
		}
	}
	return true
}

// writeAllWhole appends that every page is whole, and reports whether that is so.
func (t *Table) writeAllWhole(w *wire.Writer) bool {
	for number := range pages {
		if !t.isWhole(number) {
			return false
		}
	}
	w.Byte(allWhole)
	w.Fixed(uint64(t.checkOfAll()), 2)
	return true
}

// takeAllWhole takes that, unless the two catalogs differ.
func (t *Table) takeAllWhole(n *Neighbour, check uint16) {
	if check != t.checkOfAll() {
		return
	}
	for number := range pages {
		t.takePage(n, number, true, nil)
	}
}

func (t *Table) checkOfAll() (check uint16) {
	for number := range pages {
		check ^= t.pages[number].check
	}
	return check
}
