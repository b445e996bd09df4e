package news

import (
	"cmp"
	"math"
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// slot is one version of an item. It is superseded once the item has a later one.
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
	slots    []slot
	sorted   int            // so many of the slots. The rest have come since the order was last needed
	versions []item.Version // by index
	dead     int            // superseded slots
}

// hashOf is short, so several versions may have the same. It says what to ask for, and never that something has come.
func hashOf(key item.Key, version item.Version) uint32 {
	h := (uint64(key) ^ uint64(version)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return uint32((h^h>>29)*0x94d049bb133111eb>>32) &^ 1
}

func newOrder(catalog *store.Store) *order {
	o := &order{versions: make([]item.Version, catalog.Len()), slots: make([]slot, 0, catalog.Len()*9/8)}
	for part := range o.sketches {
		o.sketches[part].width = wideSketch
	}
	o.bytes = maxDigestBytes
	for i := range store.Index(catalog.Len()) {
		if e := catalog.Entry(i); e.Version > 0 && !catalog.IsChunk(i) {
			o.slots = append(o.slots, o.count(i, e))
		}
	}
	slices.SortFunc(o.slots, inOrder)
	o.sorted = len(o.slots)
	return o
}

func (o *order) count(i store.Index, e *store.Entry) slot {
	s := slot{e.Version, hashOf(e.Key, e.Version), i}
	o.lots[lotOf(e.OwnerID)] ^= item.VersionHash(e.Key, e.Version)
	o.versions[i] = e.Version
	o.digest.toggle(e.Key, e.Version)
	o.sketches[partOf(e.Key)].count(e.Key, e.Version, plus)
	o.mass += uint64(e.Version >> item.VersionRandomBits)
	return s
}

func (o *order) version(i store.Index) item.Version {
	if int(i) >= len(o.versions) {
		return 0
	}
	return o.versions[i]
}

// raise moves item i up to the version in e.
func (o *order) raise(i store.Index, e *store.Entry) {
	for int(i) >= len(o.versions) {
		o.versions = append(o.versions, 0)
	}
	if old := o.versions[i]; old > 0 {
		o.digest.toggle(e.Key, old)
		o.sketches[partOf(e.Key)].count(e.Key, old, minus)
		o.mass -= uint64(old >> item.VersionRandomBits)
		o.lots[lotOf(e.OwnerID)] ^= item.VersionHash(e.Key, old)
		o.dead++
	}
	if o.slots = append(o.slots, o.count(i, e)); o.dead > len(o.slots)/16 {
		o.sort()
		o.slots, o.dead = slices.DeleteFunc(o.slots, o.superseded), 0
		o.sorted = len(o.slots)
	}
}

func (o *order) superseded(s slot) bool { return s.version != o.versions[s.index] }

// sort merges in the slots that have come since the last time. A joining device gets the highest
// versions first, so to put each in its place as it came would move all the others every time.
func (o *order) sort() {
	added := slices.Clone(o.slots[o.sorted:])
	slices.SortFunc(added, inOrder)
	for before, s := range slices.Backward(added) {
		at, _ := slices.BinarySearchFunc(o.slots[:o.sorted], s, inOrder)
		copy(o.slots[at+before+1:], o.slots[at:o.sorted])
		o.slots[at+before], o.sorted = s, at
	}
	o.sorted = len(o.slots)
}

// between returns the slots from low up to, but without, high.
func (o *order) between(low, high bound) []slot {
	o.sort()
	from := func(b bound) int {
		at, _ := slices.BinarySearchFunc(o.slots, b, func(s slot, b bound) int { return s.bound().compare(b) })
		return at
	}
	return o.slots[from(low):from(high)]
}

// items returns how many items have a version.
func (o *order) items() int { return len(o.slots) - o.dead }

// withHashes returns all items whose versions have one of the hashes, newest first.
func (o *order) withHashes(hashes []uint32) (found []slot) {
	if len(hashes) == 0 {
		return nil
	}
	var likely [1 << 12]bool
	for _, hash := range hashes {
		likely[hash>>20] = true
	}
	for _, s := range slices.Backward(o.between(bottom, aboveAll)) {
		if likely[s.hash>>20] && !o.superseded(s) && slices.Contains(hashes, s.hash) {
			found = append(found, s)
		}
	}
	return found
}
