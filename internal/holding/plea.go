package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// Devices that hear one another take turns to ask for a move, so that moves take 1 / moveSpacing of the air.
	moveSpacing = 3
	// moveTakes is about how long a backup that has been moved takes to be released.
	moveTakes = 5 * time.Second
)

// pleas ask owners to put backups elsewhere, where those leave a device no room to receive an item for a read,
// or take half of its budget while a member has far more.
// A backup stays until its owner releases it as surplus, so it is never on one device alone.
type pleas struct {
	*Device
	shelf    *Shelf
	partners *Partners
	placer   *Placer
	moving   []move // that this device has asked for
	asked    []move // of it
	askAt    time.Duration
	afar     map[item.DeviceID]time.Duration // devices out of direct reach that have asked, and until when that counts
}

// move is a backup that its owner has been asked to put elsewhere.
type move struct {
	store.Body
	askedAt time.Duration
}

func newPleas(s *Shelf, partners *Partners, placer *Placer) *pleas {
	return &pleas{Device: s.Device, shelf: s, partners: partners, placer: placer, afar: map[item.DeviceID]time.Duration{}}
}

func (ps *pleas) needsRoom(id item.DeviceID) bool { return ps.placer.isCrowded(id) }

func (ps *pleas) needsRoomAfar(id item.DeviceID) bool { return ps.Now < ps.afar[id] }

func (ps *pleas) review(peers []Peer) {
	over := func(m move) bool {
		still := ps.shelf.Find(ps.idOf(m.Body))
		return ps.Now > m.askedAt+moveTakes || still != m.Body
	}
	ps.moving, ps.asked = slices.DeleteFunc(ps.moving, over), slices.DeleteFunc(ps.asked, over)
	excess := ps.shelf.backupBytes() - ps.shelf.uncrowdedBytes()
	if slices.ContainsFunc(peers, func(p Peer) bool { return p.Member && p.Quality >= GoodLink && ps.placer.burdens.isLarge(p.ID) }) {
		excess = max(excess, ps.shelf.backupBytes()-int64(copyShare*float64(ps.budget)))
	}
	for _, m := range ps.moving {
		excess -= int64(m.Bytes)
	}
	if excess <= 0 || ps.Now < ps.askAt {
		return
	}
	b, near := ps.draw(func(owner item.DeviceID) bool { return findPeer(peers, owner).ID != 0 })
	if !near {
		if b, _ = ps.draw(ps.partners.HeardOfLately); b.Version == 0 {
			return
		}
	}
	e := ps.Store.Entry(b.Index)
	w := Message(opMove, e.OwnerID, 0)
	w.Fixed(uint64(e.Key), 8)
	ps.Send(e.OwnerID, w, !near)
	ps.moving = append(ps.moving, move{b, ps.Now})
	if ps.awaitTurn(b.Index); near {
		ps.partners.compareSoon(e.OwnerID).restUntil = 0 // only an audit frees the room, and reads wait for that
	} else {
		ps.partners.AskToCompare(e.OwnerID)
	}
}

func (ps *pleas) awaitTurn(moving store.Index) {
	ps.askAt = max(ps.askAt, ps.Now+moveSpacing*ps.airtime(ps.Store.Entry(moving).Stored()))
}

// draw favours large backups, yet does not stay with one for which nobody has room.
func (ps *pleas) draw(canAsk func(owner item.DeviceID) bool) (chosen store.Body, found bool) {
	bytes := 0
	for _, b := range ps.shelf.Bodies() {
		if b.Role != store.Pinned || ps.shelf.isEntrusted(b) || !canAsk(ps.Store.Entry(b.Index).OwnerID) || slices.ContainsFunc(ps.moving, func(m move) bool { return m.Index == b.Index }) {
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
	i, known := ps.Store.Find(item.Key(m.Fixed(8)))
	if !m.OK() || !known {
		return
	}
	ps.awaitTurn(i)
	if ps.placer.noteCrowded(m.From); m.via != m.From {
		SetBounded(ps.afar, m.From, ps.Now+ShunFull)
	}
	if held := ps.HeldOf(ps.KeyOf(i)); ps.Owns(i) && held.Partner == m.From && ps.shelf.current(held) && !ps.isAskedOf(held) {
		ps.asked = append(ps.asked, move{held, ps.Now})
		ps.reviewBy(ps.Now)
	}
}

// isAskedOf reports whether an own body's partner has just asked to be rid of it.
func (ps *pleas) isAskedOf(b store.Body) bool {
	return slices.ContainsFunc(ps.asked, func(m move) bool { return m.Body == b })
}
