package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// Devices that hear one another take turns to ask for a move, so that moves take 1 / moveSpacing of the air.
	moveSpacing    = 3
	maxMovesAtOnce = 2
	// moveTakes is about how long a backup that has been moved takes to be released.
	moveTakes = 5 * time.Second
)

// relief has owners put backups elsewhere, where those leave a device no room to receive an item for a read.
// A backup stays until its owner releases it as surplus, so it is never on one device alone.
type relief struct {
	*device
	shelf    *shelf
	partners *partners
	repairs  *repairs
	moving   []move
	askAt    time.Duration
	afar     map[item.DeviceID]time.Duration // devices out of direct reach that have asked, and until when that counts
}

// move is a backup that its owner has been asked to put elsewhere.
type move struct {
	store.Body
	askedAt time.Duration
}

func newRelief(s *shelf, partners *partners, r *repairs) *relief {
	return &relief{device: s.device, shelf: s, partners: partners, repairs: r, afar: map[item.DeviceID]time.Duration{}}
}

func (r *relief) needsRoom(id item.DeviceID) bool { return r.repairs.placer.isCrowded(id) }

func (r *relief) needsRoomAfar(id item.DeviceID) bool { return r.now < r.afar[id] }

func (r *relief) review() {
	r.moving = slices.DeleteFunc(r.moving, func(m move) bool {
		still, _ := r.store.Body(m.Index, m.Version)
		return r.now > m.askedAt+moveTakes || still != m.Body
	})
	excess := r.shelf.backupBytes() - r.shelf.uncrowdedBytes()
	for _, m := range r.moving {
		excess -= int64(m.Bytes)
	}
	if excess <= 0 || r.now < r.askAt {
		return
	}
	peers := r.host.Peers()
	b, near := r.draw(func(owner item.DeviceID) bool { return findPeer(peers, owner).ID != 0 })
	if !near {
		if b, _ = r.draw(r.partners.heardOfLately); b.Version == 0 {
			return
		}
	}
	e := r.store.Entry(b.Index)
	w := message(opMove, e.OwnerID, 0)
	w.Fixed(uint64(e.Key), 8)
	r.send(e.OwnerID, w, !near)
	r.moving = append(r.moving, move{b, r.now})
	if r.awaitTurn(b.Index); near {
		r.partners.compareSoon(e.OwnerID).restUntil = 0 // only an audit frees the room, and reads wait for that
	} else {
		r.partners.askToCompare(e.OwnerID)
	}
}

func (r *relief) awaitTurn(moving store.Index) {
	r.askAt = max(r.askAt, r.now+moveSpacing*r.airtime(int(r.store.Entry(moving).Size)))
}

// draw favours large backups, yet does not stay with one for which nobody has room.
func (r *relief) draw(canAsk func(owner item.DeviceID) bool) (chosen store.Body, found bool) {
	bytes := 0
	for _, b := range r.shelf.bodies() {
		if b.Role != store.Pinned || r.shelf.isEntrusted(b) || !canAsk(r.store.Entry(b.Index).OwnerID) || slices.ContainsFunc(r.moving, func(m move) bool { return m.Index == b.Index }) {
			continue
		}
		if bytes += b.Bytes; r.rand.IntN(bytes) < b.Bytes {
			chosen = b
		}
	}
	return chosen, bytes > 0
}

// hearMove offers an own item to the other neighbours, if the sender has its backup.
func (r *relief) hearMove(m *heard) {
	i, known := r.store.Find(item.Key(m.Fixed(8)))
	if !m.OK() || !known {
		return
	}
	r.awaitTurn(i)
	if r.repairs.placer.noteCrowded(m.from); m.via != m.from {
		setBounded(r.afar, m.from, r.now+shunFull)
	}
	if held, _ := r.store.Held(i); r.owns(i) && held.Partner == m.from && r.shelf.current(held) && len(r.repairs.underWay) < maxMovesAtOnce {
		r.repairs.start(held, &placement{motive: forRelief})
	}
}
