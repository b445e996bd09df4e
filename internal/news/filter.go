package news

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	maxFilterBytes = wire.MaxMessageBytes - 64
	// A full filter hides 1 in 60 of the versions that its sender lacks. The next has another salt.
	fullFilterBits, roomyFilterBits = 9, 12 // for each version
	filterProbes                    = 4
	maxFiltered                     = 8 * maxFilterBytes / fullFilterBits
	// A filter of the youngest versions goes back at most youngFor. Two devices' ages differ by up to ageSlack.
	youngFor, ageSlack = time.Minute, time.Second
	// noticesPerAnswer lets the asker turn to another neighbour, and say what it has overheard meanwhile.
	noticesPerAnswer = 2000

	aboveAll = item.MaxVersion + 1
)

// filter is a Bloom filter of the versions that a device has in a range.
type filter struct {
	salt uint32
	bits []byte
}

func (f filter) probe(s slot, number int) (at int, bit byte) {
	place := scramble(uint64(s.hash)<<32|uint64(f.salt+uint32(number))) % uint64(8*len(f.bits))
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

// sendRange says which versions this device has, from where the last answer ended down to as far as one frame reaches.
func (n *News) sendRange(now time.Duration) {
	high := cmp.Or(n.compare.high, aboveAll)
	slots, low := n.order.between(0, high), item.Version(0)
	if beyond := len(slots) - maxFiltered; beyond > 0 {
		slots = slots[beyond:]
		low = slots[0].version
	}
	n.sendFilter(now, slots, uint64(high), uint64(low))
}

// sendYoungest says which of the versions saved lately this device has. Unlike their numbers, their ages do not depend on clocks.
func (n *News) sendYoungest(now time.Duration) {
	span := youngFor
	slots := n.savedSince(now - span)
	for len(slots) > maxFiltered {
		span = span * 7 / 8
		slots = slices.DeleteFunc(slots, func(s slot) bool { return n.Store.Entry(s.index).SavedAt <= now-span })
	}
	n.sendFilter(now, slots, 0, uint64(max(span-ageSlack, 0)/time.Second))
}

func (n *News) savedSince(at time.Duration) (slots []slot) {
	for i := range store.Index(n.Store.Len()) {
		if e := n.Store.Entry(i); e.SavedAt > at && n.order.version(i) > 0 {
			slots = append(slots, slot{e.Version, hashOf(e.Key, e.Version), i})
		}
	}
	return slots
}

// sendFilter sends a filter of the versions from low up to high or, if high is 0, of those saved in the last low seconds.
func (n *News) sendFilter(now time.Duration, slots []slot, high, low uint64) {
	f := filter{n.Rand.Uint32(), make([]byte, min(len(slots)*roomyFilterBits/8+1, maxFilterBytes))}
	listed := 0
	for _, s := range slots {
		if s.index != superseded {
			f.add(s)
			listed++
		}
	}
	w := n.beginQuestion()
	w.Uint(high)
	w.Uint(low)
	w.Uint(uint64(listed))
	w.Fixed(uint64(f.salt), 4)
	w.Raw(f.bits)
	n.ask(now, wire.Filter, w, 0)
}

// hearFilter answers with the versions that the filter lacks, newest first.
func (n *News) hearFilter(now time.Duration, from item.DeviceID, r *wire.Reader) {
	q := readQuestion(from, r)
	high := item.Version(r.Uint(uint64(aboveAll)))
	low := item.Version(r.Uint(cmp.Or(uint64(high), uint64(youngFor/time.Second))))
	unmatched := int(r.Uint(maxFiltered))
	f := filter{uint32(r.Fixed(4)), r.Rest()}
	if !r.OK() || len(f.bits) == 0 || !n.takeQuestion(now, q) {
		return
	}
	var slots []slot
	if high != 0 {
		slots = n.order.between(low, high)
	} else {
		slots, low = n.savedSince(now-time.Duration(low)*time.Second), 0
		slices.SortFunc(slots, byVersion)
	}
	var lacked []store.Index
	for at, s := range slices.Backward(slots) {
		if len(lacked) >= noticesPerAnswer && s.version < slots[at+1].version {
			low, unmatched = slots[at+1].version, 0
			break
		}
		switch {
		case s.index == superseded:
		case f.has(s):
			unmatched--
		default:
			lacked = append(lacked, s.index)
		}
	}
	// After a split each side lacks much, whichever has more mass.
	if n.answer(now, q, lacked, low); unmatched >= manyDifferences {
		n.askBack(now, from)
	}
}
