package bases

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/storage/store"
)

// A limit on a prefix also covers the versions below it that the bases have never heard of, and hides them wherever no base is in reach.
// So it goes no higher than the last word that the base has had of the owner. Each version beyond that gets a limit on its own name.

const (
	// Such limits take so many bytes of an order at most, and an owner has so many, since each is tried on all its names.
	namedBytes, namedPerOwner = 60_000, 500
	// limitBytes is about what a limit takes beside its prefix.
	limitBytes = 9
	// Word of a device that is well crosses a link at least this often.
	wordLag = 10 * time.Minute
	// clocksDiffer by this much even where all are right.
	clocksDiffer = 5 * time.Second
)

// numberAt returns the highest number that a write with a right clock can have had at some time.
func (p *planning) numberAt(at time.Duration) item.Version {
	return item.Version(max(p.wall.Add(at-p.beganAt+clocksDiffer).Unix(), 0)) << item.VersionRandomBits
}

// setLimits has an order cover some items. Where their names do not fit, the prefix must do, but never for numbers that are yet to be given.
func (b *Bases) setLimits(p *planning, next *retirement.Order, items []store.Index) {
	widen := func(e *store.Entry) { next.Extend(e.OwnerID, retirement.Limit{Prefix: p.Prefix, UpTo: e.Version}) }
	for _, i := range items {
		e := b.Store.Entry(i)
		at, heard := p.HeardAt[e.OwnerID]
		if at = min(at+wordLag, p.beganAt); heard && e.SavedAt <= at && e.Version <= p.numberAt(at) {
			widen(e)
		}
	}
	beyond, bytes, room := map[item.DeviceID][]store.Index{}, map[item.DeviceID]int{}, namedBytes
	for _, i := range items {
		if e, name := b.Store.Entry(i), b.Store.Name(i); e.Version > next.UpTo(e.OwnerID, name) {
			beyond[e.OwnerID], bytes[e.OwnerID] = append(beyond[e.OwnerID], i), bytes[e.OwnerID]+len(name)+limitBytes
		}
	}
	for _, limits := range next.Limits {
		for _, l := range limits[min(1, len(limits)):] {
			room -= len(l.Prefix) + limitBytes
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(beyond)) {
		fits := bytes[owner] <= room && len(next.Limits[owner])+len(beyond[owner]) <= namedPerOwner
		if fits {
			room -= bytes[owner]
		}
		for _, i := range beyond[owner] {
			if e := b.Store.Entry(i); fits {
				next.Extend(owner, retirement.Limit{Prefix: b.Store.Name(i), UpTo: e.Version})
			} else if e.Version <= p.numberAt(p.beganAt) {
				widen(e)
			}
		}
	}
}
