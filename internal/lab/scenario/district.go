package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"example.com/cairn/internal/lab/mobility"
)

// CrewSize is the number of devices in a built-in crew: one vehicle and 15 responders.
const CrewSize = 16

const (
	blockPitch = 180.0 // metres between block centres
	rallyPitch = 140.0 // metres between crews when the network has rejoined
	crewRadius = 45.0
	stepS      = 5 // seconds between waypoints
)

type (
	point = mobility.Point
	path  = mobility.Path
)

func xy(x, y float64) point { return point{X: x, Y: y} }

func waypoint(t float64, p point) mobility.Waypoint { return mobility.Waypoint{T: t, Point: p} }

func polar(r, angle float64) point { return xy(r*math.Cos(angle), r*math.Sin(angle)) }

func inDisc(rng *rand.Rand, r float64) point {
	return polar(r*math.Sqrt(rng.Float64()), 2*math.Pi*rng.Float64())
}

// district is a grid of blocks, with a tighter grid of rally points at its centre.
type district struct{ crews, rallyCols, rallyRows, cols, rows int }

func newDistrict(crews int) district {
	c := int(math.Ceil(math.Sqrt(float64(crews) * 1.6)))
	r := (crews + c - 1) / c
	return district{crews, c, r, int(math.Round(1.5 * float64(c))), int(math.Round(1.6 * float64(r)))}
}

func (d district) blocks() int { return d.cols * d.rows }

func (d district) middle() point { return xy(float64(d.cols), float64(d.rows)).Scale(blockPitch / 2) }

func (d district) centre(block int) point {
	return xy(float64(block%d.cols)+0.5, float64(block/d.cols)+0.5).Scale(blockPitch)
}

func (d district) blockAt(p point) int {
	return min(max(int(p.Y/blockPitch), 0), d.rows-1)*d.cols + min(max(int(p.X/blockPitch), 0), d.cols-1)
}

func (d district) anywhere(rng *rand.Rand) point {
	return xy(rng.Float64()*float64(d.cols), rng.Float64()*float64(d.rows)).Scale(blockPitch)
}

// around lists the blocks within reach metres of p.
func (d district) around(p point, reach float64) (blocks []int) {
	for b := range d.blocks() {
		if d.centre(b).Distance(p) <= reach {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// home is the middle of the part of the district that a crew works in.
func (d district) home(crew int) point {
	return xy(
		(float64(crew%d.rallyCols)+0.5)/float64(d.rallyCols)*float64(d.cols),
		(float64(crew/d.rallyCols)+0.5)/float64(d.rallyRows)*float64(d.rows),
	).Scale(blockPitch)
}

// rally is where a crew checks in. While apart, the three divisions stand out of each other's range.
func (d district) rally(crew int, apart bool) point {
	col := crew % d.rallyCols
	p := xy(float64(col)-float64(d.rallyCols-1)/2, float64(crew/d.rallyCols)-float64(d.rallyRows-1)/2).Scale(rallyPitch)
	if apart {
		p.X += 130 * float64(int(3*(float64(col)+0.5)/float64(d.rallyCols))-1)
	}
	return p.Add(d.middle())
}

// ground lays the district out for a workload. A block's earlier items come from
// two of the crews whose part of the district it lies in, and a client borrows
// a device of its own crew.
func (d district) ground(rng *rand.Rand, r roaming) ground {
	g := ground{roaming: r, pitch: blockPitch}
	authors := make([][2]int, d.blocks())
	for b := range d.blocks() {
		centre := d.centre(b)
		g.centres = append(g.centres, centre)
		g.beside = append(g.beside, slices.DeleteFunc(d.around(centre, 1.1*blockPitch), func(n int) bool { return n == b }))
		crews := rng.Perm(d.crews)
		sort.SliceStable(crews, func(i, j int) bool { return d.home(crews[i]).Distance(centre) < d.home(crews[j]).Distance(centre) })
		for i := range authors[b] {
			authors[b][i] = crews[rng.IntN(min(4, d.crews))]
		}
	}
	g.author = func(rng *rand.Rand, block int) int { return authors[block][rng.IntN(2)]*CrewSize + rng.IntN(CrewSize) }
	g.borrowed = func(rng *rand.Rand, client int, _ float64) int { return client/CrewSize*CrewSize + rng.IntN(CrewSize) }
	return g
}
