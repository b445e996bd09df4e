package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// On a route the addressee gives receipts, so that its sender stops when it has enough, and no sooner. A link can fade
// within one transfer, and a second round at one hop holds up all that follow.

// receiptEvery is the pieces between two receipts, which then take under 2% of the air.
const receiptEvery = 12

// giveReceipt answers a piece on a route, if a receipt is due.
func (x *Exchange) giveReceipt(heard transfer.Airing) {
	progress, unfinished := x.Transfers.ProgressOf(heard.Ref, false)
	switch {
	case !unfinished && (heard.Ending || !x.Transfers.Has(heard.Ref)):
		return
	case progress.Missing%receiptEvery != 0 && !heard.Ending:
		return
	}
	var w wire.Writer
	w.Fixed(uint64(heard.Key), 8)
	if w.Byte(byte(progress.Missing)); unfinished {
		has := x.Transfers.Gathered(heard.Ref, 0)
		w.Fixed(uint64(heard.Index), 2)
		has.Write(&w)
	}
	x.Out.Add(wire.Receipt, w)
}

// HearReceipt takes a neighbour's receipt, which may be for what this device is sending.
func (x *Exchange) HearReceipt(now time.Duration, from item.DeviceID, r *wire.Reader) {
	i, known := x.Store.Find(item.Key(r.Fixed(8)))
	missing, latest, has := int(r.Byte()), 0, transfer.PieceSet{}
	if missing > 0 {
		latest, has = int(r.Fixed(2)), transfer.ReadPieceSet(r)
	}
	l := x.audience.byID.Get(from)
	if !known || !r.OK() || l == nil || x.table.find(i) == nil {
		return
	}
	e, left := x.table.find(i), 0
	if missing > 0 {
		left = max(routePieces(missing, l.quality)-x.Air.Queued(), min(missing, air.Handover))
	} else {
		e.withdraw(now, from)
	}
	if relay := x.relayOf(e); relay != nil && relay.to == from {
		relay.stream.Received(&has, latest)
		if relay.stream.Left = left; left == 0 {
			x.endRelay(now, relay)
		}
	} else if j := x.sending.job; j != nil && j.entry == e && j.to == from && !j.pooled {
		j.stream.Left = max(left, 1) // the last piece hands over the turn
	}
}
