package core

import (
	"math/bits"
	"time"

	"example.com/cairn/internal/demand"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// A slice holds between half of this many items and all, on average.
	sliceItems   = 192
	maxSliceBits = 16
	// summaryEvery is the least time between slices in one place.
	summaryEvery = 500 * time.Millisecond
)

// summaries pass on the popularity of one slice of the keys at a time.
type summaries struct {
	at    time.Duration // of the latest sent or heard
	next  item.Key
	items []store.Index
}

func (n *Node) slice(from item.Key, width int) (items []store.Index, check uint64) {
	s := &n.summaries
	n.noteNewItems()
	s.items = n.store.Slice(s.items[:0], from, width)
	for _, i := range s.items {
		check ^= uint64(n.store.Entry(i).Key)
	}
	s.at, s.next = n.now, (from|^item.Key(0)>>width)+1
	return s.items, check & 0xffff
}

func (n *Node) writePopularity(w *wire.Writer) {
	s := &n.summaries
	if n.now < s.at+summaryEvery {
		return
	}
	from, width := s.next, bits.Len(uint(n.store.Len()/sliceItems))
	items, check := n.slice(from, width)
	w.Byte(byte(width))
	w.Fixed(uint64(from>>48), 2)
	w.Fixed(check, 2)
	for _, i := range items {
		w.Byte(byte(n.demand.Level(int(i))))
	}
}

func (n *Node) hearPopularity(r *wire.Reader) {
	width, from, check, levels := int(r.Byte()), item.Key(r.Fixed(2)<<48), r.Fixed(2), r.Rest()
	if !r.OK() || width > maxSliceBits {
		return
	}
	if items, mine := n.slice(from, width); mine == check && len(items) == len(levels) {
		for at, i := range items {
			n.demand.Hear(int(i), demand.Level(levels[at]))
		}
	}
}
