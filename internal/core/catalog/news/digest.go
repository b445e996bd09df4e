package news

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	minDigestBytes, maxDigestBytes = 10, 128
	digestWords                    = maxDigestBytes / 8
	// So many bits of a digest are left over to check an explanation, which makes it as sure as an item's key.
	// Each of the others can account for one change.
	checkBits = 64
)

// digest is the XOR of a random pattern for each version in a catalog. Any number of its first bytes is a digest too.
//
// While writes go on, no two catalogs are ever the same. But a neighbour's digest is this one's
// with some of the latest changes left out, and finding which is a matter of linear algebra.
type digest [digestWords]uint64

// toggle adds a version or takes it out. Version 0 stands for none.
func (d *digest) toggle(key item.Key, version item.Version) {
	if version == 0 {
		return
	}
	seed := item.VersionHash(key, version)
	for word := range d {
		d[word] ^= item.Scramble(seed + uint64(word)*0x9e3779b97f4a7c15)
	}
}

// xor adds another digest's first words.
func xor(d, other []uint64) {
	for word, bits := range other {
		d[word] ^= bits
	}
}

// state sums up a catalog. Merging only raises the mass, so a device with less
// mass than a neighbour surely lacks something. One with more may lack something too.
type state struct {
	digest digest
	bytes  int // of the digest that are known
	mass   uint64
	// copied says that the catalog is still being filled from the neighbours', after a start with an empty disk.
	copied    bool
	displaced uint32 // its device's DisplacedSum
}

// reach is how many changes back a catalog can be compared with this state.
func (s *state) reach() uint64 { return uint64(8*s.bytes - checkBits) }

func (s *state) write(w *wire.Writer, bytes int) {
	w.Fixed(s.mass, massBytes)
	w.Uint(uint64(bytes<<1 | b2i(s.copied)))
	for at := range bytes {
		w.Byte(byte(s.digest[at/8] >> (at % 8 * 8)))
	}
}

const massBytes = 7

func readState(r *wire.Reader) state {
	s := state{mass: r.Fixed(massBytes)}
	head := int(r.Uint(2*maxDigestBytes + 1))
	if s.bytes, s.copied = head>>1, head&1 != 0; s.bytes < minDigestBytes {
		r.Fail()
	}
	for at, b := range r.Raw(s.bytes) {
		s.digest[at/8] |= uint64(b) << (at % 8 * 8)
	}
	return s
}

// includes reports whether this catalog is known to have all of a neighbour's.
func (n *News) includes(theirs *state) bool {
	_, ok := n.oldestMissed(theirs)
	return ok
}

// oldestMissed returns the oldest change, counted from 1, that a catalog lacks, if it is this one without some of the latest.
func (n *News) oldestMissed(theirs *state) (change uint64, ok bool) {
	if theirs.mass > n.order.mass {
		return 0, false
	}
	difference := n.order.digest
	words := difference[:(theirs.bytes+7)/8]
	if xor(words, theirs.digest[:len(words)]); firstBit(words, 0) >= 8*theirs.bytes {
		return 0, true
	}
	b := n.basisOf(len(words))
	return b.explain(difference[:b.words], 8*theirs.bytes, n.count-min(n.count, theirs.reach()))
}

// missedBy returns the changes that a neighbour lacks, if its catalog is this one without some of the latest.
func (n *News) missedBy(theirs state) (missed []change, ok bool) {
	for {
		number, ok := n.oldestMissed(&theirs)
		if !ok || number == 0 {
			return missed, ok
		}
		c := n.changes[(number-1)%rememberedChanges]
		effect := c.effect(n.Store.Entry(c.index).Key)
		xor(theirs.digest[:], effect[:])
		missed = append(missed, c)
	}
}
