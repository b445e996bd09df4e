package camp

import (
	"math"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// An item in the middle of a crew's ground counts for groundGain more than one far from it.
	groundGain = 12
	// The ground reaches groundReach times as far as half of the crew's items do, and leastGroundMetres at least.
	groundReach, leastGroundMetres = 2, 200
)

// ground is where a crew works, as the places of its own items show. It is all that is known of demand before the first read.
type ground struct {
	middle item.Place
	metres float64
}

// groundOf goes by medians, so that a few items about far places do not move it.
func groundOf(catalog *store.Store, crew []item.DeviceID) ground {
	var places []item.Place
	for i := range store.Index(catalog.Len()) {
		if e := catalog.Entry(i); !e.Deleted && slices.Contains(crew, e.OwnerID) && catalog.Place(i).Known {
			places = append(places, catalog.Place(i))
		}
	}
	if len(places) == 0 {
		return ground{}
	}
	median := func(of func(item.Place) float64) float64 {
		values := make([]float64, len(places))
		for at, p := range places {
			values[at] = of(p)
		}
		slices.Sort(values)
		return values[len(values)/2]
	}
	middle := places[0].Moved(
		median(func(p item.Place) float64 { east, _ := p.From(places[0]); return east }),
		median(func(p item.Place) float64 { _, north := p.From(places[0]); return north }))
	return ground{middle, max(groundReach*median(func(p item.Place) float64 { return p.MetresFrom(middle) }), leastGroundMetres)}
}

// gain returns how many times as often an item about a place is expected to be read for being there.
func (g ground) gain(place item.Place) float32 {
	if !g.middle.Known {
		return 1
	}
	if !place.Known { // it may be about anywhere
		return 1 + groundGain/4
	}
	away := place.MetresFrom(g.middle) / g.metres
	return float32(1 + groundGain/(1+math.Pow(away, 4)))
}
