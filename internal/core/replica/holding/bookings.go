package holding

import (
	"maps"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// bookings follows the handshakes of the writes in earshot, this device's among them. Beacons show a write's room only
// once it is stored, and by then many more may have been admitted to the same room.
type bookings struct {
	*Device
	neighbours *neighbours
	byToken    map[uint64]booking
}

type booking struct {
	from, to item.DeviceID
	bytes    int64 // that it adds to its item
	signed   bool
	storedAt time.Duration // wire.Never until then
	heardAt  time.Duration
}

// follow takes any message that is sent or heard.
func (bs *bookings) follow(m Heard, now time.Duration) {
	b, known := bs.byToken[m.Token]
	switch {
	case m.Op == OpAsk:
		id, size, motive := readAsk(&m.Reader)
		if size -= bs.sizeOf(id.Key); !m.OK() || motive != ForWrite || id.Version != 0 || size <= item.MaxHeadBytes {
			return
		}
		b = booking{from: m.From, to: m.To, bytes: int64(size), storedAt: wire.Never}
	case !known:
		return
	case m.Op == opRefuse && m.From == b.to:
		delete(bs.byToken, m.Token)
		return
	case m.Op == OpOffer:
		b.to, b.signed = m.To, true
	case m.Op == OpStored:
		b.signed, b.storedAt = true, min(b.storedAt, now)
	}
	b.heardAt = now
	SetBounded(bs.byToken, m.Token, b)
}

// sign counts an own write as signed at once, since its offer follows only after a sync.
func (bs *bookings) sign(token uint64) {
	if b, known := bs.byToken[token]; known {
		b.signed = true
		bs.byToken[token] = b
	}
}

// sizeOf returns about what the catalog's version takes, which an edit frees.
func (bs *bookings) sizeOf(key item.Key) int {
	i, listed := bs.Store.Find(key)
	if !listed {
		return 0
	}
	if e := bs.Store.Entry(i); e.Size > item.MaxBodyBytes {
		return int(e.Size)
	}
	return bs.Store.Entry(i).Stored()
}

// forgetOld lets them lapse as their reservations do.
func (bs *bookings) forgetOld() {
	maps.DeleteFunc(bs.byToken, func(_ uint64, b booking) bool {
		return bs.Now > b.heardAt+offerLapse || !b.signed && bs.Now > b.heardAt+askLapse
	})
}

// addTo adds those that count, but one, to the members whose sums do not have them yet.
func (bs *bookings) addTo(crew crew, except uint64, counts func(booking) bool) {
	for token, b := range bs.byToken {
		here := b.from == bs.Self || b.to == bs.Self
		if token == except || !counts(b) || here && b.storedAt != wire.Never { // the shelf has it
			continue
		}
		for n := range crew {
			m := &crew[n]
			if m.id != b.from && m.id != b.to || bs.neighbours.told[m.id].heardAt >= b.storedAt {
				continue
			}
			if m.pinned += b.bytes; m.id == b.to {
				m.free -= b.bytes
			}
			if here && m.id != bs.Self {
				m.shared += b.bytes
			}
		}
	}
}
