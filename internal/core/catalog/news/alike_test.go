package news

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

func keyOf(l store.Listing) item.Key { return item.KeyOf(l.Owner, l.Name) }

// editLikeAnother returns an edit whose short hash is that of one of the others.
func editLikeAnother(l store.Listing, others []store.Listing) store.Listing {
	taken := map[uint32]bool{}
	for _, other := range others {
		taken[hashOf(keyOf(other), other.Version)] = true
	}
	for key := keyOf(l); !taken[hashOf(key, l.Version)]; {
		l.Version++
	}
	return l
}

// versionsAlike returns two versions of an item that have the same short hash, and so cancel in a sketch.
func versionsAlike(l store.Listing) (older, newer store.Listing) {
	seen, key := map[uint32]item.Version{}, keyOf(l)
	for older, newer = l, l; ; newer.Version++ {
		if older.Version = seen[hashOf(key, newer.Version)]; older.Version != 0 {
			return older, newer
		}
		seen[hashOf(key, newer.Version)] = newer.Version
	}
}

// alikeCatalogs returns pairs of a catalog and one that lacks an edit of it, which a short hash cannot tell from another version.
func alikeCatalogs() map[string][2][]store.Listing {
	base := catalogOf(3000)
	with := func(l store.Listing) []store.Listing { return append(slices.Clone(base), l) }
	older, newer := versionsAlike(base[0])
	return map[string][2][]store.Listing{
		"an edit like another item":    {with(editLikeAnother(base[0], base[100:])), base},
		"a new item like another":      {with(editLikeAnother(listing(3000, 0), base[100:])), base},
		"an edit like its own version": {with(newer), with(older)},
	}
}

func TestAVersionArrivesThoughItsShortHashIsAnothers(t *testing.T) {
	for name, pair := range alikeCatalogs() {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				a := newAir(t, seed, pair[0], pair[1])
				a.loss = 0.1 * float64(seed)
				a.converge(30*time.Second, pair[0])
			})
		}
	}
}

func TestASketchInWhichTwoVersionsCancelClosesNoGap(t *testing.T) {
	older, newer := versionsAlike(listing(0, 0))
	a := newAir(t, 1, []store.Listing{newer}, []store.Listing{older})
	a.blocked = func(_, _ int, kind wire.Kind) bool { return kind == wire.Notices }
	open := func() bool { return a.devices[1].gaps.byPeer[a.devices[0].self] != nil }
	a.within(5*time.Second, "a gap is open", open)
	for a.now < 30*time.Second {
		if a.step(); !open() {
			t.Fatalf("at %v the gap was closed, though the edit had not come", a.now)
		}
	}
}

// The side that is ahead remembers making the edit, so it asks nothing back, and no digest reaches so far.
func TestAnEditUnderManyLaterWritesArrivesThoughItsShortHashIsALaterVersions(t *testing.T) {
	for seed := range uint64(3) {
		all := catalogOf(3000)
		a := newAir(t, seed, all, all)
		a.converge(30*time.Second, all)
		a.blocked = func(int, int, wire.Kind) bool { return true }
		all = append(all, editLikeAnother(all[0], all[100:]))
		for n := range 1100 {
			all = append(all, listing(3000+n%16, 4000+n))
		}
		for _, l := range all[3000:] {
			a.announce(0, l)
		}
		a.runFor(time.Minute)
		a.blocked = func(int, int, wire.Kind) bool { return false }
		a.converge(30*time.Second, all)
	}
}
