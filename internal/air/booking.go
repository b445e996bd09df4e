package air

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// handshakeFrames is the air that a write takes beyond its pieces: to find a backup, and for its news.
	handshakeFrames = 5
	// Booked writes are taken to get one part in bookedPart of the channel.
	bookedPart = 2
	// ownerFrames is as much of one owner's backlog as delays another's write, since owners take turns.
	ownerFrames = 100
	maxBookings = 128
	// With less than this to spare, repairs need the writes' share too, and only notes are begun.
	leastSlack = 15 * time.Second
)

// booking is the air that one owner's writes have yet to take.
type booking struct {
	owner item.DeviceID
	air   time.Duration
}

// bookings are the writes that have been begun within earshot. A report of shortage comes
// seconds late, in which a crowd would sign far more than the channel could ever carry.
type bookings struct {
	list []booking // oldest first
	at   time.Duration
}

func (s *Scheduler) serveBookings(now time.Duration) {
	b, served := &s.bookings, (now-s.bookings.at)/bookedPart
	if s.Shortage(now) >= Write {
		served = (now - b.at) / WriteShares
	}
	for b.at = now; len(b.list) > 0 && served >= b.list[0].air; b.list = b.list[1:] {
		served -= b.list[0].air
	}
	if len(b.list) > 0 {
		b.list[0].air -= served
	}
}

// HearBooking takes a neighbour's word that it has begun a write.
func (s *Scheduler) HearBooking(now time.Duration, from item.DeviceID, r *wire.Reader) {
	b, pieces := &s.bookings, r.Byte()
	s.serveBookings(now)
	at := slices.IndexFunc(b.list, func(old booking) bool { return old.owner == from })
	if !r.OK() || at < 0 && len(b.list) == maxBookings {
		return
	} else if at < 0 {
		at, b.list = len(b.list), append(b.list, booking{owner: from})
	}
	b.list[at].air = min(b.list[at].air+time.Duration(int(pieces)+handshakeFrames)*s.frameTime, ownerFrames*s.frameTime)
}

// Book reports whether a write of so many pieces has a fair chance of the air within its wait, and if so tells the neighbours.
func (s *Scheduler) Book(now time.Duration, pieces int, wait time.Duration, out *wire.Outbox) bool {
	s.serveBookings(now)
	var ahead time.Duration
	for _, b := range s.bookings.list {
		ahead += b.air
	}
	own := time.Duration(pieces) * s.frameTime
	short := s.Shortage(now)
	repairsFirst := short >= RepairGrade(leastSlack) || short >= Pressed && own*WriteShares >= wait/2
	if repairsFirst && WriteGrade(pieces) < Note || ahead > ownerFrames*s.frameTime && (ahead+own)*bookedPart > wait/2 {
		return false
	}
	out.Add(wire.Booking, []byte{byte(min(pieces, ownerFrames))})
	return true
}
