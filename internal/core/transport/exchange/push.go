package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
)

const (
	// A write of up to pushedPieces takes about as long as asking for it would.
	pushedPieces = 4
	// A request that comes within crossTime of a push's end has left before the pieces came.
	crossTime = 100 * time.Millisecond
)

// Push sends a short write with its offer, unasked. hasBase says that the device is thought to hold the version before.
func (x *Exchange) Push(now time.Duration, ref transfer.Ref, to item.DeviceID, hasBase bool) {
	e, es := errand{Ref: ref, to: to, grade: air.Repair, since: now, until: now + errandLife, pushed: true}, &x.errands
	if !x.Transfers.Has(ref) || len(es.list) == maxErrands || slices.ContainsFunc(es.list, func(old *errand) bool { return old.Ref == ref }) {
		return
	}
	e.pieces = transfer.Pieces(x.Transfers.Size(ref))
	if base := x.Transfers.BaseFor(ref); hasBase && x.Transfers.DeltaBytes(ref, base) > 0 {
		e.base, e.pieces = base, transfer.Pieces(x.Transfers.DeltaBytes(ref, base))
	}
	if e.pieces <= pushedPieces {
		es.list = append(es.list, &e)
	}
}

// crosses reports whether an errand that was pushed has met a request already, or is about to.
func (e *errand) crosses(now time.Duration, request *errand) bool {
	return e.pushed && request.missing == 0 && (e.base == 0 || e.base == request.base) && (e.left() > 0 || now < e.sentAt+crossTime)
}
