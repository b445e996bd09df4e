package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	maxFilterBytes = wire.MaxMessageBytes - 64
	// A full filter hides 1 in 60 of the versions that its sender lacks. The next has another salt.
	fullFilterBits, roomyFilterBits = 9, 12 // for each version
	filterProbes                    = 4
	maxFiltered                     = 8 * maxFilterBytes / fullFilterBits
	// noticesPerAnswer lets the asker turn to another neighbour, and say what it has overheard meanwhile.
	noticesPerAnswer = 2000
)

// filter is a Bloom filter of the versions that a device has in a range.
type filter struct {
	salt uint32
	bits []byte
}

func (f filter) probe(id uint64, number int) (at int, bit byte) {
	place := item.Scramble(id+uint64(f.salt)+uint64(number)) % uint64(8*len(f.bits))
	return int(place / 8), 1 << (place % 8)
}

func (f filter) add(id uint64) {
	for number := range filterProbes {
		at, bit := f.probe(id, number)
		f.bits[at] |= bit
	}
}

func (f filter) has(id uint64) bool {
	for number := range filterProbes {
		if at, bit := f.probe(id, number); f.bits[at]&bit == 0 {
			return false
		}
	}
	return true
}

func (n *News) idIn(s slot) uint64 { return item.VersionHash(n.Store.Entry(s.index).Key, s.version) }

// sendFilter says which versions this device has, from high down to as far as one frame reaches, and returns how far that is.
func (n *News) sendFilter(now time.Duration, to item.DeviceID, high bound, probe bool) bound {
	items, low := n.order.between(bottom, high), bottom
	if beyond := len(items) - maxFiltered; beyond > 0 {
		items = items[beyond:]
		low = n.order.slot(items[0]).bound()
	}
	f := filter{n.Rand.Uint32(), make([]byte, min(len(items)*roomyFilterBits/8+1, maxFilterBytes))}
	for _, i := range items {
		f.add(n.idIn(n.order.slot(i)))
	}
	w := n.beginQuestion(to)
	high.write(w)
	low.write(w)
	w.Uint(uint64(len(items)<<1 | b2i(probe)))
	w.Fixed(uint64(f.salt), 4)
	w.Raw(f.bits)
	n.noteBacklog(now, !n.start.level)
	n.ask(now, wire.Filter, w, 0)
	return low
}

// hearFilter answers with the versions that the filter lacks, newest first.
func (n *News) hearFilter(now time.Duration, from item.DeviceID, r *wire.Reader) {
	q := readQuestion(from, r)
	high := readBound(r, aboveAll)
	low := readBound(r, high)
	listed := int(r.Uint(2*maxFiltered + 1))
	unmatched, probe := listed>>1, listed&1 != 0
	f := filter{uint32(r.Fixed(4)), r.Rest()}
	if !r.OK() || len(f.bits) == 0 {
		return
	}
	if n.noteBacklog(now, q.starting); !n.takeQuestion(now, q) {
		return
	}
	if probe && n.order.copied {
		n.passProbe(now, from)
	}
	items := n.order.between(low, high)
	if n.offersStream(now, from, offer{stretch{low, high}, len(items)}, unmatched) {
		return
	}
	var lacked []store.Index
	for at, i := range slices.Backward(items) {
		s := n.order.slot(i)
		if len(lacked) >= noticesPerAnswer && s.bound() != n.order.slot(items[at+1]).bound() {
			low, unmatched = n.order.slot(items[at+1]).bound(), 0
			break
		}
		if f.has(n.idIn(s)) {
			unmatched--
		} else {
			lacked = append(lacked, i)
		}
	}
	// After a split each side lacks much, whichever has more mass.
	if n.answer(now, q, lacked, low); unmatched >= manyDifferences {
		n.askBack(now, from)
	}
}
