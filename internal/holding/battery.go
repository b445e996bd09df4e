package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/holding/aim"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// LowWithin of its end a device counts as no holder. That is time enough for a whole crew to hand over on busy air.
const LowWithin = 15 * time.Minute

// EndsAt says when this device's battery will be empty or it will be switched off, or wire.Never.
func (h *Holder) EndsAt(now, at time.Duration) {
	h.Now, h.Shelf.burdens.endsAt = now, at
	h.lookAgain()
}

func (h *Holder) lookAgain() {
	h.spread.settled = false
	h.reviewBy(h.Now)
}

// HandedOver reports whether it has since done what it can for the versions that would be left on one device, or on none.
func (h *Holder) HandedOver() bool { return h.spread.settled }

func (bs *burdens) isLow() bool { return bs.endsAt <= bs.Now+LowWithin }

// writeEnd tells the seconds that a low device has left, plus 1. Any other tells 0.
func (bs *burdens) writeEnd(w *wire.Writer) {
	if bs.isLow() {
		w.Uint(uint64(max(bs.endsAt-bs.Now, 0)/time.Second) + 1)
	} else {
		w.Uint(0)
	}
}

// isSettled reports whether no version that is at risk is being placed, or waits for a survey's answers.
func (s *spread) isSettled(jobs []job) bool {
	atRisk := func(n aim.Need) bool { return n.AtRisk || n.Step == aim.Second }
	return !slices.ContainsFunc(s.underWay, func(p *Placement) bool { return atRisk(p.need) }) &&
		!slices.ContainsFunc(jobs, func(j job) bool { return atRisk(j.Need) && s.Now < s.surveys.findings[s.idOf(j.Body)].waitUntil })
}

// Amount is so many saved versions.
type Amount struct {
	Items int
	Bytes int64
}

func (a *Amount) add(b store.Body) { a.Items, a.Bytes = a.Items+1, a.Bytes+int64(b.Bytes) }

// onlyHere returns what would be lost with this device, unless there are copies that it does not know of.
func (s *spread) onlyHere() (only Amount) {
	for _, b := range s.shelf.Bodies() {
		if s.needsTwo(b) && !s.Store.Entry(b.Index).Deleted && !slices.ContainsFunc(s.shelf.others(b), s.shelf.lasts) && !s.Chunks.Lacks(b) {
			only.add(b)
		}
	}
	return only
}
