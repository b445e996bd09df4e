package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// Devices that hear one another take turns to ask for a move, so that moves take 1 / moveSpacing of the air.
	// One that is too full to read does not.
	moveSpacing = 3
	// A plea is repeated every pleadEvery until its backup has gone. After pleadFor another is drawn, since nobody may have room for that one.
	pleadEvery, pleadFor = 3 * time.Second, ShunFull
	maxPleas             = claimsPerMessage
)

// pleas ask owners to put backups elsewhere, where those leave a device no room to receive an item for a read or a repair,
// or take half of its budget while a member has far more.
// A backup stays until its owner releases it as surplus, so it is never on one device alone.
type pleas struct {
	*Device
	shelf           *Shelf
	partners        *Partners
	placer          *Placer
	moving          []move // that this device has asked for
	asked           []move // of it
	askAt, repeatAt time.Duration
	afar            map[item.DeviceID]time.Duration // devices out of direct reach that have asked, and until when that counts
}

// move is a backup that its owner has been asked to put elsewhere.
type move struct {
	store.Body
	askedAt      time.Duration
	aim.Standing // of the device that has asked
}

func newPleas(s *Shelf, partners *Partners, placer *Placer) *pleas {
	return &pleas{Device: s.Device, shelf: s, partners: partners, placer: placer, afar: map[item.DeviceID]time.Duration{}}
}

func (ps *pleas) needsRoom(id item.DeviceID) bool { return ps.placer.isCrowded(id) }

func (ps *pleas) needsRoomAfar(id item.DeviceID) bool { return ps.Now < ps.afar[id] }

func (ps *pleas) review(peers []Peer) {
	ps.moving, ps.asked = ps.open(ps.moving, pleadFor), ps.open(ps.asked, 2*pleadEvery)
	excess := ps.shelf.firmBytes(ps.shelf.uncrowdedBytes()) - ps.shelf.uncrowdedBytes()
	full := excess > 0
	if slices.ContainsFunc(peers, func(p Peer) bool { return p.Member && p.Quality >= GoodLink && ps.placer.neighbours.isLarge(p.ID) }) {
		excess = max(excess, ps.shelf.backupBytes()-int64(copyShare*float64(ps.budget)))
	}
	lacking := ps.shelf.lacksForRepair()
	if excess <= 0 && lacking <= 0 {
		ps.moving = nil
	}
	ps.offerSwaps(peers, lacking)
	excess -= ps.movingBytes()
	for excess > 0 && len(ps.moving) < maxPleas && (full || ps.Now >= ps.askAt) {
		b, found := ps.draw(func(b store.Body) bool { return findPeer(peers, ps.ownerOf(b)).ID != 0 })
		if !found {
			if b, found = ps.draw(func(b store.Body) bool { return ps.partners.HeardOfLately(ps.ownerOf(b)) }); !found {
				break
			}
		}
		ps.ask(b)
		excess -= int64(b.Bytes)
	}
	if len(ps.moving) > 0 && ps.Now >= ps.repeatAt {
		ps.repeatAt = ps.After(pleadEvery)
		ps.plead(peers, full || lacking > 0)
	}
}

func (ps *pleas) ownerOf(b store.Body) item.DeviceID { return ps.Store.Entry(b.Index).OwnerID }

func (ps *pleas) ask(b store.Body) {
	ps.moving, ps.repeatAt = append(ps.moving, move{Body: b, askedAt: ps.Now}), ps.Now
	ps.awaitTurn(b.Index)
}

func (ps *pleas) movingBytes() (bytes int64) {
	for _, m := range ps.moving {
		bytes += int64(m.Bytes)
	}
	return bytes
}

// open returns the moves that are not too old, and whose bodies are still where they were.
func (ps *pleas) open(moves []move, life time.Duration) []move {
	return slices.DeleteFunc(moves, func(m move) bool { return ps.Now > m.askedAt+life || ps.shelf.Find(ps.idOf(m.Body)) != m.Body })
}

// plead tells each owner which backups to move.
func (ps *pleas) plead(peers []Peer, full bool) {
	keys := map[item.DeviceID][]item.Key{}
	for _, m := range ps.moving {
		e := ps.Store.Entry(m.Index)
		keys[e.OwnerID] = append(keys[e.OwnerID], e.Key)
	}
	for _, owner := range slices.Sorted(maps.Keys(keys)) {
		w, near := Message(opMove, owner, 0), findPeer(peers, owner).ID != 0
		WriteFlag(&w, full)
		for _, key := range keys[owner] {
			w.Fixed(uint64(key), 8)
		}
		if ps.Send(owner, w, !near); near {
			ps.partners.compareSoon(owner).restUntil = 0 // only an audit frees the room, and reads wait for that
		} else {
			ps.partners.AskToCompare(owner)
		}
	}
}

func (ps *pleas) awaitTurn(moving store.Index) {
	ps.askAt = max(ps.askAt, ps.Now+moveSpacing*ps.airtime(ps.Store.Entry(moving).Stored()))
}

// draw favours large backups, yet does not stay with one for which nobody has room.
func (ps *pleas) draw(canMove func(store.Body) bool) (chosen store.Body, found bool) {
	bytes := 0
	for _, b := range ps.shelf.Bodies() {
		if b.Role != store.Pinned || ps.shelf.isEntrusted(b) || !canMove(b) || slices.ContainsFunc(ps.moving, func(m move) bool { return m.Index == b.Index }) {
			continue
		}
		if bytes += b.Bytes; ps.Rand.IntN(bytes) < b.Bytes {
			chosen = b
		}
	}
	return chosen, bytes > 0
}

// hearMove takes note of a plea, to whichever owner.
func (ps *pleas) hearMove(m *Heard) {
	standing := aim.Crowded
	if ReadFlag(&m.Reader) {
		standing = aim.Full
	}
	for n := 0; m.More() && n < maxPleas; n++ {
		i, known := ps.Store.Find(item.Key(m.Fixed(8)))
		if !m.OK() || !known {
			continue
		}
		ps.awaitTurn(i)
		if ps.placer.noteCrowded(m.From); m.via != m.From {
			SetBounded(ps.afar, m.From, ps.Now+ShunFull)
		}
		if held := ps.HeldOf(ps.KeyOf(i)); ps.Owns(i) && held.Partner == m.From && ps.shelf.current(held) {
			ps.asked = append(slices.DeleteFunc(ps.asked, func(m move) bool { return m.Index == i }), move{held, ps.Now, standing})
			ps.reviewBy(ps.Now)
		}
	}
}

// standingFor is Sound unless an own body's partner has just asked to be rid of it.
func (ps *pleas) standingFor(b store.Body) aim.Standing {
	if n := slices.IndexFunc(ps.asked, func(m move) bool { return m.Body == b }); n >= 0 {
		return ps.asked[n].Standing
	}
	return aim.Sound
}
