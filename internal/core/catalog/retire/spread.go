package retire

import (
	"math/big"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
)

// Every state comes with the ID of its sender's order. Whoever has an earlier one asks that device for the parts that it lacks,
// and all who hear them keep them. No part is believed until the whole has the office's signature.

// Each message has its op, and the ID and size of an order.
const (
	opHave = iota + 1
	opWant // whom it asks, and a bit for each part that it lacks
	opPart // its number, and its bytes
)

const (
	partBytes = wire.MaxMessageBytes - 32
	// A device asks again once no part has come for about this long, by radio and by link.
	quietFor, farQuietFor = 400 * time.Millisecond, 5 * time.Second
	// offerLasts is how long word of a later order counts. It outlasts several beacons.
	offerLasts = 24 * time.Second
	// partEvery leaves the rest of the air to other frames.
	partEvery = 10 * time.Millisecond
)

// Source is a neighbour or a far end.
type Source struct {
	ID  item.DeviceID
	Far bool
}

func (s Source) farEnd() item.DeviceID {
	if s.Far {
		return s.ID
	}
	return 0
}

type spreading struct {
	coming         *arrival
	owed           big.Int // a bit for each part that a neighbour has asked for
	sendAt, tellAt time.Duration
	behindSince    time.Duration
}

// arrival is a later order, of which some parts may have come.
type arrival struct {
	id               retirement.ID
	bytes            []byte
	lacking          big.Int
	source           Source
	offeredAt, askAt time.Duration
	movedAt          time.Duration // when a part last came
}

func newSpreading() spreading { return spreading{sendAt: wire.Never, tellAt: wire.Never} }

func countParts(bytes int) int { return (bytes + partBytes - 1) / partBytes }

func part(whole []byte, number int) []byte {
	return whole[number*partBytes : min((number+1)*partBytes, len(whole))]
}

func head(op byte, id retirement.ID, bytes int) wire.Writer {
	w := wire.Writer{op}
	id.Write(&w)
	w.Uint(uint64(bytes))
	return w
}

// Word returns what goes ahead of each state, or nil.
func (b *Book) Word() []byte {
	if b.signed == nil {
		return nil
	}
	return head(opHave, b.order.ID, len(b.signed))
}

func (b *Book) announce(now time.Duration) {
	if b.coming != nil && !b.coming.id.After(b.order.ID) {
		b.coming = nil
	}
	b.owed.SetInt64(0)
	b.tellAt = now
}

// BehindFor returns how long a device in reach has had a later order, or 0.
func (b *Book) BehindFor(now time.Duration) time.Duration {
	if b.coming == nil || now > b.coming.offeredAt+offerLasts {
		return 0
	}
	return max(now-b.behindSince, time.Millisecond)
}

// Hear takes a message of kind wire.Orders. It reports whether that has completed an order which the office has not signed.
func (b *Book) Hear(now time.Duration, from Source, r *wire.Reader) (forged bool) {
	op, id, size := r.Byte(), retirement.ReadID(r), int(r.Uint(retirement.MaxBytes))
	switch {
	case !r.OK() || size == 0:
	case op == opWant && id == b.order.ID:
		b.hearWant(now, from, r)
	case op == opWant && b.coming != nil && !b.coming.source.Far && !from.Far: // the answer is for all
		b.coming.askAt = max(b.coming.askAt, b.pause(now, from))
	case op == opHave && id.After(b.order.ID):
		b.expect(now, from, id, size)
	case op == opPart && id.After(b.order.ID):
		return b.expect(now, from, id, size) && b.hearPart(now, from, r)
	case op == opPart && id == b.order.ID && !from.Far:
		b.owed.SetBit(&b.owed, int(r.Uint(uint64(countParts(len(b.signed))))), 0)
	}
	return false
}

func (b *Book) pause(now time.Duration, s Source) time.Duration {
	if s.Far {
		return now + farQuietFor
	}
	return now + wire.Between(b.Rand, quietFor/2, quietFor*3/2)
}

// expect notes that a device has a later order, and reports whether that is the one being fetched. Only one that makes no headway gives
// way to any other, so that false word of a high number cannot keep a true order out.
func (b *Book) expect(now time.Duration, from Source, id retirement.ID, size int) bool {
	if b.BehindFor(now) == 0 {
		b.behindSince = now
	}
	a := b.coming
	if a == nil || a.id != id || len(a.bytes) != size {
		if a != nil && now < a.movedAt+farQuietFor {
			return false
		}
		a = &arrival{id: id, bytes: make([]byte, size), askAt: now, movedAt: wire.LongAgo}
		if b.coming = a; !from.Far {
			a.askAt += wire.Between(b.Rand, 0, quietFor/2)
		}
		a.wantAll()
	}
	a.source, a.offeredAt = from, now
	return true
}

func (a *arrival) wantAll() {
	one := big.NewInt(1)
	a.lacking.Sub(a.lacking.Lsh(one, uint(countParts(len(a.bytes)))), one)
}

func (b *Book) hearPart(now time.Duration, from Source, r *wire.Reader) (forged bool) {
	a := b.coming
	number := int(r.Uint(uint64(countParts(len(a.bytes)) - 1)))
	if bytes := r.Rest(); r.OK() && a.lacking.Bit(number) == 1 && len(bytes) == len(part(a.bytes, number)) {
		copy(part(a.bytes, number), bytes)
		a.lacking.SetBit(&a.lacking, number, 0)
		a.askAt, a.movedAt = b.pause(now, from), now
	}
	if a.lacking.Sign() != 0 {
		return false
	}
	if forged = b.Take(now, a.bytes) != nil; b.coming == a {
		a.wantAll()
		a.askAt, a.movedAt = now+farQuietFor, wire.LongAgo
	}
	return forged
}

func (b *Book) hearWant(now time.Duration, from Source, r *wire.Reader) {
	asked, parts := item.DeviceID(r.Fixed(4)), countParts(len(b.signed))
	wanted := new(big.Int).SetBytes(r.Bytes((parts + 7) / 8))
	if !r.OK() || asked != b.Identity.DeviceID {
		return
	}
	for number := range parts {
		if wanted.Bit(number) == 1 && from.Far {
			b.sendPart(from.ID, number)
		} else if wanted.Bit(number) == 1 {
			b.owed.SetBit(&b.owed, number, 1)
			b.sendAt = min(b.sendAt, now)
		}
	}
}

func (b *Book) sendPart(farEnd item.DeviceID, number int) {
	w := head(opPart, b.order.ID, len(b.signed))
	w.Uint(uint64(number))
	b.Host.Send(farEnd, append(w, part(b.signed, number)...))
}

// Step sends what is due, and returns when more will be.
func (b *Book) Step(now time.Duration) time.Duration {
	if now >= b.tellAt {
		b.tellAt = wire.Never
		b.Host.Send(0, b.Word())
	}
	if b.owed.Sign() == 0 {
		b.sendAt = wire.Never
	} else if now >= b.sendAt {
		if b.sendAt = now + partEvery; b.Host.HasAir() {
			number := int(b.owed.TrailingZeroBits())
			b.owed.SetBit(&b.owed, number, 0)
			b.sendPart(0, number)
		}
	}
	a := b.coming
	if b.BehindFor(now) == 0 {
		return b.sendAt
	}
	if now >= a.askAt {
		w := head(opWant, a.id, len(a.bytes))
		w.Fixed(uint64(a.source.ID), 4)
		w.Bytes(a.lacking.Bytes())
		b.Host.Send(a.source.farEnd(), w)
		a.askAt = b.pause(now, a.source)
	}
	return min(b.sendAt, a.askAt)
}
