package holding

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
	*Device
	shelf    *Shelf
	partners *Partners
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

func newRelief(s *Shelf, partners *Partners, r *repairs) *relief {
	return &relief{Device: s.Device, shelf: s, partners: partners, repairs: r, afar: map[item.DeviceID]time.Duration{}}
}

func (r *relief) needsRoom(id item.DeviceID) bool { return r.repairs.placer.isCrowded(id) }

func (r *relief) needsRoomAfar(id item.DeviceID) bool { return r.Now < r.afar[id] }

func (r *relief) review() {
	r.moving = slices.DeleteFunc(r.moving, func(m move) bool {
		still, _ := r.Store.Body(m.Index, m.Version)
		return r.Now > m.askedAt+moveTakes || still != m.Body
	})
	excess := r.shelf.backupBytes() - r.shelf.uncrowdedBytes()
	for _, m := range r.moving {
		excess -= int64(m.Bytes)
	}
	if excess <= 0 || r.Now < r.askAt {
		return
	}
	peers := r.Host.Peers()
	b, near := r.draw(func(owner item.DeviceID) bool { return findPeer(peers, owner).ID != 0 })
	if !near {
		if b, _ = r.draw(r.partners.HeardOfLately); b.Version == 0 {
			return
		}
	}
	e := r.Store.Entry(b.Index)
	w := Message(opMove, e.OwnerID, 0)
	w.Fixed(uint64(e.Key), 8)
	r.Send(e.OwnerID, w, !near)
	r.moving = append(r.moving, move{b, r.Now})
	if r.awaitTurn(b.Index); near {
		r.partners.compareSoon(e.OwnerID).restUntil = 0 // only an audit frees the room, and reads wait for that
	} else {
		r.partners.AskToCompare(e.OwnerID)
	}
}

func (r *relief) awaitTurn(moving store.Index) {
	r.askAt = max(r.askAt, r.Now+moveSpacing*r.airtime(int(r.Store.Entry(moving).Size)))
}

// draw favours large backups, yet does not stay with one for which nobody has room.
func (r *relief) draw(canAsk func(owner item.DeviceID) bool) (chosen store.Body, found bool) {
	bytes := 0
	for _, b := range r.shelf.Bodies() {
		if b.Role != store.Pinned || r.shelf.isEntrusted(b) || !canAsk(r.Store.Entry(b.Index).OwnerID) || slices.ContainsFunc(r.moving, func(m move) bool { return m.Index == b.Index }) {
			continue
		}
		if bytes += b.Bytes; r.Rand.IntN(bytes) < b.Bytes {
			chosen = b
		}
	}
	return chosen, bytes > 0
}

// hearMove offers an own item to the other neighbours, if the sender has its backup.
func (r *relief) hearMove(m *Heard) {
	i, known := r.Store.Find(item.Key(m.Fixed(8)))
	if !m.OK() || !known {
		return
	}
	r.awaitTurn(i)
	if r.repairs.placer.noteCrowded(m.From); m.via != m.From {
		SetBounded(r.afar, m.From, r.Now+ShunFull)
	}
	if held, _ := r.Store.Held(i); r.Owns(i) && held.Partner == m.From && r.shelf.current(held) && len(r.repairs.underWay) < maxMovesAtOnce {
		r.repairs.start(held, &Placement{Motive: forRelief})
	}
}
