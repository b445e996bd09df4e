package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// At gives the writer the time of the call that follows.
func (wr *Writer) At(now time.Duration, wall time.Time) *Writer {
	wr.Now, wr.Wall = now, wall
	return wr
}

// Results returns the answers since the last call.
func (wr *Writer) Results() (results []Result) {
	results, wr.results = wr.results, nil
	return results
}

// Unsettled names the items that have a write under way, which may yet land above the version that a read gives.
func (wr *Writer) Unsettled() []string {
	var names []string
	for _, w := range wr.writes {
		if w.isDriven() {
			names = append(names, w.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Placings lists the writes that need the air now.
func (wr *Writer) Placings(yield func(holding.Placing) bool) {
	for _, w := range wr.writes {
		if w.placement != nil && !yield(wr.placingOf(w)) {
			return
		}
	}
}

// placingOf gives a write the deadline of the promise that hangs on it, if any.
func (wr *Writer) placingOf(w *write) holding.Placing {
	p := w.placement
	placing := holding.Placing{Key: p.Key, Bytes: p.Sends, Write: true, Awaited: p.Awaited, Since: p.Began, By: wire.Never}
	if held := wr.HeldOf(w.key); held.Role == store.Pinned && held.Partner == 0 { // it stands in for that repair
		placing.By = held.Since + holding.RepairWithin
	} else if w.again != nil {
		placing.By = p.Began + holding.WriteWithin
	}
	return wr.Stretch(placing, p)
}
