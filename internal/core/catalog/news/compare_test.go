package news

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
)

// forks returns catalogs that share a past, and have each since seen their own edits, deletions and new items.
func forks(random *rand.Rand, devices int) (catalogs [][]store.Listing) {
	items, wrongClocks := 1<<random.IntN(12), random.IntN(3) == 0
	for device := range devices {
		var listings []store.Listing
		if random.IntN(6) > 0 {
			listings = catalogOf(items)
		}
		for range random.IntN(1 << random.IntN(10)) {
			n := random.IntN(items + items/4 + 1)
			second := 2*items + random.IntN(600)
			if wrongClocks {
				second = n + 1 + random.IntN(items)
			}
			l := listing(n, second)
			if l.Version += item.Version(1000 * (device + 1)); (n+second)%40 == 0 {
				l = deletionOf(l)
			}
			listings = append(listings, l)
		}
		catalogs = append(catalogs, listings)
	}
	return catalogs
}

func TestForkedCatalogsConvergeUnderLoss(t *testing.T) {
	seeds := uint64(60)
	if longtest.Wanted() {
		seeds = 3000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			catalogs := forks(random, 2+random.IntN(3))
			a := newAir(t, seed, catalogs...)
			if a.loss = 0.1 * float64(random.IntN(3)); random.IntN(2) == 0 {
				a.blocked = inChain
			}
			a.converge(time.Minute, slices.Concat(catalogs...))
		})
	}
}

func TestAnEmptyDeviceGetsEveryDetail(t *testing.T) {
	catalog := catalogOf(3000)
	for n := range catalog {
		catalog[n].SavedAt = -time.Duration(n) * time.Minute
	}
	a := newAir(t, 1, catalog, nil)
	a.converge(10*time.Second, catalog)
	for _, got := range a.devices[1].listings() {
		want := catalog[(got.Version-thisMorning)>>item.VersionRandomBits]
		if (got.SavedAt - want.SavedAt).Abs() < 100*time.Millisecond {
			got.SavedAt = want.SavedAt
		}
		if got != want {
			t.Fatalf("%+v arrived as %+v", want, got)
		}
	}
	if learned := a.devices[1].learned; learned != len(catalog) {
		t.Errorf("%d changes were reported for %d items", learned, len(catalog))
	}
}

func TestItemsThatShareOneVersionNumberAllArrive(t *testing.T) {
	catalog := catalogOf(2 * noticesPerAnswer)
	for n := range catalog {
		catalog[n].Version = thisMorning
	}
	newAir(t, 1, catalog, nil).converge(time.Minute, catalog)
}

func TestAFewDifferencesCostLittleInALargeCatalog(t *testing.T) {
	const items = 20_000
	ours := append(catalogOf(items), listing(5, items), listing(items, items))
	theirs := append(catalogOf(items), listing(7000, 7001)) // from an owner whose clock is hours slow
	a := newAir(t, 1, ours, theirs)
	a.converge(15*time.Second, slices.Concat(ours, theirs))
	if spent := a.bytes[wire.Notices] + a.questionBytes(); spent > items/2 {
		t.Errorf("three differences cost %d bytes", spent)
	}
	clear(a.bytes)
	if a.runFor(time.Minute); a.bytes[wire.Notices]+a.questionBytes() > 0 {
		t.Errorf("level catalogs still talk: %v", a.bytes)
	}
}

func TestTheOrderDependsOnlyOnTheCatalog(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		a := newAir(t, 1, nil)
		d := a.devices[0]
		for _, draw := range rapid.SliceOfN(rapid.IntRange(0, 20*30), 1, 200).Draw(rt, "changes") {
			before := d.order.state
			if a.announce(0, listing(draw%20, draw/20)); d.order.state != before && before.mass >= d.order.mass {
				rt.Fatal("a catalog has as much mass as its own later state")
			}
			if draw%5 == 0 {
				d.order.sort()
			}
		}
		fresh := newOrder(d.Store)
		low := bound{version: thisMorning + item.Version(rapid.IntRange(0, 30<<item.VersionRandomBits).Draw(rt, "low"))}
		top := d.order.between(low, aboveAll)
		if want := fresh.between(low, aboveAll); !d.order.sums(fresh) || !slices.Equal(top, want) {
			rt.Fatalf("kept up: %+v with %v on top; made afresh: %+v with %v", d.order.state, top, fresh.state, want)
		}
	})
}

func TestASplitsNewsIsSentAboutOnce(t *testing.T) {
	const items, edits, noticeBytes = 20_000, 2000, 20
	ours, theirs := catalogOf(items), catalogOf(items)
	for n := range edits { // their versions interleave, so every range differs
		ours, theirs = append(ours, listing(2*n, items+n/7)), append(theirs, listing(2*n+1, items+n/7))
	}
	a := newAir(t, 1, ours, theirs)
	a.converge(15*time.Second, slices.Concat(ours, theirs))
	if spent, needed := a.bytes[wire.Notices], 2*edits*noticeBytes; spent > needed*5/4 {
		t.Errorf("%d bytes of notices were sent, where %d were needed", spent, needed)
	}
}

func TestNewsSendsNoMoreThanItIsAllowed(t *testing.T) {
	longtest.Slow(t)
	catalog := catalogOf(60_000)
	a := newAir(t, 1, catalog, catalog, nil, nil, nil)
	for _, a.frames = range []int{1, 0, 3} {
		for range 3 * time.Second / tick {
			a.step()
			for i, d := range a.devices {
				// A beacon, or the end of an answer, may open one more.
				if bytes := len(slices.Concat(d.queue...)); bytes > a.frames*wire.MaxMessageBytes+wire.MaxMessageBytes/2 {
					t.Fatalf("device %d sent %d bytes where %d frames were allowed", i, bytes, a.frames)
				}
			}
		}
	}
	a.converge(time.Minute, catalog)
}

func TestManyDifferencesGoToFiltersWithoutEverFinerSketches(t *testing.T) {
	const items, edits = 3000, 1000
	ahead := catalogOf(items)
	for n := range edits {
		ahead = append(ahead, listing(n, items+n))
	}
	a := newAir(t, 1, ahead, catalogOf(items))
	a.converge(15*time.Second, ahead)
	if spent := a.bytes[wire.Sketch]; spent > maxParts*wire.MaxMessageBytes*3/4 { // less than the finest alone
		t.Errorf("sketches took %d bytes", spent)
	}
}
