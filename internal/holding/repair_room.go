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
func (pl *Placer) leavesRoomForRepairs(p *Placement) bool {
	grows := int64(p.Size - pl.weighed(pl.HeldOf(p.Key)).Bytes)
	crew := []burden{{pinned: pl.shelf.boundBytes(), free: pl.shelf.roomForRepairs()}}
	free := crew[0].free - grows
	for _, peer := range pl.Host.Peers() {
		if peer.Quality >= usableLink {
			member := burden{pinned: pl.burdens.pinned(peer.ID) + burdenUnit, free: pl.burdens.told[peer.ID].free}
			crew, free = append(crew, member), free+member.free
		}
	}
	if grows <= item.MaxHeadBytes+item.MaxUrgentBytes || len(crew) <= 2 {
		return true
	}
	for n, lost := range crew {
		if bytes := int64(lost.pinned); bytes+grows > free-lost.free && bytes <= takersBudgets(crew, n) {
			return false
		}
	}
	return true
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
