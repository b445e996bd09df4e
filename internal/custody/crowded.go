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
	// A device is exposed if what only it and a partner hold would take more than exposedAbove of the channel to
	// replace. Around other crews a repair gets only part of the air, and has a minute.
	exposedAbove = 28 * time.Second
	// Only a device that stays below lightBelow relieves it. Where all are exposed, moves would take air and gain nothing.
	lightBelow = 18 * time.Second

	// Devices that hear one another take turns to ask for a move, so that moves take 1 / pleaSpacing of the air.
	pleaSpacing    = 3
	maxMovesAtOnce = 2
	// pleaLasts is about how long a backup that has been moved takes to be released.
	pleaLasts        = 20 * time.Second
	crampedPleaLasts = 5 * time.Second
)

// plea is a backup that its owner has been asked to move.
type plea struct {
	store.Body
	at time.Duration
}

// exposure is the air that the loss of this disk would cost, leaving out the bodies that are being moved.
func (k *Keeper) exposure() time.Duration {
	bytes := 0
	for _, b := range k.bodies() {
		if k.exposed(b) {
			bytes += b.Bytes
		}
	}
	return k.airtime(bytes)
}

func (k *Keeper) exposed(b store.Body) bool {
	return k.current(b) && !k.pleaded(b) && !k.host.Copied(b.Index, b.Partner)
}

func (k *Keeper) pleaded(b store.Body) bool {
	return slices.ContainsFunc(k.pleas, func(p plea) bool { return p.Index == b.Index })
}

// pleadForRoom asks an owner to put a backup elsewhere, if this device is exposed or has no room for a
// transfer. A backup stays until its owner releases it as surplus, so it is never on one device alone.
func (k *Keeper) pleadForRoom(now time.Duration) {
	if now < k.pleadAt {
		return
	}
	// While reads may be missing for lack of room, a device does not wait long for a plea that came to nothing.
	excess, lasts := k.backupBytes()-k.uncrowdedBytes(), pleaLasts
	if excess > 0 {
		lasts = crampedPleaLasts
	}
	k.pleas = slices.DeleteFunc(k.pleas, func(p plea) bool {
		still, _ := k.store.Body(p.Index, p.Version)
		return now > p.at+lasts || still != p.Body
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
	} else if k.airtime(int(k.pinnedBytes())) > exposedAbove {
		// The most exposed is the likeliest to have the next turn.
		if over := k.exposure() - exposedAbove; over > 0 && time.Duration(k.rand.Int64N(int64(over+exposedAbove/4))) < over {
			if b, found := k.mostReadBackup(); found {
				k.host.Send(k.plead(now, b))
			}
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

// mostReadBackup chooses an exposed one that is large, and that those who overhear its move will want to keep.
func (k *Keeper) mostReadBackup() (chosen store.Body, found bool) {
	var most float32
	for b := range k.movable(k.inReach()) {
		if worth := k.host.ReadRate(b.Index) * float32(b.Bytes); k.exposed(b) && (!found || worth >= most) {
			chosen, most, found = b, worth, true
		}
	}
	return chosen, found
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
	busy, _ := k.underWay(func(p *placement) bool { return !p.spare() })
	if held, _ := k.store.Held(i); k.owns(i) && held.Partner == from && k.current(held) && busy < maxMovesAtOnce {
		k.startBackup(now, held, &placement{key: key, relieves: true})
	}
}

func (k *Keeper) noteCrowded(now time.Duration, id item.DeviceID) {
	setBounded(k.crowded, id, now+shunFull)
}
