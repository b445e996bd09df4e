package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// Write starts a write, which ends in one Result with the same id. The caller
// has checked the request against the limits of package item.
func (wr *Writer) Write(now time.Duration, id uint64, r Request) {
	wr.Now = now
	wr.begin(id, r)
}

// Signed says what this disk last signed under an idempotency key. That is noted before any other device can see it.
func (wr *Writer) Signed(idempotencyKey string) Signing {
	r, _ := wr.receipts.get(ReceiptName(idempotencyKey))
	return Signing{Version: r.version, Over: r.over, Created: r.created}
}

// Results returns the answers since the last call.
func (wr *Writer) Results() (results []Result) {
	results, wr.results = wr.results, nil
	return results
}

// Unsettled names the items that have a write under way, which may yet land above the version that a read gives.
func (wr *Writer) Unsettled() []string {
	var names []string
	for _, w := range wr.Writes {
		names = append(names, w.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Placings lists the writes that need the air now.
func (wr *Writer) Placings(yield func(holding.Placing) bool) {
	for _, w := range wr.Writes {
		if w.Placement != nil && !yield(wr.placingOf(w)) {
			return
		}
	}
}

// placingOf gives a write the deadline of the promise that hangs on it, if any.
func (wr *Writer) placingOf(w *write) holding.Placing {
	p := w.Placement
	placing := holding.Placing{Key: p.Key, Bytes: p.Sends, Write: true, Awaited: p.Awaited, Since: p.Began, By: wire.Never}
	if held := wr.HeldOf(w.key); held.Role == store.Pinned && held.Partner == 0 { // it stands in for that repair
		placing.By = held.Since + holding.RepairWithin
	} else if w.again != nil {
		placing.By = p.Began + holding.WriteWithin
	}
	return placing
}

// Risks gives a sentence for each thing that keeps writes from being saved.
func (wr *Writer) Risks() []string {
	if wr.Now < wr.keptOutUntil {
		return []string{"Writes with undated keys have lately been refused, since no device in reach has room for what they replace."}
	}
	return nil
}
