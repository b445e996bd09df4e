package custody

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// mendAfter leaves a partner in reach the time to bring a damaged backup again by itself.
	mendAfter = auditDelay + auditGap
	// mendEvery is how often the next few damaged backups are sought.
	mendEvery = 5 * time.Second
)

// damaged is a backup whose file was lost. Its partner may be too far off to
// be told, and goes on hearing of this device, so it would never make another.
type damaged struct {
	store.Body
	seekAt  time.Duration
	arrived *item.Sealed
}

// noticeDamage starts to mend the pinned bodies that the store has found missing or damaged.
func (k *Keeper) noticeDamage(now time.Duration) {
	for _, b := range k.store.Lost() {
		k.keptValid = false
		k.counters["bodies_lost"]++
		if b.Partner != 0 {
			k.prod(now, b.Partner)
		}
		if k.owns(b.Index) {
			k.Learned(now, b.Index)
		} else {
			k.damaged = append(k.damaged, damaged{Body: b, seekAt: now + mendAfter})
		}
	}
}

// keepForMending has the next step pin a version, if it is that of a damaged backup.
func (k *Keeper) keepForMending(i store.Index, s *item.Sealed) {
	for n := range k.damaged {
		if d := &k.damaged[n]; d.Index == i && d.Version == s.Version {
			d.arrived = s
			k.wakeBy(0)
		}
	}
}

// stepMending pins the damaged backups that are here again, and seeks the others in turn.
func (k *Keeper) stepMending(now time.Duration) {
	k.damaged = slices.DeleteFunc(k.damaged, func(d damaged) bool { return k.mend(now, d) })
	if len(k.damaged) == 0 || now < k.mendAt || !k.host.Level() {
		return
	}
	k.mendAt = now + mendEvery
	slices.SortStableFunc(k.damaged, func(a, b damaged) int { return cmp.Compare(a.seekAt, b.seekAt) })
	for n := range min(len(k.damaged), maxBackupsAtOnce) {
		if d := &k.damaged[n]; now >= d.seekAt {
			d.seekAt = now + mendEvery
			k.host.Await(d.Index, d.seekAt)
		}
	}
}

// mend reports whether nothing is left to do for a damaged backup.
func (k *Keeper) mend(now time.Duration, d damaged) (over bool) {
	e := *k.store.Entry(d.Index)
	b, here := k.store.Body(d.Index, d.Version)
	switch {
	case here && b.Role != store.Copy:
		return true
	case e.Version > d.Version:
		if !here {
			k.remove(d.Body)
		}
		return true
	case now < k.diskFailed:
		return false
	}
	s := d.arrived
	if s == nil {
		s = k.bodyOf(e.Key, d.Version)
	}
	if s == nil {
		return false
	}
	if !here && !k.host.MakeRoom(len(s.Bytes)) {
		k.remove(d.Body)
		return true
	}
	if d.Since = now; k.install(d.Body, s) != nil {
		k.diskFailed = now + diskRest
		return false
	}
	k.counters["backups_mended"]++
	k.auditSoon(now, e.OwnerID) // which releases it, if another has been made meanwhile
	return true
}
