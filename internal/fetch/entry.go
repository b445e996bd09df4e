package fetch

import (
	"math"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// An entry starts with a byte of flags, whose low bits count hops. A pull has its purpose in place of the last two flags.
const (
	hasBase = 1 << (5 + iota)
	longKey
	hurry
	lowBits      = hasBase - 1
	purposeShift = 6
)

// timeUnit is that of the durations in entries, which take a byte.
const timeUnit = 100 * time.Millisecond

func inUnits(d time.Duration) byte { return byte(min(max(d, 0)/timeUnit, math.MaxUint8)) }

// writeTarget names an item by the top of its key, unless that is ambiguous.
func (f *Fetcher) writeTarget(w *wire.Writer, t target, flags byte) {
	key := uint64(f.Store.Entry(t.index).Key)
	width := 4
	if _, ok := f.Store.FindPrefix(uint32(key>>32), 32); !ok {
		width, flags = 8, flags|longKey
	}
	if t.base != 0 {
		flags |= hasBase
	}
	w.Byte(flags)
	w.Fixed(key>>(64-8*width), width)
	if t.base != 0 {
		w.Fixed(uint64(t.base), 4)
	}
}

func (f *Fetcher) readTarget(r *wire.Reader) (t target, flags byte, known bool) {
	if flags = r.Byte(); flags&longKey != 0 {
		t.index, known = f.Store.Find(item.Key(r.Fixed(8)))
	} else {
		t.index, known = f.Store.FindPrefix(uint32(r.Fixed(4)), 32)
	}
	if flags&hasBase != 0 {
		t.base = transfer.Base(r.Fixed(4))
	}
	return t, flags, known && f.Store.Entry(t.index).Version > 0
}
