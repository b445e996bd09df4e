package news

import (
	"slices"
	"sort"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// state sums up a catalog. Merging only raises the mass, so a device with less
// mass than a neighbour surely lacks something.
type state struct {
	digest uint32
	mass   uint64
}

// lacks reports whether a catalog in state s can gain from one in state other.
func (s state) lacks(other state) bool { return s != other && s.mass <= other.mass }

type slot struct {
	version item.Version
	hash    uint32
	index   store.Index // superseded once the item has a later slot
}

const superseded store.Index = -1

// order is the catalog sorted by version. Versions follow their owners' clocks,
// so what two catalogs differ in gathers at the top; wrong clocks only cost rounds.
type order struct {
	state
	slots    []slot
	versions []item.Version // by index
	dead     int
}

func hashOf(key item.Key, version item.Version) uint32 {
	h := (uint64(key) ^ uint64(version)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return uint32((h ^ h>>29) * 0x94d049bb133111eb >> 32)
}

func newOrder(catalog *store.Store) *order {
	o := &order{versions: make([]item.Version, catalog.Len()), slots: make([]slot, 0, catalog.Len()*9/8)}
	for i := range store.Index(catalog.Len()) {
		if e := catalog.Entry(i); e.Version > 0 {
			o.slots = append(o.slots, o.count(i, e))
		}
	}
	slices.SortFunc(o.slots, func(a, b slot) int { return int(int64(a.version) - int64(b.version)) })
	return o
}

func (o *order) count(i store.Index, e *store.Entry) slot {
	s := slot{e.Version, hashOf(e.Key, e.Version), i}
	o.versions[i] = e.Version
	o.digest += s.hash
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
		o.digest -= o.slots[at].hash
		o.mass -= uint64(old >> item.VersionRandomBits)
		o.slots[at] = slot{version: old, index: superseded}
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

// sum returns the hash and number of the current slots among slots.
func sum(slots []slot) (hash uint32, count int) {
	for _, s := range slots {
		if s.index != superseded {
			hash += s.hash
			count++
		}
	}
	return hash, count
}
