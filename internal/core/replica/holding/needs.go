package holding

import (
	"iter"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Undoing a repeat takes two steps in its minute, a parcel and a write, and each gets WriteWithin.
const WriteWithin = RepairWithin / 3

// fairReads is what a step at that pace is worth. It must not follow the price of the air, which a backlog would drive up without end.
// At 5 it left large versions at home (journal/failing-together.md).
const fairReads = 40

// A top-up within freshFor of its write is worth freshReads. It completes that write, which went as a delta that the named members had no base for.
const freshFor, freshReads = 15 * time.Second, 10 * fairReads

// leastRisk is the lowest that does not sit out while the air is busy.
const leastRisk = 6 * time.Second

// Placing is a version that is on its way to another device.
type Placing struct {
	Key       item.Key      // under which it is pulled
	Bytes     int           // that it is likely to send
	Write     bool          // its owner has signed it, or may have to sign it again
	Awaited   bool          // by a client
	Idle      bool          // it is to take only air that nobody else wants
	Reads     float32       // unless 0, it ranks among copies as if it saved so many
	Queued    bool          // its request stands, though it is not repeated
	Since, By time.Duration // By is wire.Never if nothing is promised
	Risk      time.Duration // if it may be about to lose its holders, its rank among such
}

// Placings lists what needs the air now.
func (h *Holder) Placings() iter.Seq[Placing] {
	return func(yield func(Placing) bool) {
		for placing := range h.owner.Placings {
			if !yield(placing) {
				return
			}
		}
		for _, p := range h.spread.underWay {
			placing := Placing{Key: p.stagedKey, Bytes: p.Size, Queued: h.Placer.WaitsForAir(p), By: wire.Never}
			if b := h.Shelf.afresh(p.body); b.Partner == 0 {
				placing.Since, placing.By = b.Since, b.Since+RepairWithin
			} else if p.Motive == forDisplaced { // its owner may be waiting to put it back on top
				placing.Write, placing.Since, placing.By = true, p.Began, p.Began+WriteWithin
			} else if p.need.Pace == aim.Soon {
				placing.Risk, placing.Since, placing.By = max(p.need.Race, leastRisk), p.Began, p.Began // the loss may show at any moment
			} else if p.need.Pace == aim.Fair && h.Now < h.Store.Entry(b.Index).SavedAt+freshFor {
				placing.Reads = freshReads
			} else if p.need.Pace == aim.Fair {
				placing.Reads = fairReads
			} else if p.Motive == forThird {
				placing.Idle = p.need.Pace == aim.Idle && !p.ifHeard || h.spread.taken && !p.need.AtRisk
			}
			if !yield(h.Stretch(placing, p)) {
				return
			}
		}
	}
}

// Backlog is the bytes of the repairs that have yet to begin, and that no neighbour's copy will spare.
func (h *Holder) Backlog() int { return h.spread.backlog }
