package uplink

import (
	"iter"
	"math"
	"math/bits"

	"example.com/cairn/internal/core/catalog/sites"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A comparison sees the catalog as ranges of keys. All of a base's links may begin one at once, so it sorts and copies nothing:
// one pass sums up the wide ranges, and the store's own table finds the items of a narrow one.

const (
	partBits = 3
	parts    = 1 << partBits
	sumBytes = 6
	// deepest leaves a range 16 keys, so it can always be listed.
	deepest = 64/partBits - 1
	// A range that is summed beforehand has about 2^itemBits of the catalog's items. Only a large catalog gets many, since a camp has hundreds of links.
	itemBits = 7
	// farHalf is the bit of the places of the items that a site hears of only if it has asked.
	farHalf = 1 << 63
	// The first siteBits of such a place, with that one, follow from its owner's site. They are also its section's number.
	siteBits, nearNumber = 8, 1
)

// span is the places that begin with some bits.
type span struct {
	depth  int // in steps of partBits
	prefix uint64
}

func (s span) part(n int) span { return span{s.depth + 1, s.prefix<<partBits | uint64(n)} }

// bounds returns its first and last place.
func (s span) bounds() (low, high uint64) {
	low = s.prefix << (64 - s.depth*partBits)
	return low, low | math.MaxUint64>>(s.depth*partBits)
}

func (s span) write(w *wire.Writer) {
	w.Uint(1<<(s.depth*partBits) | s.prefix)
}

func readSpan(r *wire.Reader) (s span) {
	marked := r.Uint(1<<(deepest*partBits+1) - 1)
	for marked>>(s.depth*partBits) > 1 {
		s.depth++
	}
	if s.prefix = marked &^ (1 << (s.depth * partBits)); marked>>(s.depth*partBits) != 1 {
		r.Fail()
		return span{}
	}
	return s
}

// tally sums up some items' versions.
type tally struct {
	count int
	sum   uint64
}

func (t *tally) add(other tally) { t.count, t.sum = t.count+other.count, t.sum^other.sum }

func tallyOf(e *store.Entry) tally { return tally{1, item.VersionHash(e.Key, e.Version)} }

// section is the places of one class of items, which are in the order of their keys. What a site always hears of has one, and each other site's items
// have another. Those that a van lists are seldom all that the base does, and every range that had both kinds would differ.
type section struct {
	number uint8 // 0 stands for none
	first  uint64
	bits   int        // that its places begin with
	summed []tally    // by the key, less its last ranges.shift bits
	stale  sparse.Set // of the sums
}

// keysIn returns the first and last key of its places in a span.
func (c *section) keysIn(s span) (low, high item.Key, some bool) {
	from, to := s.bounds()
	from, to = max(from, c.first), min(to, c.first|math.MaxUint64>>c.bits)
	return item.Key(from << c.bits), item.Key(to<<c.bits | (1<<c.bits - 1)), from <= to
}

// ranges has the items that were news when a comparison began. It may have either version of one that has risen since, as that is in the backlog anyway.
type ranges struct {
	store    *store.Store
	place    func(store.Index) (number uint8, unasked bool)
	halved   bool
	farBits  int
	shift    int
	sections []*section
	byNumber [256]*section
	numbers  []uint8    // by item
	owed     sparse.Set // the items that the far end must have
}

// rangesFor must place as the far end does. One that takes no offers has all far items in one section, and release 8 all but the site's own.
func (u *Uplinks) rangesFor(l *link) *ranges {
	site, hasPicture := sites.Between(u.Identity.Device, l.Peer.Device), presence.ReleaseIn(l.greeting.fields) >= wire.PictureRelease
	r := &ranges{store: u.Store, halved: site != "", farBits: 1, shift: 64 - bits.Len(uint(u.Store.Len())>>itemBits), numbers: make([]uint8, u.Store.Len())}
	if l.takesOffers() {
		r.farBits = siteBits
	}
	farNumbers := map[string]uint8{}
	r.place = func(i store.Index) (uint8, bool) {
		unasked := site == "" || u.Sites.Unfiltered(site, i)
		if site == "" || unasked && (hasPicture || item.AtHome(u.Store.Owner(i), site)) {
			return nearNumber, unasked
		}
		home := item.SiteOf(u.Store.Owner(i))
		if farNumbers[home] == 0 {
			farNumbers[home] = uint8((farHalf | uint64(item.IDOf(home))<<31) >> (64 - r.farBits) << (8 - r.farBits))
		}
		return farNumbers[home], unasked
	}
	promised, filtered := u.Sites.Promised(l.Peer.Device)
	for i := range store.Index(u.Store.Len()) {
		if u.Store.IsNews(i) {
			c, unasked := r.enter(i)
			r.owed.Put(int(i), unasked || !filtered || promised.Has(int(i)))
			c.summed[u.Store.Entry(i).Key>>r.shift].add(tallyOf(u.Store.Entry(i)))
		}
	}
	return r
}

func (r *ranges) enter(i store.Index) (c *section, unasked bool) {
	number, unasked := r.place(i)
	if r.numbers[i], c = number, r.byNumber[number]; c == nil {
		if c = (&section{number: number, summed: make([]tally, 1<<(64-r.shift))}); number != nearNumber {
			c.first, c.bits = uint64(number)<<56, r.farBits
		} else if r.halved {
			c.bits = 1
		}
		r.sections, r.byNumber[number] = append(r.sections, c), c
	}
	return c, unasked
}

// rose follows a rise in the catalog, so that what has come by any way meanwhile is no longer looked for. r may be nil.
func (r *ranges) rose(i store.Index) {
	if r == nil || !r.store.IsNews(i) {
		return
	}
	if r.numbers = append(r.numbers, make([]uint8, max(int(i)+1-len(r.numbers), 0))...); r.numbers[i] == 0 {
		r.enter(i)
	}
	r.byNumber[r.numbers[i]].stale.Put(int(r.store.Entry(i).Key>>r.shift), true)
}

// near yields the items that a site always hears of, or all if the link is no feed.
func (r *ranges) near(yield func(store.Index) bool) {
	for i, number := range r.numbers {
		if number == nearNumber && !yield(store.Index(i)) {
			return
		}
	}
}

// isFar reports whether a span has only items that a site must ask for.
func (r *ranges) isFar(s span) bool {
	low, _ := s.bounds()
	return r.halved && low >= farHalf
}

// in yields the items of a span, or only those of them that the far end must have.
func (r *ranges) in(s span, onlyOwed bool) iter.Seq[store.Index] {
	return func(yield func(store.Index) bool) {
		for _, c := range r.sections {
			if low, high, some := c.keysIn(s); some {
				for i := range r.between(c, low, high, onlyOwed) {
					if !yield(i) {
						return
					}
				}
			}
		}
	}
}

func (r *ranges) between(c *section, low, high item.Key, onlyOwed bool) iter.Seq[store.Index] {
	return func(yield func(store.Index) bool) {
		for i := range r.store.Around(low, high) {
			if onlyOwed && !r.owed.Has(int(i)) || int(i) >= len(r.numbers) || r.numbers[i] != c.number {
				continue
			}
			if key := r.store.Entry(i).Key; low <= key && key <= high && !yield(i) {
				return
			}
		}
	}
}

func (r *ranges) tallyBetween(c *section, low, high item.Key) (t tally) {
	for i := range r.between(c, low, high, false) {
		t.add(tallyOf(r.store.Entry(i)))
	}
	return t
}

// tally returns that of a span, with as much of the sum as travels.
func (r *ranges) tally(s span) (t tally) {
	shift, within := r.shift, item.Key(1)<<r.shift-1
	for _, c := range r.sections {
		switch low, high, some := c.keysIn(s); {
		case !some:
		case high-low < within:
			t.add(r.tallyBetween(c, low, high))
		default:
			for at := low >> shift; at <= high>>shift; at++ {
				if c.stale.Has(int(at)) {
					c.summed[at] = r.tallyBetween(c, at<<shift, at<<shift|within)
					c.stale.Put(int(at), false)
				}
				t.add(c.summed[at])
			}
		}
	}
	t.sum >>= 64 - 8*sumBytes
	return t
}
