package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// LowWithin of its end a device counts as no holder. That is time enough for a whole crew to hand over on busy air.
const LowWithin = 15 * time.Minute

// EndsAt says when this device's battery will be empty or it will be switched off, or wire.Never.
func (h *Holder) EndsAt(now, at time.Duration) {
	h.Now, h.Shelf.neighbours.endsAt = now, at
	h.LookAgain()
}

// LookAgain has the next step look for versions that lack holders.
func (h *Holder) LookAgain() {
	h.spread.settled = false
	h.reviewBy(h.Now)
}

// HandedOver reports whether it has since done what it can for the versions that would be left on one device, or on none.
func (h *Holder) HandedOver() bool { return h.spread.settled }

// isLow is always true of a device in memory, which may lose all at any time.
func (ns *neighbours) isLow() bool { return ns.inMemory || ns.endsAt <= ns.Now+LowWithin }

// left is how long a low device lasts.
func (ns *neighbours) left() time.Duration { return min(ns.endsAt, ns.Now+LowWithin) - ns.Now }

// writeEnd tells the seconds that a low device has left, plus 1. Any other tells 0.
func (ns *neighbours) writeEnd(w *wire.Writer) {
	if ns.isLow() {
		w.Uint(uint64(max(ns.left(), 0)/time.Second) + 1)
	} else {
		w.Uint(0)
	}
}

func (b *neighbour) readEnd(r *wire.Reader, now time.Duration) {
	left := time.Duration(r.Uint(uint64(LowWithin/time.Second)+1)) * time.Second
	b.low, b.endsAt = left > 0, now+left
}

// isSettled reports whether nothing more can be done for the versions that are at risk. One that only waits for its turn is not settled.
func (s *spread) isSettled(jobs []job) bool {
	atRisk := func(n aim.Need) bool { return n.AtRisk || n.Step == aim.Second }
	if slices.ContainsFunc(s.underWay, func(p *Placement) bool { return atRisk(p.need) }) {
		return false
	}
	unmeasured := s.Now < s.StartedAt+claimsWithin && !s.Host.Alone() && !slices.ContainsFunc(s.peers, func(p Peer) bool { return p.Quality >= usableLink })
	return !slices.ContainsFunc(jobs, func(j job) bool {
		if _, failed := s.resting[s.attemptAt(j.Body, j.Need)]; failed || !atRisk(j.Need) || j.Step == aim.Third && (s.handover.spares(j) || s.Host.Twin() || s.Store.Hung()) {
			return false
		}
		return unmeasured || s.prepare(j, s.peers) != nil
	})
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
		if s.needsTwo(b) && !s.Store.Entry(b.Index).Deleted && s.shelf.keepers(b, runs, Anyone) == 0 && !s.Chunks.Lacks(b) {
			only.add(b)
		}
	}
	return only
}
