package emu

import (
	"iter"
	"math"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// claim is what a device has said of its holdings and its group.
type claim struct {
	At     time.Duration
	Device int
	// Holdings are packed, with the items' numbers. A doubt changes thousands on every device at once,
	// and the frames behind them would wait while they were encoded one by one.
	Holdings []byte
	Regroups int
}

const (
	pinnedBit = 1 << (4 + iota)
	fetchedBit
)

// packHoldings leaves out the items that are not the scenario's.
func packHoldings(d *district.District, holdings []core.Holding) []byte {
	var w wire.Writer
	for _, h := range holdings {
		i, ok := d.ItemOf(h.Key)
		if !ok {
			continue
		}
		state := byte(h.State)
		if h.Pinned {
			state |= pinnedBit
		}
		if h.Fetched {
			state |= fetchedBit
		}
		w.Uint(uint64(i))
		w.Uint(uint64(h.Version))
		w.Byte(state)
	}
	return w
}

// holdings yields each item's number and its change, which has no key. It ends at a number that is not below items.
func (c *claim) holdings(items int) iter.Seq2[int, core.Holding] {
	return func(yield func(int, core.Holding) bool) {
		for r := wire.NewReader(c.Holdings); r.More(); {
			i, version, state := int(r.Uint(math.MaxInt32)), item.Version(r.Uint(math.MaxUint64)), r.Byte()
			h := core.Holding{Version: version, State: core.HoldingState(state % pinnedBit), Pinned: state&pinnedBit != 0, Fetched: state&fetchedBit != 0}
			if !r.OK() || i >= items || !yield(i, h) {
				return
			}
		}
	}
}
