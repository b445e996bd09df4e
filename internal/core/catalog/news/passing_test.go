package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
)

// doubtAsACourierPasses has the first of an island of nine hear a courier well for 25 s. So many others then hear it faintly, each for 10 s.
// The courier has an edit, and hears only its mate. It returns for how many seconds the last device, which never hears it, is in doubt.
func doubtAsACourierPasses(t *testing.T, seed uint64, others int) (seconds int) {
	const last, courier, well, faintly = 8, 9, 25 * time.Second, 10 * time.Second
	a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, courier+2)...)
	hearer := -1
	a.blocked = func(from, to int, _ wire.Kind) bool {
		return from < courier != (to < courier) && (from != courier || to != hearer)
	}
	run := func(span time.Duration) {
		for range span / time.Second {
			for n, d := range a.devices { // the courier keeps 300 m from the island
				d.Links.Fix(a.now, item.PlaceAt(50+0.00005*float64(n)+0.003*float64(b2i(n >= courier)), 10))
			}
			a.runFor(time.Second)
		}
	}
	run(30 * time.Second)
	a.announce(courier, listing(3, 600))
	run(10 * time.Second)
	hearer = 0
	run(well)
	for since := time.Duration(0); since < 2*time.Minute; since += time.Second {
		if hearer = 1 + int(since/faintly); hearer > others {
			hearer = -1
		}
		a.devices[courier].counter += 100 // frames that were lost
		run(time.Second)
		seconds += b2i(a.devices[last].InDoubt())
	}
	return seconds
}

func TestACourierThatIsOnlyHeardFaintlyInPassingKeepsNoDoubtAlive(t *testing.T) {
	judge := knownbug.Always(t, 3662, `the island is in doubt for \d+ s$`)
	for seed := uint64(1); seed <= 6; seed++ {
		if seconds := doubtAsACourierPasses(t, seed, 0); seconds > 0 {
			t.Errorf("seed %d: one meeting has cast doubt for %d s", seed, seconds)
		}
		if seconds := doubtAsACourierPasses(t, seed, 7); seconds > 0 {
			judge.Errorf("seed %d: the island is in doubt for %d s", seed, seconds)
		}
	}
}
