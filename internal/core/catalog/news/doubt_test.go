package news

import (
	"math"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// writeOn has the last device save a version every 200 ms, whose news soon outweighs any one that is missing.
func (a *air) writeOn(limit time.Duration, until func() bool) (happened bool) {
	for end := a.now + limit; a.now < end && !until(); a.runFor(10 * tick) {
		l := listing(100+int(a.now/tick)%400, 1000+int(a.now/tick))
		l.SavedAt = a.now
		a.announce(len(a.devices)-1, l)
	}
	return until()
}

func TestNewsThatIsStuckOnLossyAirPutsAllWhoLackItInDoubt(t *testing.T) {
	a := settled(t, 4, catalogOf(500), inChain)
	a.loss = 0.25
	a.runFor(time.Minute)
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || from == 0 && kind == wire.Notices
	}
	a.announce(0, listing(3, 600))
	behind := a.devices[1:]
	if !a.writeOn(time.Minute, func() bool { return !slices.ContainsFunc(behind, func(d *device) bool { return !d.InDoubt() }) }) {
		t.Fatal("after a minute, a device that lacks the news would still serve")
	}
	a.blocked = inChain
	a.within(time.Minute, "the doubt has gone with its cause", func() bool { return !slices.ContainsFunc(a.devices, (*device).InDoubt) })
}

func TestSteadyWritesOnLossyAirPutNobodyInDoubt(t *testing.T) {
	a := settled(t, 4, catalogOf(500), inChain)
	a.loss = 0.25
	if a.writeOn(5*time.Minute, func() bool { return slices.ContainsFunc(a.devices, (*device).InDoubt) }) {
		t.Errorf("a device was in doubt at %v", a.now)
	}
}

func TestADeviceThatCannotCompareStillTradesNewsOfItsBackups(t *testing.T) {
	outdated, unheard := listing(3, 3), listing(4, 300)
	a := newAir(t, 1, []store.Listing{outdated, listing(4, 4)}, []store.Listing{outdated, listing(4, 4)})
	a.runFor(10 * time.Second)
	a.blocked = func(_, _ int, kind wire.Kind) bool { return kind != wire.Beacon && kind != wire.Level }
	a.announce(0, listing(3, 600))
	a.announce(1, unheard)
	laggard := a.devices[1]
	for i, l := range []store.Listing{outdated, unheard} {
		s := owner.Seal(item.Commit{Name: l.Name, Type: l.Type, Place: l.Place, Version: l.Version}, noise.Bytes(l.Size))
		if err := laggard.Store.Put(store.Body{Index: store.Index(i), Version: l.Version, Role: store.Pinned}, s); err != nil {
			t.Fatal(err)
		}
	}
	a.runFor(2 * time.Second)
	a.blocked = func(_, _ int, kind wire.Kind) bool {
		return kind != wire.Beacon && kind != wire.Level && kind != wire.Notices
	}
	a.converge(30*time.Second, []store.Listing{listing(3, 600), unheard})
}

// meeting returns a holder, a reader and the reader's mate in a chain, just as the first two come into range. The
// holder has an edit, and the others have more of other news, so no digest explains another. Only states will cross.
func meeting(t *testing.T, seed uint64, reaches func(a *air) bool) (a *air, stale []*device) {
	catalog := catalogOf(10)
	a = newAir(t, seed, catalog, catalog, catalog)
	a.blocked = inChain
	a.runFor(10 * time.Second)
	a.blocked = func(from, to int, kind wire.Kind) bool { return inChain(from, to, kind) || from == 0 || to == 0 }
	a.announce(0, listing(3, 600))
	a.announce(1, listing(4, 90_000))
	a.runFor(30 * time.Second)
	a.blocked = func(from, to int, kind wire.Kind) bool {
		if from == 0 && to == 1 && kind == wire.Beacon { // which stands for the whole frame
			return !reaches(a)
		}
		return inChain(from, to, kind) || (from == 0 || to == 0) && kind != wire.Beacon && kind != wire.Level
	}
	return a, a.devices[1:]
}

func allInDoubt(devices []*device) bool {
	return !slices.ContainsFunc(devices, func(d *device) bool { return !d.InDoubt() })
}

func TestDoubtCountsFromTheMeetingThoughTheHolderIsHeardLate(t *testing.T) {
	var heardFrom time.Duration
	a, stale := meeting(t, 1, func(a *air) bool { return a.now > heardFrom })
	heardFrom = a.now + 45*time.Second
	a.within(58*time.Second, "the reader and its mate are in doubt", func() bool { return allInDoubt(stale) })
}

func TestDoubtCountsFromTheMeetingThoughTheHolderHearsLate(t *testing.T) {
	a, stale := meeting(t, 1, func(*air) bool { return true })
	met, others := a.now, a.blocked
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return to == 0 && a.now < met+42*time.Second || others(from, to, kind)
	}
	a.within(58*time.Second, "the reader and its mate are in doubt", func() bool { return allInDoubt(stale) })
}

func TestSilenceClosesNoGapWhileTheHushesAreNotKept(t *testing.T) {
	var heardUntil time.Duration
	a, stale := meeting(t, 1, func(a *air) bool { return a.now < heardUntil })
	heardUntil, a.noisy = a.now+16*time.Second, true
	for a.runFor(58 * time.Second); a.now < heardUntil+5*time.Minute; a.runFor(time.Second) {
		if !allInDoubt(stale) {
			t.Fatalf("after a silence of %v, an outdated copy would be served", a.now-heardUntil)
		}
	}
	a.noisy = false
	a.within(30*time.Second, "unanswered calls have shown that it has left", func() bool { return !slices.ContainsFunc(stale, (*device).InDoubt) })
}

func TestANeighbourThatLeavesWithItsNewsPutsNobodyInDoubt(t *testing.T) {
	for seed := range uint64(20) {
		var heardUntil time.Duration
		a, stale := meeting(t, seed, func(a *air) bool { return a.now < heardUntil })
		heardUntil = a.now + 16*time.Second
		for a.now < heardUntil+time.Minute {
			if a.runFor(time.Second); slices.ContainsFunc(stale, (*device).InDoubt) {
				t.Fatalf("seed %d: in doubt %v after it left", seed, a.now-heardUntil)
			}
		}
	}
}

// The holder is heard only in hushes, and there by chance. The bound is that of docs/promises.md.
func TestDoubtFailsNoMoreOftenThanItsFormulaSays(t *testing.T) {
	longtest.Slow(t)
	const seeds = 1000
	for _, p := range []float64{0.15, 0.3, 0.6} {
		failed := 0
		for seed := range uint64(seeds) {
			var hush time.Duration
			var crosses bool
			a, stale := meeting(t, seed, func(a *air) bool {
				if began := a.now.Truncate(a.HushEvery()); began != hush {
					hush, crosses = began, a.rand.Float64() < p
				}
				return crosses && a.now-hush <= 4*tick
			})
			a.runFor(time.Minute)
			failed += b2i(!stale[0].InDoubt())
		}
		expected := seeds * 2 * math.Pow(1-p, 20)
		if t.Logf("at %v, %d failed; the bound is %.1f", p, failed, expected); float64(failed) > expected+3*math.Sqrt(expected) {
			t.Fail()
		}
	}
}

func TestOnePoorMomentAtBothEndsExcusesNoGap(t *testing.T) {
	var heardUntil time.Duration
	a, stale := meeting(t, 1, func(a *air) bool { return a.now < heardUntil })
	heardUntil = a.now + 25*time.Second
	a.runFor(25 * time.Second)
	reader, holder := stale[0], a.devices[0].self
	a.within(15*time.Second, "the link looks poor", func() bool { return !reader.sound(reader.Links.Link(holder)) })
	g := reader.gaps.byPeer[holder]
	from := g.from
	if reader.hearHail(a.now, holder, hail{to: reader.self}); !g.credible || g.from != from {
		t.Errorf("its age has gone from %v to %v", a.now-from, a.now-g.from)
	}
}
