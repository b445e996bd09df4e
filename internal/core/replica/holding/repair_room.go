package holding

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A write is refused if the loss of one device in reach would then leave a version with a device to be repaired to,
// but no room there. So a pair is never held back, no budget counts for more than the others could take over,
// and room that is out of reach counts for nothing.

// noteBytes is the most that a write can add and yet be a note.
const noteBytes = item.MaxHeadBytes + item.MaxUrgentBytes

// roomForRepairs leaves out half of the reserve. That is for the last photo, which seldom fits exactly, and for notes.
func (s *Shelf) roomForRepairs() int64 {
	return max(s.budget-s.reserve/2-s.backupBytes()-s.firmThirds(), 0)
}

// firmThirds returns the bytes of those that could not give way, or soon cannot, since their partners are no longer heard.
// Every write asks, so it may be a moment old.
func (s *Shelf) firmThirds() int64 {
	t := s.sums()
	if t.thirds > 0 && (t.firmUntil == 0 || s.Now >= t.firmUntil) {
		t.firm, t.firmUntil = 0, s.Now+ReviewEvery
		for _, b := range s.Bodies() {
			if s.isThird(b) && !s.maySpare(b, confirmedFor) {
				t.firm += int64(b.Bytes)
			}
		}
	}
	return min(t.firm, t.thirds)
}

// addsNothing reports whether an unsigned write deletes an item, or edits it into a body that is stored in no more bytes.
// Its size has the largest commit, so both are weighed without theirs.
func (s *Shelf) addsNothing(key item.Key, size int) bool {
	had := 0
	if held := s.HeldOf(key); held.Role == store.Pinned && s.isFirm(held) && s.Commit(held) != nil {
		had = held.Bytes - len(s.Commit(held).Append(nil))
	}
	return s.Highest(key) != 0 && size-item.MaxHeadBytes <= had
}

// growth is the most that a write adds to its item.
func (pl *Placer) growth(p *Placement) int64 { return int64(p.Size - pl.HeldOf(p.Key).Bytes) }

// mayTakeLastRoom reports whether a write may go past the backups' share.
func (pl *Placer) mayTakeLastRoom(p *Placement) bool {
	return pl.growth(p) <= noteBytes || pl.leavesRoom(pl.crewBeside(p, pl.peersOf(p), everyRival), p)
}

// takesRoomOfRepairs reports whether a new write is to be refused, though it may fit the backups' share.
func (pl *Placer) takesRoomOfRepairs(p *Placement, peers []Peer) bool {
	return pl.losesTo(everyRival, p, peers)
}

// losesTo counts some of the writes under way. An urgent note may take the room of repairs, and a deletion or an edit that adds nothing takes none.
func (pl *Placer) losesTo(counts func(booking) bool, p *Placement, peers []Peer) bool {
	grows := pl.growth(p)
	if p.Motive != ForWrite || p.Staged != nil || p.StandsFor != 0 || p.Urgent || pl.shelf.addsNothing(p.Key, p.Size) {
		return false
	}
	c := pl.crewBeside(p, peers, counts)
	if grows > noteBytes {
		return !pl.leavesRoom(c, p)
	}
	// Notes outlast photos, and the shortest outlast the rest. A crew that has shrunk may be short of more than
	// all its reserves. To refuse its notes could not bring that room back, and they are repaired first.
	ofReserve := 0.25
	if grows <= item.MaxHeadBytes+wire.MaxMessageBytes {
		ofReserve = 0.4 // half would fill the budgets to the byte, and the next urgent note would cost a repair
	}
	return !c.canRepair(grows, 1, ofReserve) && c.canRepair(grows, 1, 1)
}

// confirmRoom checks a write again once a peer has accepted it, since others may have asked for the same room meanwhile.
// If each gave way to all of those, none would be saved. So it gives way only to devices with a lower ID, and to what is signed.
func (pl *Placer) confirmRoom(p *Placement) {
	if pl.losesTo(func(b booking) bool { return b.signed || b.from < pl.Self }, p, pl.peersOf(p)) {
		p.turn = turn{} // Advance refuses it
	} else {
		pl.bookings.sign(p.token)
	}
}

func everyRival(booking) bool { return true }

// member is what a device will keep, and have free for repairs, once the writes under way have ended.
type member struct {
	id           item.DeviceID
	pinned, free int64
	shared       int64 // with this device
	reserve      int64 // of its budget, for transfers
	takes        bool  // repairs
}

// crew has this device first.
type crew []member

// crewBeside lists the devices in reach. It leaves out one of this device's writes.
func (pl *Placer) crewBeside(p *Placement, peers []Peer, counts func(booking) bool) crew {
	c := crew{{id: pl.Self, pinned: int64(pl.shelf.boundBytes()), free: pl.shelf.roomForRepairs(), reserve: pl.reserve, takes: pl.shelf.stays() && pl.shelf.keepsBackups()}}
	for _, peer := range peers {
		if id := peer.ID; peer.Quality >= usableLink {
			pinned, free := int64(pl.neighbours.pinned(id)), pl.neighbours.free(id)
			// Beacons tell no more of a budget than what its device keeps and has free.
			reserve := int64(float64(pl.reserve) * min(float64(pinned+free)/float64(pl.budget-pl.reserve/2), 1))
			c = append(c, member{id: id, pinned: pinned + pinnedUnit, free: free, shared: pl.shelf.sums().partnered[id], reserve: reserve,
				takes: pl.neighbours.told[id].takesRepairs()})
		}
	}
	pl.bookings.addTo(c, p.token, counts)
	return c
}

// keepsBackups is false for a budget that could not take the repair of one item of the usual kind, even if it were empty.
func (s *Shelf) keepsBackups() bool { return s.budget-s.reserve/2 >= item.MaxSealedBytes }

func (b neighbour) takesRepairs() bool { return b.keeps && !b.low && !b.leaving }

// room is what some devices have for repairs, and how many they are.
type room struct{ bytes, takers int64 }

func (r room) less(other room) room { return room{r.bytes - other.bytes, r.takers - other.takers} }

func (m member) room(grain int64, ofReserve float64) room {
	if !m.takes {
		return room{}
	}
	return room{(m.free + int64(ofReserve*float64(m.reserve))) / grain * grain, 1}
}

// canRepair reports whether any one device could be lost after a write. Room counts in multiples of a grain, and with so much of each reserve.
func (c crew) canRepair(grows, grain int64, ofReserve float64) bool {
	var all room
	var pinned, shared int64 // on the other devices
	for _, m := range c {
		r := m.room(grain, ofReserve)
		if all = (room{all.bytes + r.bytes, all.takers + r.takers}); m.id != c[0].id {
			pinned, shared = pinned+m.pinned, shared+m.shared
		}
	}
	fits := func(bytes int64, r room) bool { return (bytes+grain/2)/grain*grain <= r.bytes }
	for n, lost := range c {
		// Only what it shares with the devices here is repaired here. That is at most what they keep and do not share with this one.
		need, rest := min(lost.pinned, pinned), all.less(lost.room(grain, ofReserve))
		if n > 0 {
			need = min(lost.pinned, lost.shared+(pinned-shared)-(lost.pinned-lost.shared))
		}
		// The write takes one place now, and may take another then. Whole places leave no scraps, but are too few to spare one for a loss that the writer survives.
		if grain == 1 {
			need += misplaced(need, rest.takers) + 2*grows
		} else if need += grows; n == 0 {
			need += grows
		}
		if rest.takers >= 2 && !fits(need, rest) {
			return false
		}
		// A survivor's room is of no use for what it has already. This device knows how much that is in its own pairs.
		// If it is lost itself and the rest are several, they may first fill each other with all else that it kept.
		need, rest = lost.shared, rest.less(c[0].room(grain, ofReserve))
		if need > 0 && rest.takers >= 2 {
			need = max(need, min(c[0].pinned, pinned))
		}
		if n > 0 && rest.takers >= 1 && !fits(need+grows, rest) {
			return false
		}
	}
	return true
}

// misplaced is the room that survivors who have a choice of takers may leave on the last of them, which cannot use it.
func misplaced(bytes, survivors int64) int64 {
	if survivors <= 2 {
		return 0
	}
	return bytes / survivors
}

// leavesRoom reports whether a crew could repair any loss after a photo. No version can be split between two devices, so a large
// one is also counted in whole places: with all others, if most bytes here are in versions of about its size, and else by itself.
func (pl *Placer) leavesRoom(c crew, p *Placement) bool {
	grows := pl.growth(p)
	if !c.canRepair(grows, 1, 0) {
		return false
	} else if grows <= item.MaxSealedBytes {
		return true
	}
	if !pl.keepsMostlyLike(grows) {
		c = slices.Clone(c)
		for n := range c {
			c[n].pinned, c[n].shared = 0, 0
		}
	}
	return c.canRepair(grows, grows, 0)
}

func (pl *Placer) keepsMostlyLike(size int64) bool {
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

// allPastShare lets a repair ask for the last room at once. Otherwise it gets that only after a first refusal, half of its minute later.
func (pl *Placer) allPastShare(bytes int) bool {
	return !slices.ContainsFunc(pl.Host.Peers(), func(peer Peer) bool { return peer.Quality >= usableLink && !pl.isPastShare(peer.ID, bytes) })
}
