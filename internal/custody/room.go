package custody

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// backupShare of the copy budget may go to backups. The rest keeps reads working,
	// but a version that is already signed may have that too, as a last resort.
	backupShare   = 0.75
	turnedAwayFor = 5 * time.Minute
)

// refusalOf says why a version cannot be taken, or makes room for it and returns 0.
func (k *Keeper) refusalOf(now time.Duration, key item.Key, version item.Version, size int, asked motive) refusal {
	switch {
	case version != 0 && version < k.highest(key):
		return refuseSuperseded
	case now < k.diskFailed || k.host.Twin():
		return refuseNoRoom
	}
	held, relieves := k.heldOf(key), asked == forRelief
	if i, known := k.store.Find(key); known && k.owns(i) || held.Role == store.Pinned && held.Version == version {
		return 0
	}
	total := k.backupBytes() + int64(size)
	if held.Role == store.Pinned {
		total -= int64(held.Bytes) // which the new version replaces
	}
	for _, v := range k.reservations {
		if v.key != key {
			total += int64(v.size)
		}
	}
	limit := k.budget - k.reserve
	if version != 0 {
		limit = k.uncrowdedBytes()
	}
	roomy := total <= min(k.backupAllowance(), limit)
	if !roomy && (version == 0 || relieves || total > k.budget || !k.lastResort(now, key)) || !k.host.MakeRoom(size) {
		if !relieves {
			k.fullUntil = now + turnedAwayFor
		}
		return refuseNoRoom
	}
	return 0
}

// lastResort reports whether an item was refused here a while ago, so that the others must have refused it too.
func (k *Keeper) lastResort(now time.Duration, key item.Key) bool {
	first, refused := k.turnedAway[key]
	if !refused || now > first+turnedAwayFor {
		first = now
		setBounded(k.turnedAway, key, now)
	}
	return now >= first+shunFull/2
}

func (k *Keeper) backupBytes() (bytes int64) {
	for _, b := range k.bodies() {
		if !k.owns(b.Index) {
			bytes += int64(b.Bytes)
		}
	}
	return bytes
}

// uncrowdedBytes is how much backups may take and still let the largest item arrive for a read.
func (k *Keeper) uncrowdedBytes() int64 {
	return k.budget - min(int64(k.store.LargestSize()+item.MaxHeadBytes), k.reserve)
}

func (k *Keeper) backupAllowance() int64 { return int64(backupShare * float64(k.budget)) }
