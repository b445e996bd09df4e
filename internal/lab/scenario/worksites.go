package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// drivingSpeed is that of a crew between worksites, in metres a second.
const drivingSpeed = 6

// worksites is the routes of crews that have no common rally. Each ends where and when its crew is free again.
type worksites []path

func (d district) worksites() (w worksites) {
	for crew := range d.crews {
		w = append(w, standAt(d.centre(d.homeBlock(crew, point{}))))
	}
	return w
}

func (w worksites) last(crew int) (point, float64) {
	end := w[crew][len(w[crew])-1]
	return end.Point, end.T
}

// drive sends a free crew to a place, and returns when it arrives.
func (w worksites) drive(crew int, from float64, to point) float64 {
	at, _ := w.last(crew)
	arrives := from + 1 + at.Distance(to)/drivingSpeed
	w[crew] = append(w[crew], waypoint(from, at), waypoint(arrives, to))
	return arrives
}

// free lists the crews that have nothing to do but work at some time, the nearest to a place first.
func (w worksites) free(t float64, near point) (crews []int) {
	for crew := range w {
		if _, since := w.last(crew); since < t {
			crews = append(crews, crew)
		}
	}
	slices.SortStableFunc(crews, func(a, b int) int {
		p, _ := w.last(a)
		q, _ := w.last(b)
		return cmp.Compare(p.Distance(near), q.Distance(near))
	})
	return crews
}

// roam has each crew read about the block in which it is.
func (w worksites) roam(rng *rand.Rand, d district, seconds int) roaming {
	return inCrews(rng, d, seconds, crewRadius, func(crew int) path { return w[crew] }, func(_ int, vehicle point) int { return d.blockAt(vehicle) })
}

// onRota has a crew drive to the worksite of one nearby, and stand beside it for a minute or two.
// The other then takes over the site that the first has left. Each crew changes about every ten minutes.
func onRota(rng *rand.Rand, d district, seconds int) roaming {
	const changeEveryS, nearby = 600, 4
	w, gap := d.worksites(), 2*changeEveryS/float64(d.crews)
	for t := gap * rng.ExpFloat64(); t < float64(seconds); t += gap * rng.ExpFloat64() {
		coming := rng.IntN(d.crews)
		left, since := w.last(coming)
		others := slices.DeleteFunc(w.free(t, left), func(crew int) bool { return crew == coming })
		if since >= t || len(others) == 0 {
			continue
		}
		going := others[rng.IntN(min(nearby, len(others)))]
		site, _ := w.last(going)
		parts := w.drive(coming, t, site) + 60 + 60*rng.Float64()
		w[coming] = append(w[coming], waypoint(parts, site))
		w.drive(going, parts, left)
	}
	return w.roam(rng, d, seconds)
}

// onCall draws the two to five nearest free crews to a call for two to five minutes. They then go back to their worksites.
// Each crew is called about every ten minutes.
func onCall(rng *rand.Rand, d district, seconds int) roaming {
	const calledEveryS, usualCrews = 600, 3.5
	w, gap := d.worksites(), usualCrews*calledEveryS/float64(d.crews)
	for t := gap * rng.ExpFloat64(); t < float64(seconds); t += gap * rng.ExpFloat64() {
		call, lasts := d.centre(rng.IntN(d.blocks())), 120+180*rng.Float64()
		crews := w.free(t, call)
		for _, crew := range crews[:min(2+rng.IntN(4), len(crews))] {
			site, _ := w.last(crew)
			w.drive(crew, w.drive(crew, t, call.Add(inDisc(rng, 60)))+lasts, site)
		}
	}
	return w.roam(rng, d, seconds)
}
