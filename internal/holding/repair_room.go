package holding

import (
	"slices"

	"example.com/cairn/internal/item"
)

// roomForRepairs leaves out half of the reserve, since the last body seldom fits exactly.
func (s *Shelf) roomForRepairs() int64 { return max(s.budget-s.reserve/2-s.backupBytes(), 0) }

// leavesRoomForRepairs reports whether, after a write, the devices in reach could still take all that any one of them keeps.
// A write that adds no more than a note is never held back. Nor is any where that would gain nothing: in a pair, or for a disk
// that outweighs the budgets of all but the largest other, which may be its partner.
func (pl *Placer) leavesRoomForRepairs(p *Placement) bool { return pl.leavesRoomWith(p, 0, 0) }

// takesRoomOfRepairs reports whether a new write is to be refused, though it may fit the backups' share. A few who walk
// away from their crew will rejoin it, so here the room counts of all who are not yet presumed lost, and of any that has yet to tell it.
func (pl *Placer) takesRoomOfRepairs(p *Placement, peers []Peer) bool {
	untold := func(peer Peer) bool { return pl.burdens.told[peer.ID].room == 0 }
	if p.Motive != ForWrite || p.Staged != nil || p.StandsFor != 0 || pl.leavesRoomForRepairs(p) || slices.ContainsFunc(peers, untold) {
		return false
	}
	var away int64
	for id, b := range pl.burdens.told {
		if pl.Now < b.heardAt+presumedLost && findPeer(peers, id).Quality < usableLink {
			away += b.free
		}
	}
	return !pl.leavesRoomWith(p, away, pl.carrier(peers))
}

// carrier returns the device whose budget is half as large again as any other in reach, or 0.
// It has been given that to keep more than the others could, so waiting for their room would make it useless.
func (pl *Placer) carrier(peers []Peer) item.DeviceID {
	// Beacons show a budget by its part beyond the backups' share.
	id, largest, next := pl.Self, pl.budget-pl.reserve/2-pl.shelf.backupAllowance(), int64(0)
	for _, peer := range peers {
		b := pl.burdens.told[peer.ID]
		if part := b.free - b.room; part > largest {
			id, largest, next = peer.ID, part, largest
		} else {
			next = max(next, part)
		}
	}
	if 2*largest < 3*next {
		return 0
	}
	return id
}

// leavesRoomWith counts so much room beside that in reach, and leaves out the loss of one device.
func (pl *Placer) leavesRoomWith(p *Placement, elsewhere int64, except item.DeviceID) bool {
	grows := int64(p.Size - pl.weighed(pl.HeldOf(p.Key)).Bytes)
	crew := []burden{{pinned: pl.shelf.boundBytes(), free: pl.shelf.roomForRepairs()}}
	ids := []item.DeviceID{pl.Self}
	free := crew[0].free + elsewhere - grows
	for _, peer := range pl.Host.Peers() {
		if peer.Quality >= usableLink {
			member := burden{pinned: pl.burdens.pinned(peer.ID) + burdenUnit, free: pl.burdens.free(peer.ID)}
			crew, ids, free = append(crew, member), append(ids, peer.ID), free+member.free
		}
	}
	if grows <= item.MaxHeadBytes+item.MaxUrgentBytes || len(crew) <= 2 {
		return true
	}
	for n, lost := range crew {
		hopeless := takersBudgets(crew, n)
		if ids[n] == pl.Self { // or its own writes could carry it there between two beacons
			hopeless += hopeless / 2
		}
		if bytes := int64(lost.pinned); ids[n] != except && bytes+misplaced(bytes, len(crew)-1)+grows > free-lost.free && bytes <= hopeless {
			return false
		}
	}
	return true
}

// misplaced is the room that survivors who have a choice of takers may leave on the last of them, which cannot use it.
func misplaced(bytes int64, survivors int) int64 {
	if survivors <= 2 {
		return 0
	}
	return bytes / int64(survivors)
}

// takersBudgets reckons each budget from what its device keeps and has free, since beacons tell no more.
func takersBudgets(crew []burden, lost int) int64 {
	var sum, largest int64
	for n, member := range crew {
		if budget := int64(member.pinned) + member.free; n != lost {
			sum, largest = sum+budget, max(largest, budget)
		}
	}
	return sum - largest
}

// allPastShare lets a repair ask for the last room at once. Otherwise it gets that only after a first refusal, half of its minute later.
func (pl *Placer) allPastShare(bytes int) bool {
	return !slices.ContainsFunc(pl.Host.Peers(), func(peer Peer) bool { return peer.Quality >= usableLink && !pl.isPastShare(peer.ID, bytes) })
}
