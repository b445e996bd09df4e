package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// fairSeconds of the channel is as much as a device's own items and backups should take to replace.
	// Around other crews a repair gets only part of the air, and has a minute.
	fairSeconds = 28
	// A device that owns much still takes leastFairSeconds of backups.
	leastFairSeconds = 10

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

// fairBytes is how much backups may take before the loss of this disk would be more than the air can make good in time.
func (k *Keeper) fairBytes() int64 {
	perSecond, own := int64(k.bitsPerSecond/8), int64(0)
	for _, b := range k.bodies() {
		if k.owns(b.Index) {
			own += int64(b.Bytes)
		}
	}
	return max(perSecond*fairSeconds-own, perSecond*leastFairSeconds)
}

// uncrowdedBytes is how much backups may take and still let the largest item arrive for a read.
func (k *Keeper) uncrowdedBytes() int64 {
	return k.budget - min(int64(k.store.LargestSize()+item.MaxHeadBytes), k.reserve)
}

// pleadForRoom asks owners to put backups elsewhere, if those are more than is fair or leave no room for a
// transfer. A backup stays until its owner releases it as surplus, so it is never on one device alone.
func (k *Keeper) pleadForRoom(now time.Duration) {
	if now < k.pleadAt {
		return
	}
	// While reads may be missing for lack of room, a device neither leaves its turn to chance nor waits long for a plea that came to nothing.
	cramped, lasts := k.backupBytes() > k.uncrowdedBytes(), pleaLasts
	if cramped {
		lasts = crampedPleaLasts
	}
	k.pleas = slices.DeleteFunc(k.pleas, func(p plea) bool {
		still, _ := k.store.Body(p.Index, p.Version)
		return now > p.at+lasts || still != p.Body
	})
	limit := min(k.uncrowdedBytes(), k.fairBytes())
	excess := k.backupBytes() - limit
	for _, p := range k.pleas {
		excess -= int64(p.Bytes)
	}
	// The most crowded is the likeliest to have the next turn.
	if excess <= 0 || !cramped && k.rand.Int64N(excess+max(limit, 0)/2) >= excess {
		return
	}
	b, found := k.drawBackup()
	if !found {
		return
	}
	e := k.store.Entry(b.Index)
	w := message(opCrowded, e.OwnerID, 0)
	w.Fixed(uint64(e.Key), 8)
	k.host.Send(w)
	k.auditSoon(now, e.OwnerID)
	k.pleas = append(k.pleas, plea{b, now})
	k.awaitTurn(now, b.Index)
}

func (k *Keeper) awaitTurn(now time.Duration, moving store.Index) {
	k.pleadAt = max(k.pleadAt, now+pleaSpacing*k.airtime(int(k.store.Entry(moving).Size)))
}

// drawBackup draws one whose owner is in reach. It favours large ones, yet does not stay with one for which nobody has room.
func (k *Keeper) drawBackup() (chosen store.Body, found bool) {
	peers, bytes := k.host.Peers(), 0
	for _, b := range k.bodies() {
		_, inReach := findPeer(peers, k.store.Entry(b.Index).OwnerID)
		if inReach && b.Role == store.Pinned && !slices.ContainsFunc(k.pleas, func(p plea) bool { return p.Index == b.Index }) {
			if bytes += b.Bytes; k.rand.IntN(bytes) < b.Bytes {
				chosen = b
			}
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
	if held, _ := k.store.Held(i); k.owns(i) && held.Partner == from && k.current(held) && len(k.backups) < maxMovesAtOnce {
		k.startBackup(now, held, &placement{key: key, relieves: true})
	}
}

func (k *Keeper) noteCrowded(now time.Duration, id item.DeviceID) {
	if len(k.crowded) >= maxShunned {
		clear(k.crowded)
	}
	k.crowded[id] = now + shunFull
}
