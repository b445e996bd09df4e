package camp

import (
	"cmp"
	"math"
	"slices"

	"example.com/cairn/internal/model/item"
)

// Before their first shift, devices with no named crew know nobody. The base then takes those who stand together for a crew.
// Where that is wrong, as on a charging rack, the devices of a real crew still get different shares, which is better than the same.

const (
	// Two huddles are one if their middles are within togetherMetres, at which their radios would form one group.
	togetherMetres = 75
	// maxHuddle is a large crew. In a larger huddle the shares would be so small that no real crew had a whole library.
	maxHuddle = 20
)

// stand is where a device is. Those with the same nonzero huddle stay together, since a change of crew changes their shares.
type stand struct {
	place  item.Place
	huddle int
}

// huddles numbers the huddle of each stand, from 1. It joins the nearest first. All that have no position count as standing at one spot.
func huddles(stands []stand) []int {
	type spot struct{ east, north float64 }
	type huddle struct {
		into, size int
		sum        spot
	}
	apart := func(p, q spot) float64 { return math.Hypot(p.east-q.east, p.north-q.north) }
	var origin item.Place
	spots, all := make([]spot, len(stands)), make([]huddle, len(stands))
	for at, s := range stands {
		if s.place.Known {
			origin = cmp.Or(origin, s.place)
			spots[at].east, spots[at].north = s.place.From(origin)
		}
		all[at] = huddle{at, 1, spots[at]}
	}
	find := func(at int) *huddle {
		for all[at].into != at {
			at = all[at].into
		}
		return &all[at]
	}
	middle := func(h *huddle) spot { return spot{h.sum.east / float64(h.size), h.sum.north / float64(h.size)} }
	type pair struct {
		a, b   int32
		metres float32
	}
	var pairs []pair
	for a, s := range stands {
		for b, other := range stands[:a] {
			metres := apart(spots[a], spots[b])
			if s.huddle != 0 && s.huddle == other.huddle {
				pairs = append(pairs, pair{int32(a), int32(b), -1})
			} else if metres <= togetherMetres && s.place.Known == other.place.Known {
				pairs = append(pairs, pair{int32(a), int32(b), float32(metres)})
			}
		}
	}
	slices.SortFunc(pairs, func(p, q pair) int { return cmp.Or(cmp.Compare(p.metres, q.metres), int(p.a-q.a), int(p.b-q.b)) })
	for _, p := range pairs {
		g, h := find(int(p.a)), find(int(p.b))
		if g != h && g.size+h.size <= maxHuddle && apart(middle(g), middle(h)) <= togetherMetres {
			g.into, h.size, h.sum = h.into, h.size+g.size, spot{g.sum.east + h.sum.east, g.sum.north + h.sum.north}
		}
	}
	numbers := make([]int, len(stands))
	for at := range stands {
		numbers[at] = find(at).into + 1
	}
	return numbers
}
