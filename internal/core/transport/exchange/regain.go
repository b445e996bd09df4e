package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
)

const (
	// regainAhead is the air that an owner has asked for at a time. It keeps the channel full from one Tick to the next,
	// and leaves out a device to which repairs are bringing its items anyway.
	regainAhead = 1500 * time.Millisecond
	// A short pull takes as long as one of leastRegain pieces, by the time that it has been heard and given the turn.
	leastRegain = 16
)

// regain pulls this device's own items from the neighbours that hold them, so that they go after repairs but before all copies.
func (x *Exchange) regain(now time.Duration) {
	x.pulls = slices.DeleteFunc(x.pulls, func(p *pull) bool { return p.regain && x.endsRegain(now, p) })
	x.pursuesOwn = x.pursuesOwn && slices.ContainsFunc(x.table.entries, func(e *entry) bool { return e.pursued && x.isOwn(e.index) })
	if !x.pursuesOwn {
		return
	}
	var asked time.Duration
	for _, p := range x.pulls {
		if i, known := x.Store.Find(p.Key); !known || x.Store.Entry(i).OwnerID == x.Self { // other owners' items may wait long for the air
			asked += x.regainAir(p.Ref)
		}
	}
	for _, e := range x.table.entries {
		if asked >= regainAhead {
			return
		} else if !x.lost(e) {
			continue
		}
		ref, from := x.ref(e.index), x.source(now, e.index)
		pulled := slices.ContainsFunc(x.pulls, func(p *pull) bool { return p.Key == ref.Key })
		if !pulled && from.canBePulled() && x.Host.Worth(e.index).Own > 0 {
			x.pulls = append(x.pulls, &pull{Ref: ref, from: from.best.id, regain: true, due: now, since: now, began: now, ahead: x.placedPieces})
			asked += x.regainAir(ref)
		}
	}
}

func (x *Exchange) regainAir(ref transfer.Ref) time.Duration {
	pieces := leastRegain
	if i, known := x.Store.Find(ref.Key); known {
		pieces = max(pieces, transfer.Pieces(x.wholeBytes(i)))
	}
	return time.Duration(pieces) * x.Air.FrameTime()
}

// endsRegain reports whether such a pull is over. One that only waits for the air stands, since a second holder would send
// the body again. One that has had the air and brought nothing goes to another holder.
func (x *Exchange) endsRegain(now time.Duration, p *pull) bool {
	i, _ := x.Store.Find(p.Key)
	if l := x.audience.byID.Get(p.from); x.upToDate(i) || x.ref(i) != p.Ref || l == nil || l.quality < usableLink || !l.holds(i) {
		return true
	}
	if progress, _ := x.Transfers.Progress(p.Ref); progress.At > p.since {
		p.since, p.ahead = now, x.placedPieces
	}
	if taken := time.Duration(x.placedPieces-p.ahead) * x.Air.FrameTime(); now-p.since < errandLife/2+taken*5/4 { // pieces leave gaps
		return false
	}
	x.Inventory.Lacks(p.from, i)
	return true
}

// disown tells an owner at once that the item which it pulls is not here. It may have missed the word of an eviction.
func (x *Exchange) disown(to item.DeviceID, ref transfer.Ref) {
	if i, known := x.Store.Find(ref.Key); known && !x.Store.IsChunk(i) && x.Store.Entry(i).OwnerID == to && !x.Inventory.Holds(i) {
		x.Inventory.Disown(i)
		x.Inventory.SendChanges()
	}
}

// notePlaced counts the pieces that a pull of an own item may have had to wait for.
func (x *Exchange) notePlaced(grade air.Grade) {
	if grade >= air.Regain {
		x.placedPieces++
	}
}

func (s source) canBePulled() bool { return s.best != nil && s.best.quality >= usableLink }

// leftToPull reports whether a lost item gets no want. Any holder would answer one, so the body would cross twice.
// A note costs less than its turn to be pulled.
func (x *Exchange) leftToPull(now time.Duration, e *entry, from source) bool {
	return x.lost(e) && now >= e.deadline && !isNote(x.wholeBytes(e.index)) && from.canBePulled()
}

// lost reports whether an item is this device's own, and is to be got back.
func (x *Exchange) lost(e *entry) bool {
	return e.pursued && x.isOwn(e.index) && !x.upToDate(e.index)
}

// justLost reports whether such an item is still taken to be on a neighbour, as its backup nearly always is.
// Inventories need seconds to show that, and meanwhile every neighbour would pass so strong a want on.
func (x *Exchange) justLost(now time.Duration, e *entry) bool {
	return x.lost(e) && now < e.pursuedAt+spreadFor/2 && (e.inVain == 0 || !x.Air.Spare(now))
}
