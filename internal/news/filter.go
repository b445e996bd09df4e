package news

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	maxFilterBytes = wire.MaxMessageBytes - 64
	// A full filter hides 1 in 60 of the versions that its sender lacks. The next has another salt.
	fullFilterBits, roomyFilterBits = 9, 12 // for each version
	filterProbes                    = 4
)

// filter is a Bloom filter of the versions that a device has in a range.
type filter struct {
	salt uint32
	bits []byte
}

func (f filter) probe(s slot, number int) (at int, bit byte) {
	place := hashOf(item.Key(s.hash)<<32|item.Key(f.salt), item.Version(number)) % uint32(8*len(f.bits))
	return int(place / 8), 1 << (place % 8)
}

func (f filter) add(s slot) {
	for number := range filterProbes {
		at, bit := f.probe(s, number)
		f.bits[at] |= bit
	}
}

func (f filter) has(s slot) bool {
	for number := range filterProbes {
		if at, bit := f.probe(s, number); f.bits[at]&bit == 0 {
			return false
		}
	}
	return true
}

// sendFilter says which versions this device has in a range that differs, from its top down to as far as one frame reaches.
func (n *News) sendFilter() {
	c := &n.compare
	slots, low := n.order.between(c.low, c.high), c.low
	if beyond := len(slots) - 8*maxFilterBytes/fullFilterBits; beyond > 0 {
		slots = slots[beyond:]
		low = slots[0].version
	}
	f := filter{n.Rand.Uint32(), make([]byte, min(len(slots)*roomyFilterBits/8+1, maxFilterBytes))}
	for _, s := range slots {
		if s.index != superseded {
			f.add(s)
		}
	}
	w := n.beginQuestion(c.high)
	w.Uint(uint64(low))
	w.Uint(uint64(low - c.low))
	w.Fixed(uint64(f.salt), 4)
	w.Raw(f.bits)
	n.Out.Add(wire.Filter, *w)
}

func (n *News) hearFilter(now time.Duration, from item.DeviceID, r *wire.Reader) {
	q, ours := n.hearQuestion(now, r)
	low := item.Version(r.Uint(uint64(q.high)))
	bottom := low - item.Version(r.Uint(uint64(low)))
	f := filter{uint32(r.Fixed(4)), r.Rest()}
	if !ours || !r.OK() || len(f.bits) == 0 {
		return
	}
	q.room = bulkNoticesPerRound // none of them is wasted
	_, rest := n.queueNewest(now, n.order.between(low, q.high), q, f.has)
	n.compare.zoom = &zoom{from, max(rest, low), bottom}
}
