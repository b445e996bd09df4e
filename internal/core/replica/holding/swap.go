package holding

import (
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// The last room of a crew may lie on the very device that has a version to repair, and in scraps on the others.
// One that must turn the repair away then has some of its backups moved to the sender, and takes the repair in their place.

const (
	// swapFor outlasts the sender's next try, which renews it.
	swapFor = 2 * ShunFull
	// Those who have refused begin so far apart, the one with most room first. Together they could fill the sender, and none be done.
	swapTurn = auditGap
)

// swap is a device's part in that, on either side.
type swap struct {
	// The largest repair that it has lately had no room for.
	from         item.DeviceID
	id           VersionID
	motive       motive
	bytes        int
	since, until time.Duration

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
func (s *Shelf) noteAnswer(v *reservation, version item.Version, fits bool) {
	switch {
	case fits:
		s.swap.noteRoom(VersionID{v.key, version})
	case !fits && v.motive.isRepair() && v.terms&termLastRoom != 0 && int64(v.size) >= s.roomOwed() && int64(v.size) <= s.uncrowdedBytes():
		if s.roomOwed() == 0 {
			s.swap.since = s.Now
		}
		s.swap.from, s.swap.id, s.swap.motive, s.swap.bytes, s.swap.until = v.from, VersionID{v.key, version}, v.motive, v.size, s.Now+swapFor
	}
}

// noteRoom takes note that a version has found room, here or elsewhere. A later one ends the need of a repair too, but not that of a displaced body.
func (s *swap) noteRoom(id VersionID) {
	if id == s.id || id.Key == s.id.Key && id.Version > s.id.Version && s.motive != forDisplaced {
		s.bytes = 0
	}
}

// lacksForRepair is how much would have to go for it to fit. Nothing is moved to a sender that will not stay.
func (s *Shelf) lacksForRepair() int64 {
	if s.roomOwed() == 0 || s.neighbours.standing(s.swap.from) != aim.Sound || s.neighbours.told[s.swap.from].leaving {
		return 0
	}
	limit := s.uncrowdedBytes() - s.roomOwed()
	return s.firmBytes(limit) - limit
}

func (s *Shelf) takesSwaps() bool { return s.Now < s.swap.offeredUntil && s.stays() }

// offerSwaps asks for so many bytes to be moved, if enough of them can be to let the repair fit the whole budget.
func (ps *pleas) offerSwaps(peers []Peer, bytes int64) {
	if bytes <= 0 || !ps.hasSwapTurn(peers) {
		return
	}
	sender, movable := ps.shelf.swap.from, int64(0)
	room := ps.shelf.neighbours.free(sender)
	canMove := func(b store.Body) bool {
		owner := ps.ownerOf(b)
		return b.Role == store.Pinned && owner != sender && owner == b.Partner && findPeer(peers, owner).Quality >= usableLink &&
			!ps.shelf.isThird(b) && !ps.shelf.isEntrusted(b) && int64(b.Bytes) <= room
	}
	for _, b := range ps.shelf.Bodies() {
		if canMove(b) {
			movable += int64(b.Bytes)
		}
	}
	if min(movable, room) < bytes-(ps.budget-ps.shelf.uncrowdedBytes()) {
		return
	}
	for room -= ps.movingBytes(); ps.movingBytes() < bytes && len(ps.moving) < maxPleas; {
		b, found := ps.draw(canMove)
		if !found {
			return
		}
		ps.ask(b)
		room -= int64(b.Bytes)
	}
}

func (ps *pleas) hasSwapTurn(peers []Peer) bool {
	at := ps.shelf.swap.since
	for _, peer := range peers {
		lead := ps.shelf.neighbours.free(peer.ID)/roomUnit - ps.shelf.roomForRepairs()/roomUnit
		if peer.ID != ps.shelf.swap.from && peer.Quality >= usableLink && (lead > 0 || lead == 0 && peer.ID < ps.Self) {
			at += swapTurn
		}
	}
	return ps.Now >= at
}

// heedRoom lets repairs ask a device again as soon as it has made their room.
func (pl *Placer) heedRoom(id item.DeviceID, before, now int64) {
	if s := pl.shunned[id]; !s.write && before < int64(s.bytes) && now >= int64(s.bytes) {
		delete(pl.shunned, id)
	}
}
