package uplink

import (
	"hash/crc32"
	"math"

	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/wire"
)

// A long list of revoked devices would stall a slow link. So a hello only sums it up, and the end that has
// more sends it in parts, as the path takes them and ahead of all that it has to tell.

const radioKeyBytes = 32

func isLong(list identity.List) bool { return len(list.Bytes) >= wire.MaxMessageBytes }

// sumUp writes less than a radio key, by which it is told from a list.
func sumUp(w *wire.Writer, list identity.List) {
	w.Uint(uint64(list.Keys()))
	w.Fixed(uint64(crc32.ChecksumIEEE(list.Bytes)), 4)
}

// hearSum leaves a rival of the same length to be sent, so that it is refused.
func (u *Uplinks) hearSum(l *link, r *wire.Reader) {
	keys, sum, list := int(r.Uint(math.MaxInt32)), uint32(r.Fixed(4)), u.Guard.List()
	if keys != list.Keys() || sum == crc32.ChecksumIEEE(list.Bytes) {
		l.greeting.revokedKeys = max(l.greeting.revokedKeys, keys)
	}
}

// tellList adds the next part, if there is one, and reports whether more are to come.
func (l *link) tellList(d *draft) bool {
	g := &l.greeting
	if len(g.unsent) > 0 && len(l.errands) == 0 && !l.full() && d.room() > 0 {
		size := min(len(g.unsent), d.room())
		var w wire.Writer
		w.Uint(uint64(len(g.unsent) - size))
		w.Raw(g.unsent[:size])
		d.add(kindListPart, w)
		g.unsent = g.unsent[size:]
	}
	return len(g.unsent) > 0
}

func (u *Uplinks) hearListPart(l *link, r *wire.Reader) {
	g, left := &l.greeting, r.Uint(MaxPacketBytes)
	if g.arrived = append(g.arrived, r.Rest()...); len(g.arrived) > MaxPacketBytes {
		r.Fail()
	} else if left == 0 && r.OK() {
		whole := wire.NewReader(g.arrived)
		g.arrived = nil
		u.hearRevocation(l, &whole)
	}
}
