package fetch

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// Deltas of up to tossBytes that are worth tossReads are tossed over a link that costs tossCost or more.
const tossBytes, tossReads, tossCost = 12_000, 30, 3 * hopCost

// toss answers a seek with the deltas themselves. News gets across links on which an answer,
// a pull and a piece seldom all do, and it has put the seeker's copy out of use.
func (f *Fetcher) toss(now time.Duration, t target, to item.DeviceID, reads float32) {
	ref := f.ref(t.index)
	if bytes := f.Transfers.Offer(ref, t.base); bytes > 0 && bytes <= tossBytes && reads >= tossReads {
		f.Transfers.Ask(now, transfer.Request{Ref: ref, From: to, Base: t.base, Reads: reads, Quality: f.Links.Quality(now, to)})
		f.Count("deltas_tossed", 1)
	}
}

// answer schedules an answer to the trail's asker, if this device knows of a holder.
func (f *Fetcher) answer(now time.Duration, tr *trail) bool {
	holds := f.holds(tr.target)
	if !holds && (f.cost(now, tr) >= noRoute || now > tr.viaAt+hearsayLife) {
		return false
	}
	if now > tr.askedAt+answerFor || !holds && tr.via == tr.asker {
		return true
	}
	wait := gatherFor
	if tr.hurried {
		wait = f.patience()
	}
	wait = wait * time.Duration(max(len(f.Links.Neighbours()), usualNeighbours)) / usualNeighbours
	// The best link answers first, and holders before those who only know of one.
	delay := wire.Between(f.Rand, 0, wait) + wait*time.Duration(min(f.linkCost(now, tr.asker)-hopCost, 2*hopCost))/hopCost
	if !holds {
		if tr.viaAt >= tr.askedAt && f.Links.Linked(tr.via, tr.asker) {
			return true // the asker has heard the same
		} else if tr.viaAt < tr.askedAt {
			delay += wait
		}
	}
	tr.haveDue = min(tr.haveDue, now+delay)
	f.schedule(tr)
	return true
}

func (f *Fetcher) hearHave(now time.Duration, from item.DeviceID, r *wire.Reader) {
	t, _, known := f.readTarget(r)
	beyond, bytes := int(r.Byte()), 0
	if t.base != 0 {
		bytes = int(r.Uint(item.MaxBodyBytes))
	}
	if !r.OK() || !known {
		return
	}
	if beyond > 0 && t.base == 0 {
		f.Inventory.Lacks(from, t.index)
	}
	holds := f.holds(t)
	tr := f.find(t)
	if tr == nil && (holds || beyond >= noRoute) {
		return
	}
	tr = f.trail(now, t)
	mine := 0
	if !holds {
		if f.learn(now, tr, from, beyond) {
			if bytes > 0 {
				tr.bytes = bytes
			}
			f.answer(now, tr)
		}
		mine = f.cost(now, tr)
	}
	if beyond <= mine+hopCost/2 && (from == tr.asker || f.Links.Linked(from, tr.asker)) {
		tr.haveDue, tr.askedAt = wire.Never, wire.LongAgo
	}
}

func (f *Fetcher) sendHave(now time.Duration, tr *trail) {
	tr.haveDue, tr.askedAt = wire.Never, wire.LongAgo
	cost, bytes := 0, f.Transfers.Offer(f.ref(tr.index), tr.base)
	if bytes == 0 {
		cost, bytes = min(f.cost(now, tr), noRoute), tr.bytes
	}
	f.writeTarget(&f.haves.Writer, tr.target, 0)
	f.haves.Byte(byte(cost))
	if tr.base != 0 {
		f.haves.Uint(uint64(min(bytes, item.MaxBodyBytes)))
	}
	f.haves.End(f.Out)
	f.Count("haves", 1)
}
