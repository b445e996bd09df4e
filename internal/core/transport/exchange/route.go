package exchange

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A far read's want floods, but its item comes back along one route. Each sender addresses the neighbour from which the
// rest of the way takes least air. Only that one passes the item on, and it does so piece by piece.

// routeDeviations is slackDeviations on a route, where a second round at one hop holds up all that follow.
const routeDeviations = 2

// leg is this device's part in an item's route.
type leg struct {
	to     item.DeviceID   // or 0 if it has only overheard the item
	others []item.DeviceID // that are on the route. Any holder makes up for a link to one of them that has faded
	until  time.Duration   // after which the route has broken if the read still waits
}

// routed reports whether a want has been passed on for such a read.
func (x *Exchange) routed(now time.Duration, w *want) bool {
	return w.is(passed) && x.farReaching(now, w)
}

// farReaching reports whether a want is that of a read which gets a route. On busy air a brief one does not: each hop must then pay for itself.
func (x *Exchange) farReaching(now time.Duration, w *want) bool {
	return w.waits(now) && !w.inRush && (now < x.patientUntil || x.Air.Spare(now))
}

// nextHop returns the want of the neighbour through which a waiting read is nearest, or nil.
func (x *Exchange) nextHop(now time.Duration, e *entry) (next *want) {
	taken, least := x.legs[e.index], float32(math.MaxFloat32)
	own := least // the way from here
	for at := range e.wants {
		w := &e.wants[at]
		if !w.waits(now) || now >= w.until {
			continue
		}
		l := x.audience.byID.Get(w.from)
		if l == nil || l.quality < worstLink {
			continue
		}
		way := float32(w.way) + hopAir(l) - l.quality // of equal ways, the better link
		open := w.stands(now) && !l.holds(e.index) && (!w.is(passed) || now >= taken.until || w.from == taken.to || slices.Contains(taken.others, w.from))
		if own = min(own, way); open && way < least {
			next, least = w, way
		}
	}
	if next != nil && float32(next.way) >= own {
		return nil // it is no nearer
	}
	return next
}

// offRoute reports whether a want is not for a plan to meet, since the item has a route.
func (x *Exchange) offRoute(now time.Duration, e *entry, w *want) bool {
	if w.waits(now) && x.relayOf(e) != nil {
		return true
	}
	return w.is(passed) && (x.farReaching(now, w) || now < x.legs[e.index].until) && w != x.nextHop(now, e)
}

// hopAir is what a link adds to a want's way.
func hopAir(l *listener) float32 { return goodHop / min(l.quality*l.quality/(sureLink*sureLink), 1) }

// routePieces is piecesFor on a route.
func routePieces(needed int, quality float32) int {
	q := float64(min(max(quality, worstLink), 0.98))
	return int((float64(needed)+routeDeviations*math.Sqrt(float64(needed)*(1-q)))/q + 0.4)
}

// takeLeg has this device serve far reads of an item through one neighbour only, or through none, for as long as the item may take to arrive.
func (x *Exchange) takeLeg(now time.Duration, e *entry, to item.DeviceID) {
	const hops = 8
	if now >= x.legs[e.index].until {
		maps.DeleteFunc(x.legs, func(_ store.Index, l leg) bool { return now >= l.until })
	}
	airtime := time.Duration(transfer.Pieces(x.wholeBytes(e.index))) * x.Air.FrameTime()
	x.legs[e.index] = leg{to, x.legs[e.index].others, now + x.Air.Period() + hops*airtime}
}

// noteLeg follows up a piece that this device has sent.
func (x *Exchange) noteLeg(now time.Duration, e *entry, to item.DeviceID) {
	if slices.ContainsFunc(e.wants, func(w want) bool { return w.from == to && x.routed(now, &w) }) {
		x.takeLeg(now, e, to)
	}
}

// pacedAt returns when the job may send its next piece. Relays are paced by what comes to them, and on a short route all hops sense each other.
func (x *Exchange) pacedAt(now time.Duration) time.Duration {
	const shortRoute = 3 * goodHop
	if j := x.sending.job; j != nil && slices.ContainsFunc(j.entry.wants, func(w want) bool { return w.from == j.to && w.way >= shortRoute }) {
		return x.Air.RouteTurn(now, float32(x.Links.Quality(j.to)))
	}
	return wire.LongAgo
}

// followRoute takes note of a piece that may be on a route. It reports whether its sender works with this device, and
// not against it, and whether it is further down the route.
func (x *Exchange) followRoute(now time.Duration, heard transfer.Airing) (partner, onward bool) {
	if heard.Rider || heard.Delta || heard.Grade >= air.Urgent {
		return false, false
	}
	i, known := x.Store.Find(heard.Key)
	e := x.table.find(i)
	if !known || e == nil || x.ref(i) != heard.Ref {
		return false, false
	}
	taken := x.legs[i]
	onRoute := now < taken.until && taken.to != 0
	switch {
	case heard.For(x.Self):
		if !onRoute {
			delete(x.legs, i)
		}
		if partner = x.relay(now, e, heard); partner || heard.Relayed {
			x.giveReceipt(heard)
		}
		return partner, false
	case onRoute:
		return heard.Relayed, heard.Relayed
	case slices.ContainsFunc(e.wants, func(w want) bool { return x.routed(now, &w) }) && !x.endsAt(now, e, heard):
		x.takeLeg(now, e, 0)
		taken = x.legs[i]
		for _, w := range e.wants {
			if (heard.For(w.from) || heard.Relayed && w.from == heard.From) && !slices.Contains(taken.others, w.from) {
				taken.others = append(taken.others, w.from)
			}
		}
		x.legs[i] = taken
	}
	return false, false
}

// endsAt reports whether a piece is for a neighbour that has asked on its own behalf.
func (x *Exchange) endsAt(now time.Duration, e *entry, heard transfer.Airing) bool {
	return slices.ContainsFunc(e.wants, func(w want) bool { return heard.For(w.from) && !w.waits(now) })
}

// relay passes on a piece that was meant for this device, and reports whether it does. Over two hops that would gain nothing, since only one can send at a time.
func (x *Exchange) relay(now time.Duration, e *entry, heard transfer.Airing) bool {
	es, r := &x.errands, x.relayOf(e)
	if r == nil {
		w := x.nextHop(now, e)
		if w == nil || !x.routed(now, &e.told) || w.way >= e.told.way || !w.is(passed) && !heard.Relayed || w.from == heard.From ||
			len(es.list) >= maxErrands || x.Host.Withholds(e.index) {
			return false
		}
		stream := x.Transfers.Relay(heard.Ref)
		if stream == nil {
			return false
		}
		needs := transfer.Pieces(stream.Bytes())
		stream.Left = routePieces(needs, x.audience.byID.Get(w.from).quality)
		r = &errand{Ref: heard.Ref, relayed: e, to: w.from, since: now, stream: stream}
		es.list = append(es.list, r)
	}
	r.grade, r.until = heard.Grade, now+errandLife
	x.takeLeg(now, e, r.to)
	return true
}

// relayReady reports whether a relay has a piece to send. It ends one that is of no more use.
func (x *Exchange) relayReady(now time.Duration, r *errand) bool {
	e, l := r.relayed, x.audience.byID.Get(r.to)
	if l == nil || l.holds(e.index) || x.Host.Withholds(e.index) {
		r.until = wire.LongAgo
		return false
	}
	return x.Transfers.Ready(now, r.stream)
}

// relayOf returns the errand that passes an item on, or nil.
func (x *Exchange) relayOf(e *entry) *errand {
	for _, r := range x.errands.list {
		if r.relayed == e {
			return r
		}
	}
	return nil
}

// endRelay takes the next hop's want as met. If it is not, that one asks again.
func (x *Exchange) endRelay(now time.Duration, r *errand) {
	x.errands.list = slices.DeleteFunc(x.errands.list, func(other *errand) bool { return other == r })
	r.relayed.withdraw(now, r.to)
	x.offer(r.relayed)
}

func (x *Exchange) sendRelayed(now time.Duration, r *errand, grade, next air.Grade) {
	sent := x.Transfers.Send(r.stream, grade, next, r.to, nil)
	x.Air.Sent(now, sent.Label)
	x.Air.OnRoute(now)
	x.noteChunk(now, sent)
	x.takeLeg(now, r.relayed, r.to)
	if x.sending.airedAt, r.until = now, now+errandLife; r.stream.Left <= 0 {
		x.endRelay(now, r)
	}
}
