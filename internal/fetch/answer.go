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
		f.Transfers.Ask(now, transfer.Request{Ref: ref, From: to, Base: t.base, Reads: reads, Quality: f.Links.Quality(to)})
		f.Count("deltas_tossed", 1)
	}
}

// knowsHolder reports whether this device holds a target, or has a way to a holder that was seen within life.
func (f *Fetcher) knowsHolder(now time.Duration, tr *trail, life time.Duration) bool {
	return f.holds(tr.target) || now <= tr.seenAt+life && f.cost(now, tr) < noRoute
}

// answer schedules an answer to the trail's asker, if it still waits for one. This device must know a holder.
func (f *Fetcher) answer(now time.Duration, tr *trail) {
	holds := f.holds(tr.target)
	if now > tr.askedAt+answerFor || !holds && tr.via == tr.asker {
		return
	}
	wait := gatherFor
	if tr.hurried {
		wait = f.patience()
	}
	wait = wait * time.Duration(max(len(f.Links.Neighbours()), usualNeighbours)) / usualNeighbours
	// The best link answers first, and holders before those who only know of one.
	delay := wire.Between(f.Rand, 0, wait) + wait*time.Duration(min(f.linkCost(tr.asker)-hopCost, 2*hopCost))/hopCost
	if !holds && tr.viaAt < tr.askedAt {
		delay += wait
	} else if !holds && f.Links.Linked(tr.via, tr.asker) {
		return // the asker has heard the same
	}
	if !holds && delay > answerFor && f.crowded() {
		return // others are better placed
	}
	tr.haveDue, tr.haveRepeats = min(tr.haveDue, now+delay), f.repeatsFor(now, tr.hurried)
	f.schedule(tr)
}

// tell says at once where the trail leads, or that it ends here.
func (f *Fetcher) tell(now time.Duration, tr *trail) {
	tr.haveDue, tr.haveRepeats = now, repeats{}
	f.schedule(tr)
}

func (f *Fetcher) hearHave(now time.Duration, from item.DeviceID, r *wire.Reader) {
	t, _, known := f.readTarget(r)
	w, bytes := way{int(r.Byte()), now}, 0
	if w.beyond > 0 {
		w.seenAt -= time.Duration(r.Byte()) * timeUnit
	}
	if t.base != 0 {
		bytes = int(r.Uint(item.MaxBodyBytes))
	}
	if !r.OK() || !known {
		return
	}
	if w.beyond > 0 && t.base == 0 {
		f.Inventory.Lacks(from, t.index)
	}
	holds := f.holds(t)
	if f.find(t) == nil && (holds || w.beyond >= noRoute) {
		return
	}
	tr, mine := f.trail(now, t), 0
	if from == tr.asker {
		tr.answerTaken()
	}
	if !holds {
		if f.learn(now, tr, from, w) {
			if bytes > 0 {
				tr.bytes = bytes
			}
			if f.knowsHolder(now, tr, sourceLife) {
				f.answer(now, tr)
			}
		}
		mine = f.cost(now, tr)
	}
	if w.beyond <= mine+hopCost/2 && (from == tr.asker || f.Links.Linked(from, tr.asker)) {
		tr.haveDue, tr.askedAt = wire.Never, wire.LongAgo
	}
}

func (f *Fetcher) sendHave(now time.Duration, tr *trail) {
	tr.haveDue, tr.askedAt = f.repeatAt(now, &tr.haveRepeats), wire.LongAgo
	cost, bytes := 0, f.Transfers.Offer(f.ref(tr.index), tr.base)
	if bytes == 0 {
		cost, bytes = min(f.cost(now, tr), noRoute), tr.bytes
	}
	if cost > 0 && cost < noRoute {
		tr.told.add(now, way{cost, tr.seenAt})
	}
	f.writeTarget(&f.haves.Writer, tr.target, 0)
	if f.haves.Byte(byte(cost)); cost > 0 {
		f.haves.Byte(inUnits(now - tr.seenAt + timeUnit - 1)) // rounded up, so that no way gets younger
	}
	if tr.base != 0 {
		f.haves.Uint(uint64(min(bytes, item.MaxBodyBytes)))
	}
	f.haves.End(f.Out)
	f.Count("haves", 1)
}
