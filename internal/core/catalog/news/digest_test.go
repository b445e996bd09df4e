package news

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// told returns a catalog's state as a neighbour would hear it.
func told(d *device, digestBytes int) state {
	var w wire.Writer
	d.order.write(&w, digestBytes)
	r := wire.NewReader(w)
	return readState(&r)
}

func TestADigestShowsJustWhichOfTheLatestChangesANeighbourLacks(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		a := newAir(t, 1, catalogOf(500), catalogOf(500))
		ours, theirs := a.devices[0], a.devices[1]
		var lost []store.Index
		arrivals := rapid.SliceOfN(rapid.Bool(), 1, 400).Draw(rt, "arrivals")
		for n, arrives := range arrivals {
			if a.announce(0, listing(n, 1000)); arrives {
				a.announce(1, listing(n, 1000))
			} else {
				lost = append(lost, store.Index(n))
			}
		}
		bytes := minDigestBytes + len(arrivals)/8
		missed, ok := ours.missedBy(told(theirs, bytes))
		if !ok || !slices.EqualFunc(missed, lost, func(c change, i store.Index) bool { return c.index == i }) {
			rt.Fatalf("found %v (%v), where %v were lost", missed, ok, lost)
		}

		a.announce(1, listing(499, 500)) // too small a rise to show in the mass
		if state := told(theirs, bytes); ours.includes(&state) {
			rt.Fatal("a version that only the neighbour has went unnoticed")
		}
	})
}

func TestASketchShowsAFewDifferencesAndAdmitsToMany(t *testing.T) {
	for differences, readable := range map[int]bool{0: true, 1: true, 40: true, 200: false} {
		a := newAir(t, 1, catalogOf(1000), catalogOf(1000))
		for n := range differences {
			a.announce(0, listing(1000+n, 1000))
			a.announce(1, listing(2000+n, 1000))
		}
		other := a.devices[1].order.sketchOf(allParts, wideSketch)
		ours, theirs, ok := a.devices[0].order.sketchOf(allParts, wideSketch).compare(&other)
		if ok != readable || ok && (len(ours) != differences || len(theirs) != differences) {
			t.Errorf("of %d on each side it showed %d and %d (%v)", differences, len(ours), len(theirs), ok)
		}
	}
}
