package news

import (
	"cmp"
	"slices"
	"sort"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

type slot struct {
	version item.Version
	hash    uint32
	index   store.Index // superseded once the item has a later slot
}

func byVersion(a, b slot) int { return cmp.Compare(a.version, b.version) }

const superseded store.Index = -1

// order is the catalog sorted by version. Versions follow their owners' clocks,
// so what two catalogs differ in gathers at the top; wrong clocks only cost rounds.
type order struct {
	state
	sketches [maxParts]sketch
	lots     lotSums
	slots    []slot
	versions []item.Version // by index
	dead     int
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
		if e := catalog.Entry(i); e.Version > 0 {
			o.slots = append(o.slots, o.count(i, e))
		}
	}
	slices.SortFunc(o.slots, byVersion)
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
		at := o.from(old)
		for o.slots[at].index != i {
			at++
		}
		o.digest.toggle(e.Key, old)
		o.sketches[partOf(e.Key)].count(e.Key, old, minus)
		o.mass -= uint64(old >> item.VersionRandomBits)
		o.slots[at] = slot{version: old, index: superseded}
		o.lots[lotOf(e.OwnerID)] ^= item.VersionHash(e.Key, old)
		if o.dead++; o.dead > len(o.slots)/16 {
			o.slots, o.dead = slices.DeleteFunc(o.slots, func(s slot) bool { return s.index == superseded }), 0
		}
	}
	o.slots = slices.Insert(o.slots, o.from(e.Version), o.count(i, e))
}

// from returns the position of the first slot at or above version.
func (o *order) from(version item.Version) int {
	return sort.Search(len(o.slots), func(at int) bool { return o.slots[at].version >= version })
}

// between returns the slots from version low up to, but without, high.
func (o *order) between(low, high item.Version) []slot { return o.slots[o.from(low):o.from(high)] }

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
	for _, s := range slices.Backward(o.slots) {
		if likely[s.hash>>20] && s.index != superseded && slices.Contains(hashes, s.hash) {
			found = append(found, s)
		}
	}
	return found
}
