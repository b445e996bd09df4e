package news

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// slot is an item with its version.
type slot struct {
	version item.Version
	hash    uint32
	index   store.Index
}

// bound is a place in the order. Its hash divides versions that have one number.
type bound struct {
	version item.Version
	hash    uint32
}

var bottom, aboveAll = bound{}, bound{version: item.MaxVersion + 1}

func (s slot) bound() bound { return bound{s.version, s.hash} }

func (a bound) compare(b bound) int {
	return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.hash, b.hash))
}

func (a bound) write(w *wire.Writer) {
	w.Uint(uint64(a.version))
	w.Uint(uint64(a.hash))
}

func readBound(r *wire.Reader, highest bound) bound {
	b := bound{item.Version(r.Uint(uint64(highest.version))), uint32(r.Uint(math.MaxUint32))}
	if b.compare(highest) > 0 {
		r.Fail()
	}
	return b
}

func inOrder(a, b slot) int {
	return cmp.Or(a.bound().compare(b.bound()), cmp.Compare(a.index, b.index))
}

// order is the catalog sorted by version. Versions follow their owners' clocks,
// so what two catalogs differ in gathers at the top; wrong clocks only cost rounds.
type order struct {
	state
	sketches [maxParts]sketch
	lots     lotSums
	highest  item.Version
	wasEmpty bool // at the start, and the device is not yet level
	catalog  *store.Store
	sorted   []store.Index // as of when the order was last needed
	tags     []tag         // by index
	listed   int           // items that have a version
	stale    bool          // some have moved
}

// tag is the top bits of the hash of an item's version, so that a search by hashes visits few entries, and two flags below them.
type tag uint16

const (
	counted               tag = 1 << iota // the item has a version
	moved                                 // since it was sorted in
	tagFlags, tagHashBits = iota, 12
)

func (t tag) hashTop() uint32 { return uint32(t >> tagFlags) }

func topOf(hash uint32) uint32 { return hash >> (32 - tagHashBits) }

// hashOf is short, so several versions may have the same. It says what to ask for, and never that something has come.
func hashOf(key item.Key, version item.Version) uint32 {
	h := (uint64(key) ^ uint64(version)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return uint32((h^h>>29)*0x94d049bb133111eb>>32) &^ 1
}

func newOrder(catalog *store.Store) *order {
	o := &order{catalog: catalog, tags: make([]tag, catalog.Len())}
	for part := range o.sketches {
		o.sketches[part].width = wideSketch
	}
	o.bytes = maxDigestBytes
	for i := range store.Index(catalog.Len()) {
		if catalog.IsNews(i) {
			o.raise(i, 0)
		}
	}
	return o
}

func (o *order) slot(i store.Index) slot {
	e := o.catalog.Entry(i)
	return slot{e.Version, hashOf(e.Key, e.Version), i}
}

// version is 0 for a chunk, which is no news.
func (o *order) version(i store.Index) item.Version {
	if int(i) >= len(o.tags) || o.tags[i]&counted == 0 {
		return 0
	}
	return o.catalog.Entry(i).Version
}

// raise moves an item up from its old version, or 0, to the catalog's.
func (o *order) raise(i store.Index, old item.Version) {
	for int(i) >= len(o.tags) {
		o.tags = append(o.tags, 0)
	}
	e := o.catalog.Entry(i)
	if old > 0 {
		o.digest.toggle(e.Key, old)
		o.sketches[partOf(e.Key)].count(e.Key, old, minus)
		o.mass -= uint64(old >> item.VersionRandomBits)
		o.lots[claims.LotOf(e.OwnerID)] ^= item.VersionHash(e.Key, old)
	} else {
		o.listed++
	}
	o.highest = max(o.highest, e.Version)
	o.digest.toggle(e.Key, e.Version)
	o.sketches[partOf(e.Key)].count(e.Key, e.Version, plus)
	o.mass += uint64(e.Version >> item.VersionRandomBits)
	o.lots[claims.LotOf(e.OwnerID)] ^= item.VersionHash(e.Key, e.Version)
	o.tags[i], o.stale = tag(topOf(hashOf(e.Key, e.Version)))<<tagFlags|counted|moved, true
}

// sort merges in the items that have moved since the last time. A joining device gets the highest
// versions first, so to put each in its place as it came would move all the others every time.
func (o *order) sort() {
	if !o.stale {
		return
	}
	o.sorted, o.stale = slices.DeleteFunc(o.sorted, func(i store.Index) bool { return o.tags[i]&moved != 0 }), false
	rest := len(o.sorted)
	added := make([]sortKey, 0, o.listed-rest)
	for i, t := range o.tags {
		if t&moved != 0 {
			added, o.tags[i] = append(added, sortKey(i)), t&^moved
		}
	}
	o.sortKeys(added)
	o.sorted = slices.Grow(o.sorted, len(added))[:o.listed]
	for before, key := range slices.Backward(added) {
		if rest == 0 { // as at the first time, which need not look at the entries again
			o.sorted[before] = key.index()
			continue
		}
		s := o.slot(key.index())
		at, _ := slices.BinarySearchFunc(o.sorted[:rest], s, func(i store.Index, s slot) int { return inOrder(o.slot(i), s) })
		copy(o.sorted[at+before+1:], o.sorted[at:rest])
		o.sorted[at+before], rest = s.index, at
	}
}

// sortKey has an index in its low bits, and above them what it is sorted by. The first sort is of the whole catalog,
// under the device's lock, and plain numbers take half the memory of slots and a third of the time.
type sortKey uint64

const (
	indexBits = 22
	_         = uint(1<<indexBits - store.MaxEntries) // fails to compile if an index does not fit
)

func (k sortKey) index() store.Index { return store.Index(k & (1<<indexBits - 1)) }

// sortKeys puts indexes in the order of their slots.
func (o *order) sortKeys(keys []sortKey) {
	lowest, highest := item.MaxVersion, item.Version(0)
	for _, key := range keys {
		version := o.catalog.Entry(key.index()).Version
		lowest, highest = min(lowest, version), max(highest, version)
	}
	dropped := max(bits.Len64(uint64(highest-lowest))+indexBits-64, 0) // none for the versions of a few weeks
	for at, key := range keys {
		keys[at] |= sortKey(o.catalog.Entry(key.index()).Version-lowest) >> dropped << indexBits
	}
	slices.Sort(keys)
	var tied []slot
	for len(keys) > 0 {
		end := 1
		for end < len(keys) && keys[end]>>indexBits == keys[0]>>indexBits {
			end++
		}
		if tied = tied[:0]; end > 1 {
			for _, key := range keys[:end] {
				tied = append(tied, o.slot(key.index()))
			}
			slices.SortFunc(tied, inOrder)
			for at, s := range tied {
				keys[at] = sortKey(s.index)
			}
		}
		keys = keys[end:]
	}
}

// between returns the items from low up to, but without, high.
func (o *order) between(low, high bound) []store.Index {
	o.sort()
	from := func(b bound) int {
		at, _ := slices.BinarySearchFunc(o.sorted, b, func(i store.Index, b bound) int { return o.slot(i).bound().compare(b) })
		return at
	}
	return o.sorted[from(low):from(high)]
}

// items returns how many items have a version.
func (o *order) items() int { return o.listed }

// withHashes returns all items whose versions have one of the hashes, newest first.
func (o *order) withHashes(hashes []uint32) (found []slot) {
	if len(hashes) == 0 {
		return nil
	}
	var likely [1 << tagHashBits]bool
	for _, hash := range hashes {
		likely[topOf(hash)] = true
	}
	for i, t := range o.tags {
		if t&counted == 0 || !likely[t.hashTop()] {
			continue
		}
		if s := o.slot(store.Index(i)); slices.Contains(hashes, s.hash) {
			found = append(found, s)
		}
	}
	slices.SortFunc(found, func(a, b slot) int { return inOrder(b, a) })
	return found
}
