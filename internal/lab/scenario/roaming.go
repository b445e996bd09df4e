package scenario

import (
	"math"
	"math/rand/v2"
	"sort"
	"strconv"

	"example.com/cairn/internal/lab/mobility"
)

// roaming holds every device's route, and the block that it is reading about every stepS.
type roaming struct {
	paths    mobility.Movement
	interest [][]int
}

// roamer draws the movement of a district's devices.
type roamer func(rng *rand.Rand, d district, seconds int) roaming

// add samples one more device.
func (r *roaming) add(seconds int, at func(t float64) (point, int)) {
	var route path
	var blocks []int
	for t := 0.0; t < float64(seconds+stepS); t += stepS {
		p, block := at(t)
		route, blocks = append(route, waypoint(t, rounded(p, 1))), append(blocks, block)
	}
	r.paths, r.interest = append(r.paths, route), append(r.interest, blocks)
}

// rounded rounds as printing does, so that a scenario and its folder are the same.
func rounded(p point, decimals int) point {
	round := func(v float64) float64 {
		var digits [32]byte
		v, _ = strconv.ParseFloat(string(strconv.AppendFloat(digits[:0], v, 'f', decimals, 64)), 64) // just printed, so valid
		return v
	}
	return xy(round(p.X), round(p.Y))
}

// round is one turn of checking in, driving out, working a block and driving back.
type round struct{ start, leave, arrive, done, gather, close, end float64 }

func planRounds(rng *rand.Rand, seconds int) (rounds []round) {
	for t := 0.0; t <= float64(seconds+stepS); t = rounds[len(rounds)-1].end {
		done := t + 140 + 100 + 80*rng.Float64()
		rounds = append(rounds, round{t, t + 75, t + 140, done, done + 60, done + 75, done + 95})
	}
	return rounds
}

// crewRoute gives a crew's reference point and its block in each round.
func crewRoute(rng *rand.Rand, d district, crew int, rounds []round) (route path, blocks []int) {
	nearby := d.around(d.home(crew), 2*blockPitch)
	for i, r := range rounds {
		block := nearby[rng.IntN(len(nearby))]
		if i > 0 && rng.Float64() < 0.6 {
			block = blocks[i-1]
		}
		blocks = append(blocks, block)
		site := func() point { return d.centre(block).Add(inDisc(rng, 55)) }
		late := func() float64 { return 10 * rng.Float64() }
		route = append(route,
			waypoint(r.start, d.rally(crew, false)), waypoint(r.leave+late(), d.rally(crew, false)),
			waypoint(r.arrive+late(), site()), waypoint(r.done-late(), site()),
			waypoint(r.gather, d.rally(crew, true)), waypoint(r.close, d.rally(crew, true)))
	}
	return route, blocks
}

// wander is a random-waypoint walk at 0.5 to 1.5 m/s among the points that next gives.
func wander(rng *rand.Rand, from float64, seconds int, next func() point) path {
	route := path{waypoint(from, next())}
	for last := route[0]; last.T < float64(seconds+stepS); last = route[len(route)-1] {
		to := next()
		t := last.T + last.Distance(to)/(0.5+rng.Float64())
		route = append(route, waypoint(t, to), waypoint(t+1+20*rng.Float64(), to))
	}
	return route
}

// aroundVehicle is a device's offset from its crew's vehicle, which has seat 0.
func aroundVehicle(rng *rand.Rand, device, seconds int, radius float64) path {
	return wander(rng, 0, seconds, func() point { return inDisc(rng, radius*float64(min(device%CrewSize, 1))) })
}

// inRounds is reference-point group mobility. In each round a quarter of
// the crews send four members out of range, and 2% of responders change crew.
func inRounds(rng *rand.Rand, d district, seconds int) (m roaming) {
	rounds := planRounds(rng, seconds)
	routes, squads, blocks := make([]path, d.crews), make([]path, d.crews), make([][]int, d.crews)
	for c := range d.crews {
		routes[c], blocks[c] = crewRoute(rng, d, c, rounds)
		squads[c] = path{{}}
		for _, r := range rounds {
			if rng.Float64() < 0.25 {
				away := polar(170+100*rng.Float64(), 2*math.Pi*rng.Float64())
				squads[c] = append(squads[c],
					waypoint(r.arrive-30, point{}), waypoint(r.arrive+50, away), waypoint(r.done-30, away), waypoint(r.gather, point{}))
			}
		}
	}
	for device := range d.crews * CrewSize {
		seat := device % CrewSize
		crewIn := []int{device / CrewSize}
		for range rounds {
			crew := crewIn[len(crewIn)-1]
			if seat > 0 && rng.Float64() < 0.02 {
				crew = neighbourCrew(rng, d, crew)
			}
			crewIn = append(crewIn, crew)
		}
		offset := aroundVehicle(rng, device, seconds, crewRadius)
		m.add(seconds, func(t float64) (point, int) {
			i := sort.Search(len(rounds), func(i int) bool { return rounds[i].end > t })
			was, crew := crewIn[i], crewIn[i+1]
			moved := min((t-rounds[i].start)/70, 1)
			p := routes[was].At(t).Scale(1 - moved).Add(routes[crew].At(t).Scale(moved)).Add(offset.At(t))
			if seat >= CrewSize-4 {
				p = p.Add(squads[crew].At(t))
			}
			return p, blocks[crew][i]
		})
	}
	return m
}

func neighbourCrew(rng *rand.Rand, d district, crew int) int {
	for {
		if c := rng.IntN(d.crews); c != crew && d.rally(c, false).Distance(d.rally(crew, false)) < 1.1*rallyPitch {
			return c
		}
	}
}

// alone lets every device walk by itself. Walks start long before the run, so
// that speed and density have settled by its first second.
func alone(rng *rand.Rand, d district, seconds int) (m roaming) {
	for range d.crews * CrewSize {
		route := wander(rng, -20000, seconds, func() point { return d.anywhere(rng) })
		m.add(seconds, func(t float64) (point, int) { return route.At(t), d.blockAt(route.At(t)) })
	}
	return m
}
