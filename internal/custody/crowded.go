package custody

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// pleadEvery is how often a device that backups have crowded asks an owner to move one.
const pleadEvery = 5 * time.Second

// uncrowdedBytes is how much backups may take and still let the largest item arrive for a read.
func (k *Keeper) uncrowdedBytes() int64 {
	return k.budget - min(int64(k.store.LargestSize()+item.MaxHeadBytes), k.reserve)
}

// pleadForRoom asks the owner of one backup to put it elsewhere, if backups leave no room for a
// transfer. The backup stays until the owner releases it as surplus, so it is never on one device alone.
func (k *Keeper) pleadForRoom(now time.Duration) {
	if now < k.pleadAt || k.store.UsedBytes() <= k.uncrowdedBytes() || k.backupBytes() <= k.uncrowdedBytes() {
		return
	}
	// The draw favours large ones, yet does not stay with one for which nobody has room.
	var chosen store.Body
	peers, bytes := k.host.Peers(), 0
	for _, b := range k.bodies() {
		if _, inReach := findPeer(peers, k.store.Entry(b.Index).OwnerID); inReach && b.Role == store.Pinned {
			if bytes += b.Bytes; k.rand.IntN(bytes) < b.Bytes {
				chosen = b
			}
		}
	}
	if bytes == 0 {
		return
	}
	e := k.store.Entry(chosen.Index)
	w := message(opCrowded, e.OwnerID, 0)
	w.Fixed(uint64(e.Key), 8)
	k.host.Send(w)
	k.auditSoon(now, e.OwnerID)
	k.pleadAt = now + k.jittered(pleadEvery)
}

// hearCrowded offers an own item to the other neighbours, if the sender has its backup.
func (k *Keeper) hearCrowded(now time.Duration, from item.DeviceID, r *wire.Reader) {
	key := item.Key(r.Fixed(8))
	i, known := k.store.Find(key)
	if !r.OK() || !known || !k.owns(i) {
		return
	}
	if len(k.crowded) >= maxShunned {
		clear(k.crowded)
	}
	k.crowded[from] = now + shunFull
	if held, _ := k.store.Held(i); held.Partner == from && k.current(held) && len(k.backups) < maxBackupsAtOnce {
		k.startBackup(now, held, &placement{key: key, relieves: true, tried: []item.DeviceID{from}})
	}
}
