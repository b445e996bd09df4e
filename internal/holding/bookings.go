package holding

import (
	"maps"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// bookings follows the handshakes of the writes in earshot, this device's among them. Beacons show a write's room only
// once it is stored, and by then many more may have been admitted to the same room.
type bookings struct {
	*Device
	burdens *burdens
	byToken map[uint64]booking
}

type booking struct {
	from, to           item.DeviceID
	bytes              int64         // that it adds to its item
	signedAt, storedAt time.Duration // wire.Never until then
	heardAt            time.Duration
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
		b = booking{from: m.From, to: m.To, bytes: int64(size), signedAt: wire.Never, storedAt: wire.Never}
	case !known:
		return
	case m.Op == opRefuse && m.From == b.to:
		delete(bs.byToken, m.Token)
		return
	case m.Op == OpOffer:
		b.to, b.signedAt = m.To, min(b.signedAt, now)
	case m.Op == OpStored:
		b.signedAt, b.storedAt = min(b.signedAt, now), min(b.storedAt, now)
	}
	b.heardAt = now
	SetBounded(bs.byToken, m.Token, b)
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
		return bs.Now > b.heardAt+offerLapse || b.signedAt == wire.Never && bs.Now > b.heardAt+askLapse
	})
}

// addTo counts all but one of them against the devices whose own sums did not yet have them.
func (bs *bookings) addTo(crew []member, except uint64) {
	for n := range crew {
		m, countedAt := &crew[n], bs.burdens.told[crew[n].id].heardAt
		if m.id == bs.Self {
			countedAt = bs.Now
		}
		for token, b := range bs.byToken {
			here := b.from == bs.Self || b.to == bs.Self
			if token == except || m.id != b.from && m.id != b.to || here && b.storedAt != wire.Never { // burdens then has it
				continue
			}
			if here && m.id != bs.Self {
				m.shared += b.bytes
			}
			if m.id == b.from && countedAt < b.signedAt {
				m.pinned += b.bytes
			} else if m.id == b.to && countedAt < b.storedAt {
				m.pinned, m.free = m.pinned+b.bytes, m.free-b.bytes
			}
		}
	}
}
