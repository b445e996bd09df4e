package holding

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// noteBytes is the most that a write can add and yet be a note.
const noteBytes = item.MaxHeadBytes + item.MaxUrgentBytes

// roomForRepairs leaves out half of the reserve. That is for the last photo, which seldom fits exactly, and for notes.
func (s *Shelf) roomForRepairs() int64 { return max(s.budget-s.reserve/2-s.backupBytes(), 0) }

// growth is what a write adds to its item.
func (pl *Placer) growth(p *Placement) int64 { return int64(p.Size - pl.HeldOf(p.Key).Bytes) }

// mayTakeLastRoom reports whether a write may go past the backups' share. Only the devices in reach count for that.
func (pl *Placer) mayTakeLastRoom(p *Placement) bool {
	return pl.growth(p) <= noteBytes || pl.shortfall(p, 0, 0) <= 0
}

// takesRoomOfRepairs reports whether a new write is to be refused, though it may fit the backups' share. A few who walk
// away from their crew will rejoin it, so here the room counts of all who are not yet presumed lost, and of any that has yet to tell it.
func (pl *Placer) takesRoomOfRepairs(p *Placement, peers []Peer) bool {
	untold := func(peer Peer) bool { return pl.burdens.told[peer.ID].room == 0 }
	if p.Motive != ForWrite || p.Staged != nil || p.StandsFor != 0 || p.Urgent || pl.growth(p) <= item.MaxHeadBytes || slices.ContainsFunc(peers, untold) {
		return false
	}
	var away int64
	for id, b := range pl.burdens.told {
		if pl.Now < b.heardAt+presumedLost && findPeer(peers, id).Quality < usableLink {
			away += b.free
		}
	}
	// Notes outlast photos, and the shortest outlast the rest. A crew that has shrunk may be short of more than
	// all its reserves. To refuse its notes could not bring that room back.
	switch short := pl.shortfall(p, away, pl.carrier(peers)); {
	case pl.growth(p) > noteBytes:
		return short > 0
	case short > pl.reserve:
		return false
	case pl.growth(p) > item.MaxHeadBytes+wire.MaxMessageBytes:
		return short > pl.reserve/4
	default:
		return short > pl.reserve/2
	}
}

// carrier returns the device whose budget is half as large again as any other in reach, or 0.
// It has been given that to keep more than the others could, so waiting for their room would make it useless.
func (pl *Placer) carrier(peers []Peer) item.DeviceID {
	id, largest, next := pl.Self, pl.beyondShare(pl.Self), int64(0)
	for _, peer := range peers {
		if part := pl.beyondShare(peer.ID); part > largest {
			id, largest, next = peer.ID, part, largest
		} else {
			next = max(next, part)
		}
	}
	if !isMuchLarger(largest, next) {
		return 0
	}
	return id
}

func isMuchLarger(budget, than int64) bool { return 2*budget >= 3*than }

// beyondShare returns the part of a budget that lies beyond the backups' share, by which beacons show how large it is.
func (pl *Placer) beyondShare(id item.DeviceID) int64 {
	if id == pl.Self {
		return pl.budget - pl.reserve/2 - pl.shelf.backupAllowance()
	}
	return pl.burdens.told[id].free - pl.burdens.told[id].room
}

// member is what a device in reach will keep, and have free for repairs, once the writes under way have ended.
type member struct {
	id           item.DeviceID
	pinned, free int64
	shared       int64 // with this device
	budget       int64 // see beyondShare
}

// crewBeside lists them, this device first. It leaves out one of its writes.
func (pl *Placer) crewBeside(p *Placement) []member {
	crew := []member{{id: pl.Self, pinned: int64(pl.shelf.boundBytes()), free: pl.shelf.roomForRepairs(), budget: pl.beyondShare(pl.Self)}}
	for _, peer := range pl.Host.Peers() {
		if id := peer.ID; peer.Quality >= usableLink {
			crew = append(crew, member{id, int64(pl.burdens.pinned(id) + burdenUnit), pl.burdens.free(id), pl.shelf.sums().partnered[id], pl.beyondShare(id)})
		}
	}
	pl.bookings.addTo(crew, p.token)
	return crew
}

// shortfall returns how much room each survivor would lack, if a write were saved and then the worst of the devices in reach were lost.
// It counts so much room beside theirs. It leaves out the losses for which holding writes back would gain nothing: the carrier's,
// those in a pair, and that of a disk that outweighs the budgets of all but the largest other, which may be its partner.
func (pl *Placer) shortfall(p *Placement, elsewhere int64, carrier item.DeviceID) int64 {
	crew, grows := pl.crewBeside(p), pl.growth(p)
	survivors, free := len(crew)-1, elsewhere-grows
	if survivors < 2 {
		return 0
	}
	var budgets int64
	for _, m := range crew {
		free, budgets = free+m.free, budgets+m.budget
	}
	short, coarse := int64(0), twoCouldHold(crew[1:], grows) && pl.keepsMostlyLike(grows)
	for n, lost := range crew {
		hopeless := takersBudgets(crew, n)
		if lost.id == pl.Self { // or its own writes could carry it there between two beacons
			hopeless += hopeless / 2
		}
		if lost.id == carrier || lost.pinned > hopeless {
			continue
		}
		short = max(short, lost.pinned+misplaced(lost.pinned, survivors)+grows-(free-lost.free))
		if coarse {
			short = max(short, unplaced(crew, n, grows)-elsewhere)
		}
		// A survivor's room is of no use for what it has already. This device knows how much that is in its own pairs.
		// But two who far outweigh the rest are nearly a pair, and to wait for that little room would make theirs useless.
		for k, partner := range crew {
			rest := budgets - lost.budget - partner.budget
			if nearlyPair := isMuchLarger(max(lost.budget, partner.budget), rest) && !isMuchLarger(rest, lost.budget); (n == 0) != (k == 0) && !nearlyPair {
				short = max(short, lost.shared+partner.shared-(free-lost.free-partner.free))
			}
		}
	}
	return (short + int64(survivors) - 1) / int64(survivors)
}

// twoCouldHold reports whether a version fits two of the budgets. Otherwise it is as in a pair.
func twoCouldHold(others []member, size int64) bool {
	count := 0
	for _, m := range others {
		if m.pinned+m.free >= size {
			count++
		}
	}
	return count >= 2
}

// keepsMostlyLike reports whether a write is large, and most bytes here are in versions of about its size or more.
func (pl *Placer) keepsMostlyLike(size int64) bool {
	if size <= item.MaxSealedBytes {
		return false
	}
	var lead int64
	for _, b := range pl.shelf.Bodies() {
		if bytes := int64(b.Bytes); bytes > size/2 {
			lead += bytes
		} else if b.Role != store.Pending {
			lead -= bytes
		}
	}
	return lead >= 0
}

// unplaced returns what a loss would leave without room after a write, if all versions had its size. None can be split between two devices.
func unplaced(crew []member, lost int, size int64) int64 {
	versions := (crew[lost].pinned+size/2)/size + 1
	if lost == 0 { // the write takes one place now, and another then
		versions++
	}
	for n, m := range crew {
		if n != lost {
			versions -= m.free / size
		}
	}
	return versions * size
}

// misplaced is the room that survivors who have a choice of takers may leave on the last of them, which cannot use it.
func misplaced(bytes int64, survivors int) int64 {
	if survivors <= 2 {
		return 0
	}
	return bytes / int64(survivors)
}

// takersBudgets reckons each budget from what its device keeps and has free, since beacons tell no more.
func takersBudgets(crew []member, lost int) int64 {
	var sum, largest int64
	for n, m := range crew {
		if budget := m.pinned + m.free; n != lost {
			sum, largest = sum+budget, max(largest, budget)
		}
	}
	return sum - largest
}

// allPastShare lets a repair ask for the last room at once. Otherwise it gets that only after a first refusal, half of its minute later.
func (pl *Placer) allPastShare(bytes int) bool {
	return !slices.ContainsFunc(pl.Host.Peers(), func(peer Peer) bool { return peer.Quality >= usableLink && !pl.isPastShare(peer.ID, bytes) })
}
