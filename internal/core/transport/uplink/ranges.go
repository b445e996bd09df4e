package uplink

import (
	"iter"
	"math"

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
	// summedDepth leaves a range about 80 items at the largest incident.
	summedDepth = 4
	// farHalf is the bit of the places of the items that a site hears of only if it has asked.
	farHalf = 1 << 63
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

// ranges has the items that were news when a comparison began. It may have either version of one that has risen since, as that is in the backlog anyway.
type ranges struct {
	store *store.Store
	// What a site always hears of has one half of the places to itself. Among the others, which never match, every range of it would differ.
	halved      bool
	listed, far sparse.Set
	owed        sparse.Set // those that the far end must have
	summed      [1 << (summedDepth * partBits)]tally
}

// rangesFor must place as the far end does, and release 8 keeps only the site's own items in the first half.
func (u *Uplinks) rangesFor(l *link) *ranges {
	site, hasPicture := sites.Between(u.Identity.Device, l.Peer.Device), presence.ReleaseIn(l.greeting.fields) >= wire.PictureRelease
	r := &ranges{store: u.Store, halved: site != ""}
	promised, filtered := u.Sites.Promised(l.Peer.Device)
	for i := range store.Index(u.Store.Len()) {
		if !u.Store.IsNews(i) {
			continue
		}
		unasked := !r.halved || u.Sites.Unfiltered(site, i)
		r.listed.Put(int(i), true)
		r.owed.Put(int(i), unasked || !filtered || promised.Has(int(i)))
		r.far.Put(int(i), !unasked || r.halved && !hasPicture && !item.AtHome(u.Store.Owner(i), site))
		r.summed[r.placeOf(i)>>(64-summedDepth*partBits)].add(tallyOf(u.Store.Entry(i)))
	}
	return r
}

func (r *ranges) placeOf(i store.Index) uint64 {
	key := uint64(r.store.Entry(i).Key)
	switch {
	case r.far.Has(int(i)):
		return key>>1 | farHalf
	case r.halved:
		return key >> 1
	}
	return key
}

// isFar reports whether a span has only items that a site must ask for.
func (r *ranges) isFar(s span) bool {
	low, _ := s.bounds()
	return r.halved && low >= farHalf
}

// in yields the items of a span.
func (r *ranges) in(s span) iter.Seq[store.Index] { return r.among(r.listed, s) }

// owedIn yields those of them that the far end must have.
func (r *ranges) owedIn(s span) iter.Seq[store.Index] { return r.among(r.owed, s) }

func (r *ranges) among(items sparse.Set, s span) iter.Seq[store.Index] {
	low, high := s.bounds()
	lowKey, highKey, far := low, high, r.isFar(s)
	if r.halved {
		lowKey, highKey = low<<1, high<<1|1
	}
	return func(yield func(store.Index) bool) {
		for i := range r.store.Around(item.Key(lowKey), item.Key(highKey)) {
			if !items.Has(int(i)) || s.depth > 0 && r.far.Has(int(i)) != far {
				continue
			}
			if at := r.placeOf(i); low <= at && at <= high && !yield(i) {
				return
			}
		}
	}
}

// tally returns that of a span, with as much of the sum as travels.
func (r *ranges) tally(s span) (t tally) {
	if below := (summedDepth - s.depth) * partBits; below >= 0 {
		for _, narrow := range r.summed[s.prefix<<below:][:1<<below] {
			t.add(narrow)
		}
	} else {
		for i := range r.in(s) {
			t.add(tallyOf(r.store.Entry(i)))
		}
	}
	t.sum >>= 64 - 8*sumBytes
	return t
}
