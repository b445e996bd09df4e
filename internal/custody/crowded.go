package custody

import (
	"iter"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// Devices that hear one another take turns to ask for a move, so that moves take 1 / pleaSpacing of the air.
	pleaSpacing    = 3
	maxMovesAtOnce = 2
	// pleaLasts is about how long a backup that has been moved takes to be released.
	pleaLasts = 5 * time.Second
)

// plea is a backup that its owner has been asked to move.
type plea struct {
	store.Body
	at time.Duration
}

func (k *Keeper) pleaded(b store.Body) bool {
	return slices.ContainsFunc(k.pleas, func(p plea) bool { return p.Index == b.Index })
}

// pleadForRoom asks an owner to put a backup elsewhere, if this device has no room for a
// transfer. A backup stays until its owner releases it as surplus, so it is never on one device alone.
func (k *Keeper) pleadForRoom(now time.Duration) {
	if now < k.pleadAt {
		return
	}
	excess := k.backupBytes() - k.uncrowdedBytes()
	k.pleas = slices.DeleteFunc(k.pleas, func(p plea) bool {
		still, _ := k.store.Body(p.Index, p.Version)
		return now > p.at+pleaLasts || still != p.Body
	})
	for _, p := range k.pleas {
		excess -= int64(p.Bytes)
	}
	if excess > 0 {
		if b, found := k.drawBackup(k.inReach()); found {
			k.host.Send(k.plead(now, b))
			k.auditSoon(now, k.store.Entry(b.Index).OwnerID)
		} else if b, found := k.drawBackup(k.heardOfLately(now)); found {
			owner := k.store.Entry(b.Index).OwnerID
			k.relay(route{ahead: []item.DeviceID{owner}}, k.plead(now, b))
			k.prod(now, owner) // or the audit that releases it would wait for them to meet
		}
	}
}

// plead takes note of a plea, and returns its message.
func (k *Keeper) plead(now time.Duration, b store.Body) []byte {
	e := k.store.Entry(b.Index)
	w := message(opCrowded, e.OwnerID, 0)
	w.Fixed(uint64(e.Key), 8)
	k.pleas = append(k.pleas, plea{b, now})
	k.awaitTurn(now, b.Index)
	return w
}

func (k *Keeper) awaitTurn(now time.Duration, moving store.Index) {
	k.pleadAt = max(k.pleadAt, now+pleaSpacing*k.airtime(int(k.store.Entry(moving).Size)))
}

func (k *Keeper) inReach() func(item.DeviceID) bool {
	peers := k.host.Peers()
	return func(id item.DeviceID) bool {
		_, found := findPeer(peers, id)
		return found
	}
}

func (k *Keeper) heardOfLately(now time.Duration) func(item.DeviceID) bool {
	return func(id item.DeviceID) bool {
		last, _, _, heard := k.host.Word(id)
		return heard && id != k.self && now-last <= nearlyInReach
	}
}

// movable yields the backups whose owners can be asked, and have not been lately.
func (k *Keeper) movable(canAsk func(owner item.DeviceID) bool) iter.Seq[store.Body] {
	return func(yield func(store.Body) bool) {
		for _, b := range k.bodies() {
			if canAsk(k.store.Entry(b.Index).OwnerID) && b.Role == store.Pinned && !k.pleaded(b) && !yield(b) {
				return
			}
		}
	}
}

// drawBackup favours large ones, yet does not stay with one for which nobody has room.
func (k *Keeper) drawBackup(canAsk func(owner item.DeviceID) bool) (chosen store.Body, found bool) {
	bytes := 0
	for b := range k.movable(canAsk) {
		if bytes += b.Bytes; k.rand.IntN(bytes) < b.Bytes {
			chosen = b
		}
	}
	return chosen, bytes > 0
}

// hearCrowded offers an own item to the other neighbours, if the sender has its backup.
func (k *Keeper) hearCrowded(now time.Duration, from item.DeviceID, r *wire.Reader) {
	key := item.Key(r.Fixed(8))
	i, known := k.store.Find(key)
	if !r.OK() || !known {
		return
	}
	k.awaitTurn(now, i)
	k.noteCrowded(now, from)
	busy, _ := k.underWay(func(*placement) bool { return true })
	if held, _ := k.store.Held(i); k.owns(i) && held.Partner == from && k.current(held) && busy < maxMovesAtOnce {
		k.startBackup(now, held, &placement{key: key, relieves: true})
	}
}

func (k *Keeper) noteCrowded(now time.Duration, id item.DeviceID) {
	setBounded(k.crowded, id, now+shunFull)
}
