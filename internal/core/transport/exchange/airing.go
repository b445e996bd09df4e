package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// objectEvery is the pieces after which an objection is taken to be lost.
const objectEvery = 8

// spendShare is the part of a run that a bystander hears, at the least.
const spendShare = 0.6

// A run that a read waits for has been broken off after awaitedSilence. Its deadline is no later on a slow channel.
const awaitedSilence = 750 * time.Millisecond

// airing is a run of pieces from one sender.
type airing struct {
	transfer.Airing
	entry     *entry // nil for an item that is not in the catalog
	pieces    int
	at        time.Duration
	overtaken bool // another sender has since finished the same version, so this one will not go on
}

// Aired takes note of a piece that a neighbour has sent.
func (x *Exchange) Aired(now time.Duration, heard transfer.Airing) {
	partner, onward := x.followRoute(now, heard)
	if x.sending.airedAt = now; partner {
		x.Air.Heard(now, heard.From, heard.Label, 0)
		x.Air.OnRoute(now)
	} else if !heard.Rider {
		x.Air.Heard(now, heard.From, heard.Label, x.Overlap(heard.From))
		x.noteChunk(now, heard)
		x.notePlaced(heard.Grade)
	}
	if onward {
		return
	}
	at := slices.IndexFunc(x.airings, func(a airing) bool { return a.Ref == heard.Ref && a.From == heard.From })
	if at < 0 {
		a := airing{}
		if i, known := x.Store.Find(heard.Key); known {
			a.entry = x.table.entry(i)
			a.entry.onAir++
		}
		at, x.airings = len(x.airings), append(x.airings, a)
	}
	for other := range x.airings {
		if b := &x.airings[other]; b.Ref == heard.Ref && b.Delta == heard.Delta {
			b.overtaken = other != at && (b.overtaken || heard.Ending)
		}
	}
	a := &x.airings[at]
	if a.Airing, a.at, a.pieces = heard, now, a.pieces+1; a.entry != nil {
		a.entry.airedAt, a.entry.inVain = now, 0
		if x.audience.member(heard.From) {
			a.entry.pool.added(heard.Index)
		}
		x.giveWay(now, a)
		if a.pieces%objectEvery == 1 && heard.For(x.Self) && !heard.Ending && !heard.Delta && heard.Grade < air.Urgent && !x.audience.member(heard.From) {
			x.object(now, a.entry)
		}
	}
}

// object tells a sender in another group that this one has the item already.
func (x *Exchange) object(now time.Duration, e *entry) {
	if from := x.source(now, e.index); !x.Plain && (from.inGroup || x.upToDate(e.index)) {
		if w := x.ownWant(now, e, from); w.met() {
			x.tell(now, e, w)
			x.flush()
		}
	}
}

// endAirings follows up the runs that have ended or been broken off, and returns when the next may have.
func (x *Exchange) endAirings(now time.Duration) time.Duration {
	due := wire.Never
	for at := 0; at < len(x.airings); at++ {
		a := x.airings[at]
		end := a.at + x.Air.Period()/2
		if a.Ending || a.overtaken {
			end = a.at + 2*x.Air.Pace(now)
		} else if a.Grade == air.Urgent && !a.Rider {
			end = min(end, a.at+hazardSilence*x.Air.Pace(now))
		} else if x.Air.Busy(now) {
			end = a.at + x.Air.Period()*3/2
		}
		if a.entry != nil && end > a.at+awaitedSilence && a.entry.awaited(now) {
			end = max(a.at+awaitedSilence, a.at+2*x.Air.Pace(now))
		}
		if now < end {
			due = min(due, end)
			continue
		}
		x.airings, at = slices.Delete(x.airings, at, at+1), at-1
		if x.noteEdit(now, a.Airing); a.entry != nil {
			a.entry.onAir--
			x.served(now, a.entry, a.Airing, a.pieces)
		}
		x.pullAgain(now, a.Ref)
	}
	return due
}

// noteEdit remembers a version that was on the air ahead of its notice, so that it is not sent again with that.
func (x *Exchange) noteEdit(now time.Duration, a transfer.Airing) {
	if i, known := x.Store.Find(a.Key); known && x.Store.Entry(i).Version < a.Version {
		x.early = slices.DeleteFunc(x.early, func(old airing) bool { return now > old.at+spentFor })
		x.early = append(x.early, airing{Airing: a, at: now})
	}
}

// reaches reports whether what one device sends probably gets to another. Being in one group does not say so: it may stand in a line.
func (x *Exchange) reaches(sender, id item.DeviceID) bool {
	return sender == x.Self || sender == id || x.Links.Linked(sender, id) || x.Links.Linked(id, sender)
}

// covers reports whether a transfer probably gets to a device, or was meant for its group.
func (x *Exchange) covers(a transfer.Airing, id item.DeviceID) bool {
	if x.Plain {
		return a.For(id)
	}
	l := x.audience.byID.Get(id)
	return x.reaches(a.From, id) || l != nil && slices.ContainsFunc(x.audience.crew(l.group).listeners, func(l listener) bool { return a.For(l.id) })
}

// enough reports whether a run of which so many pieces were heard was meant to meet a want. Many only finish what another began.
func (x *Exchange) enough(e *entry, w *want, a transfer.Airing, pieces int) bool {
	return a.Delta || a.For(w.from) || float64(pieces) >= spendShare*float64(w.needs(transfer.Pieces(x.wholeBytes(e.index))))
}

// served takes the wants within a sender's reach as met. Whoever still lacks pieces asks again, and says how many.
func (x *Exchange) served(now time.Duration, e *entry, a transfer.Airing, pieces int) {
	if x.Store.Entry(e.index).Version != a.Version {
		return
	}
	if e.pool != nil && now < e.pool.until && (a.From == x.Self || x.audience.member(a.From)) && !x.source(now, e.index).inGroup && !x.upToDate(e.index) {
		x.offer(e) // it was only some pieces
		return
	}
	if a.Ending && !a.Rider && !x.Plain && (a.From == x.Self || x.audience.member(a.From)) {
		e.spreadAt = now
	}
	for at := range e.wants {
		w := &e.wants[at]
		if !w.stands(now) || a.Delta && w.base == 0 || !x.covers(a, w.from) {
			continue
		}
		if a.Ending && !a.Rider && x.enough(e, w, a, pieces) {
			w.spend(now)
		} else if !a.Delta && !a.Rider && pieces > 1 {
			w.missing = uint8(max(w.needs(transfer.Pieces(x.wholeBytes(e.index)))-pieces*3/4, 1))
		}
	}
	if x.handOnSoon(now, e); x.offer(e) || a.From == x.Self {
		return
	}
	if _, begun := x.Transfers.Progress(a.Ref); begun || e.told.stands(now) {
		if a.Ending && (begun || !a.Rider) && (a.For(x.Self) || x.enough(e, &e.told, a, pieces)) {
			e.told.spent = true
			if x.Holder(e.index) == 0 {
				e.hunger.starved, e.hunger.insisted = false, false // it has had the air, and more would not mend a bad link
			}
		}
		if now < e.deadline || e.told.waits(now) || x.pressing(now, e) {
			x.prompt(e, now)
		}
	}
}
