package scenario

import "math/rand/v2"

// inCrews keeps each crew within radius of its vehicle's route, reading about
// the block that interest gives.
func inCrews(rng *rand.Rand, d district, seconds int, radius float64, route func(crew int) path, interest func(crew int, vehicle point) int) (m roaming) {
	for crew := range d.crews {
		vehicle := route(crew)
		for seat := range CrewSize {
			offset := aroundVehicle(rng, seat, seconds, radius)
			m.add(seconds, func(t float64) (point, int) { return vehicle.At(t).Add(offset.At(t)), interest(crew, vehicle.At(t)) })
		}
	}
	return m
}

// homeBlock is the interest of a crew that reads about its own part of the district, wherever it stands.
func (d district) homeBlock(crew int, _ point) int { return d.blockAt(d.home(crew)) }

func standAt(p point) path { return path{waypoint(0, p)} }

// onPatrol drives each crew across the district at 4 to 12 m/s, with short stops and no rally.
func onPatrol(rng *rand.Rand, d district, seconds int) roaming {
	return inCrews(rng, d, seconds, 25, func(int) path {
		route := standAt(d.anywhere(rng))
		for last := route[0]; last.T < float64(seconds+stepS); last = route[len(route)-1] {
			to := d.anywhere(rng)
			t := last.T + last.Distance(to)/(4+8*rng.Float64())
			route = append(route, waypoint(t, to), waypoint(t+10+110*rng.Float64(), to))
		}
		return route
	}, func(_ int, vehicle point) int { return d.blockAt(vehicle) })
}

// inLine stands the crews along a road, so that the network is whole but dozens of hops long.
func inLine(rng *rand.Rand, d district, seconds int) roaming {
	return inCrews(rng, d, seconds, crewRadius, func(crew int) path { return standAt(xy(100*float64(crew), d.middle().Y)) }, d.homeBlock)
}

// inCrowd keeps every device within a good link of every other.
func inCrowd(rng *rand.Rand, d district, seconds int) roaming {
	return inCrews(rng, d, seconds, 20, func(int) path { return standAt(d.middle().Add(inDisc(rng, 30))) }, d.homeBlock)
}

// atRangeEdge stands tight crews 135 m apart. The links between crews are 105
// to 165 m long, so with a range of 150 m each fade makes or breaks them.
func atRangeEdge(rng *rand.Rand, d district, seconds int) roaming {
	return inCrews(rng, d, seconds, 15, func(crew int) path {
		return standAt(d.rally(crew, false).Sub(d.middle()).Scale(135 / rallyPitch).Add(d.middle()))
	}, d.homeBlock)
}

// inThreeIslands keeps the crews together for a third of the run, drives the
// outer thirds of them 300 m away for the next, and brings them back.
func inThreeIslands(rng *rand.Rand, d district, seconds int) roaming {
	const drivingS, gap = 30, 300
	third := float64(seconds) / 3
	driving := min(drivingS, third/2)
	columns := ((d.crews+2)/3 + d.rallyRows - 1) / d.rallyRows // of each island
	var seated [3]int
	return inCrews(rng, d, seconds, crewRadius, func(crew int) path {
		island := 3 * crew / d.crews
		column, row := island*columns+seated[island]/d.rallyRows, seated[island]%d.rallyRows
		seated[island]++
		near := xy(float64(column)-float64(3*columns-1)/2, float64(row)-float64(d.rallyRows-1)/2).Scale(rallyPitch).Add(d.middle())
		far := near.Add(xy(gap*float64(island-1), 0))
		return path{
			waypoint(third-driving/2, near), waypoint(third+driving/2, far),
			waypoint(2*third-driving/2, far), waypoint(2*third+driving/2, near),
		}
	}, d.homeBlock)
}
