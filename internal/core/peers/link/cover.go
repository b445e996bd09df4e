package link

import (
	"math/bits"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
)

const (
	// A link becomes good at the first share of par, and stops being so below the second.
	goodQuality, poorQuality = 0.72, 0.55
	// maxGood is the size of a Mask. Further good links get no slot until one is free.
	maxGood = 128

	// A filter has a byte for each neighbour that it lists, for about 3% false positives, up to this size.
	maxFilterBytes = 48
	// With few neighbours one false positive stops a flood, and the bytes to make it rare are cheap.
	minFilterBytes = 8
	// Neighbours beyond this many are left out, and taken to be covered if they stand near enough:
	// within this share of the radio's reach, or without a fix, if both are this Near.
	maxListed                 = 72
	coveredReach, coveredNear = 0.7, 0.8
	// clearlyShorter, in metres, is more than the error of a fix.
	clearlyShorter = 8
	filterHashes   = 3
	// A filter that has not been renewed for this many beacon intervals is not believed.
	filterIntervals = 10
)

// Mask is a set of this device's good neighbours. A neighbour keeps its bit for
// as long as its link stays good; after that the bit may pass to another.
type Mask [2]uint64

// Without returns the neighbours in m that are not in other.
func (m Mask) Without(other Mask) Mask { return Mask{m[0] &^ other[0], m[1] &^ other[1]} }

// With returns the neighbours in either.
func (m Mask) With(other Mask) Mask { return Mask{m[0] | other[0], m[1] | other[1]} }

// And returns the neighbours in both.
func (m Mask) And(other Mask) Mask { return Mask{m[0] & other[0], m[1] & other[1]} }

// Count returns how many neighbours m holds.
func (m Mask) Count() int { return bits.OnesCount64(m[0]) + bits.OnesCount64(m[1]) }

// Empty reports whether m holds nobody.
func (m Mask) Empty() bool { return m == Mask{} }

func (m Mask) has(bit int) bool { return m[bit/64]>>(bit%64)&1 != 0 }
func (m *Mask) flip(bit int)    { m[bit/64] ^= 1 << (bit % 64) }

// goodSet is this device's good links.
type goodSet struct {
	mask     Mask
	links    [maxGood]*Link
	next     int    // bits are given out in turn, so that one is reused as late as possible
	changes  uint32 // counts arrivals and departures
	arrivals uint32
}

// cover is a link's place in the good set, and what the neighbour says of its own good links.
type cover struct {
	good bool
	bit  uint8

	filter   filter
	filterAt time.Duration

	mask       Mask
	cached     bool
	ofArrivals uint32 // goodSet.arrivals when mask was worked out
}

func (g *goodSet) update(l *Link, par float64) {
	c := &l.cover
	switch quality := l.Quality() / par; {
	case c.good && quality < poorQuality:
		c.good = false
	case !c.good && quality >= goodQuality && g.mask.Count() < maxGood:
		for g.mask.has(g.next) {
			g.next = (g.next + 1) % maxGood
		}
		c.good, c.bit, g.links[g.next] = true, uint8(g.next), l
		g.next = (g.next + 1) % maxGood
		g.arrivals++
	default:
		return
	}
	g.mask.flip(int(c.bit))
	g.changes++
}

// each yields every good link and its bit.
func (g *goodSet) each(yield func(int, *Link) bool) {
	for word, rest := range g.mask {
		for ; rest != 0; rest &= rest - 1 {
			if bit := 64*word + bits.TrailingZeros64(rest); !yield(bit, g.links[bit]) {
				return
			}
		}
	}
}

// Good returns the neighbours whose links are good.
func (t *Table) Good() Mask { return t.good.mask }

// MaskOf returns the set of one neighbour, or none if its link is not good.
func (t *Table) MaskOf(id item.DeviceID) (m Mask) {
	if l := t.Link(id); l != nil && l.Good() {
		m.flip(int(l.cover.bit))
	}
	return m
}

// Good reports whether the link is among the table's good ones.
func (l *Link) Good() bool { return l.cover.good }

// Arrivals counts the times that a link has become good.
func (t *Table) Arrivals() uint32 { return t.good.arrivals }

// Covered returns the good neighbours that a frame from by should have reached:
// by itself, and those that its beacons list. A few percent are listed by chance.
func (t *Table) Covered(by item.DeviceID) Mask {
	l := t.Link(by)
	if l == nil {
		return Mask{}
	}
	c := &l.cover
	if !c.cached || c.ofArrivals != t.good.arrivals {
		c.mask, c.cached, c.ofArrivals = Mask{}, true, t.good.arrivals
		for _, other := range t.good.each {
			prefetch.Value(&other.ID)
		}
		for bit, other := range t.good.each {
			if other == l || c.filter.has(other.ID) || c.filter.partial && t.standClose(l, other) {
				c.mask.flip(bit)
			}
		}
	}
	return c.mask.And(t.good.mask)
}

// standClose guesses whether two neighbours have a good link to each other.
func (t *Table) standClose(a, b *Link) bool {
	if a.Located && b.Located {
		apart, limit := a.motion.offset.plus(b.motion.offset, -1), coveredReach*t.curve.reach
		return apart.dot(apart) < limit*limit
	}
	return min(a.Near, b.Near) > coveredNear
}

// Between reports whether via is a step on a way to far: it has a good link there, and both hops are clearly shorter than the direct one.
func Between(via, far *Link) bool {
	if !via.Located || !far.Located || !via.Good() || via.Distance > far.Distance-clearlyShorter {
		return false
	}
	hop, limit := via.motion.offset.plus(far.motion.offset, -1), far.Distance-clearlyShorter
	return hop.dot(hop) < limit*limit && (via.cover.filter.partial || via.cover.filter.has(far.ID))
}

// Linked reports whether a, which is this device or a neighbour, counts its link to b as good.
func (t *Table) Linked(a, b item.DeviceID) bool {
	if a == t.self {
		l := t.Link(b)
		return l != nil && l.Good()
	}
	l := t.Link(a)
	if l == nil || !l.cover.filter.partial {
		return l != nil && l.cover.filter.has(b)
	}
	other := t.Link(b)
	return l.cover.filter.has(b) || other != nil && t.standClose(l, other)
}

// filter is a Bloom filter of devices. Each has a new salt, so that no false positive lasts.
type filter struct {
	salt, size uint8
	partial    bool // some of its sender's good links are left out
	bits       [maxFilterBytes]byte
}

func (f *filter) hash(id item.DeviceID) uint64 {
	h := (uint64(id)<<8 | uint64(f.salt)) * 0x9e3779b97f4a7c15
	return (h ^ h>>32) * 0xd6e8feb86659fd93
}

// bit returns the nth position that a hash stands for.
func (f *filter) bit(hash uint64, n int) uint32 {
	return uint32(uint16(hash>>(48-16*n))) * uint32(f.size) * 8 >> 16
}

func (f *filter) add(id item.DeviceID) {
	hash := f.hash(id)
	for n := range filterHashes {
		bit := f.bit(hash, n)
		f.bits[bit/8] |= 1 << (bit % 8)
	}
}

func (f *filter) has(id item.DeviceID) bool {
	hash, all := f.hash(id), min(f.size, 1)
	for n := range filterHashes {
		bit := f.bit(hash, n)
		all &= f.bits[bit/8] >> (bit % 8)
	}
	return all != 0
}
