package holding

import (
	"time"

	"example.com/cairn/internal/holding/aim"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// The last room of a crew may lie on the very device that has a version to repair, and in scraps on the others.
// One that must turn the repair away then has some of its backups moved to the sender, and takes the repair in their place.

// swapFor outlasts the sender's next try, which renews it.
const swapFor = 2 * ShunFull

// swap is a device's part in that, on either side.
type swap struct {
	// The largest repair that it has lately had no room for.
	from  item.DeviceID
	key   item.Key
	bytes int
	until time.Duration

	offeredUntil time.Duration // a repair of its own has found no room, so it takes moved backups past its share
}

// roomOwed is what that repair would take.
func (s *Shelf) roomOwed() int64 {
	if s.Now >= s.swap.until {
		return 0
	}
	return int64(s.swap.bytes)
}

// noteAnswer takes note of whether there was room for a request.
func (s *Shelf) noteAnswer(v *reservation, fits bool) {
	switch {
	case fits && v.key == s.swap.key:
		s.swap.bytes = 0
	case !fits && v.motive.isRepair() && v.terms&termLastRoom != 0 && int64(v.size) >= s.roomOwed() && int64(v.size) <= s.uncrowdedBytes():
		s.swap.from, s.swap.key, s.swap.bytes, s.swap.until = v.from, v.key, v.size, s.Now+swapFor
	}
}

// lacksForRepair is how much would have to go for it to fit. Nothing is moved to a sender that will not stay.
func (s *Shelf) lacksForRepair() int64 {
	if s.roomOwed() == 0 || s.burdens.standing(s.swap.from) != aim.Sound || s.burdens.told[s.swap.from].leaving {
		return 0
	}
	limit := s.uncrowdedBytes() - s.roomOwed()
	return s.firmBytes(limit) - limit
}

func (s *Shelf) takesSwaps() bool { return s.Now < s.swap.offeredUntil && s.stays() }

// offerSwaps asks for so many bytes to be moved, as far as the sender could take them.
func (ps *pleas) offerSwaps(peers []Peer, bytes int64) {
	sender := ps.shelf.swap.from
	for ps.movingBytes() < bytes && len(ps.moving) < maxPleas {
		room := ps.shelf.burdens.free(sender) - ps.movingBytes()
		b, found := ps.draw(func(b store.Body) bool {
			owner := ps.ownerOf(b)
			return owner != sender && owner == b.Partner && findPeer(peers, owner).Quality >= usableLink && !ps.shelf.isThird(b) && int64(b.Bytes) <= room
		})
		if !found {
			return
		}
		ps.ask(b)
	}
}

// heedRoom lets repairs ask a device again as soon as it has made their room.
func (pl *Placer) heedRoom(id item.DeviceID, before, now int64) {
	if s := pl.shunned[id]; !s.write && before < int64(s.bytes) && now >= int64(s.bytes) {
		delete(pl.shunned, id)
	}
}
