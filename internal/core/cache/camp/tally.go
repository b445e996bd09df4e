package camp

import (
	"cmp"
	"math"
	"slices"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxCounts bounds a tally, and so keeps it within a note. The least read items are left out.
	maxCounts = 32768
	// A count's level rises by levelsPerOctave as one more than its reads doubles. A byte then holds up to 62,000 reads.
	levelsPerOctave = 16
	topBits         = 32
)

// count is the reads of the item whose key begins with top.
type count struct {
	top   uint32
	level float32
}

func levelOf(reads float32) float32 {
	return float32(min(levelsPerOctave*math.Log2(1+float64(reads)), math.MaxUint8))
}

func (c count) reads() float32 { return float32(math.Exp2(float64(c.level)/levelsPerOctave) - 1) }

// tally has counts in rising order of their tops. It takes about four bytes an item.
type tally []count

func byTop(a, b count) int { return cmp.Compare(a.top, b.top) }

// tallyOf counts the items of a catalog.
func tallyOf(catalog *store.Store, reads func(i int) float32) (t tally) {
	for i := range catalog.Len() {
		if level := levelOf(reads(i)); level >= 0.5 {
			t = append(t, count{uint32(catalog.Entry(store.Index(i)).Key >> (64 - topBits)), level})
		}
	}
	slices.SortStableFunc(t, byTop)
	return slices.CompactFunc(t, func(a, b count) bool { return a.top == b.top }).trimmed()
}

func (t tally) trimmed() tally {
	if len(t) > maxCounts {
		slices.SortStableFunc(t, func(a, b count) int { return cmp.Compare(b.level, a.level) })
		t = t[:maxCounts]
		slices.SortFunc(t, byTop)
	}
	return t
}

// in yields the reads of those items that a catalog has.
func (t tally) in(catalog *store.Store) func(yield func(int, float32) bool) {
	return func(yield func(int, float32) bool) {
		for _, c := range t {
			if i, known := catalog.FindPrefix(c.top, topBits); known && !yield(int(i), c.reads()) {
				return
			}
		}
	}
}

// write takes the rest of a message.
func (t tally) write(w *wire.Writer) {
	var next uint64
	for _, c := range t {
		if level := byte(c.level + 0.5); level > 0 {
			w.Uint(uint64(c.top) - next)
			w.Byte(level)
			next = uint64(c.top) + 1
		}
	}
}

// readTally returns nil if any of it makes no sense.
func readTally(r *wire.Reader) (t tally) {
	for next := uint64(0); r.More(); next++ {
		if next += r.Uint(math.MaxUint32); next > math.MaxUint32 || len(t) == maxCounts {
			r.Fail()
		}
		t = append(t, count{uint32(next), float32(r.Byte())})
	}
	if !r.OK() {
		return nil
	}
	return t
}
