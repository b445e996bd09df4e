package timeline

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/lab/record"
)

// goodShare is the share of the radio's range below which a link is good.
const goodShare = 0.7

// NoIsland is the island of a device that does not run for the whole second.
const NoIsland = -1

// Seconds returns how many seconds the run touches.
func (t *Timeline) Seconds() int { return int(t.End)/1000 + 1 }

// SecondOf returns the second of the run that is nearest to a time.
func (t *Timeline) SecondOf(at record.Ms) int { return int(min(max(at, 0), t.End)) / 1000 }

// Islands returns each device's island during a second, named by its lowest device.
func (t *Timeline) Islands(second int) []int16 { return t.islands[second] }

// PositionsAt returns where the devices are when a second begins.
func (t *Timeline) PositionsAt(second int) []record.Point {
	return t.Positions[min(second, len(t.Positions)-1)]
}

// Links are the good links that last for the whole of one second. Two devices
// that move in straight lines and are close at both ends of it are close throughout.
type Links struct {
	t          *Timeline
	from, to   record.Ms
	start, end []record.Point
	reach      float32
}

// Links returns the links of a second.
func (t *Timeline) Links(second int) Links {
	from := record.Ms(second * 1000)
	return Links{t, from, from + 999, t.PositionsAt(second), t.PositionsAt(second + 1), float32(goodShare * t.RangeM)}
}

// Good reports whether two devices have a good link.
func (l *Links) Good(a, b int32) bool {
	return a != b && l.near(l.start[a], l.start[b]) && l.near(l.end[a], l.end[b]) && l.hears(a, b) && l.hears(b, a)
}

func (l *Links) near(a, b record.Point) bool {
	dx, dy := a.X-b.X, a.Y-b.Y
	return float32(dx*dx)+float32(dy*dy) < l.reach*l.reach // the conversions forbid fused arithmetic, which differs by machine
}

func (l *Links) hears(a, b int32) bool {
	if slices.Contains(l.t.NoRadio, a) {
		return false
	}
	d := &l.t.Device[a]
	return len(d.Faults) == 0 || !d.Halted.Touch(l.from, l.to) && !d.Muted.Touch(l.from, l.to) &&
		!d.Deaf.Touch(l.from, l.to) && !d.blocks(b, l.from, l.to)
}

// Any reports whether a device has a good link, or a working one over IP if it can have no neighbour.
func (l *Links) Any(device int32) bool {
	for other := range int32(len(l.start)) {
		if l.MayBackUp(device, other) {
			return true
		}
	}
	return false
}

// Together reports whether two devices were in one island from `from` to `to` without a break.
func (t *Timeline) Together(a, b int32, from, to record.Ms) bool {
	if from < 0 {
		return false
	}
	for second := t.SecondOf(from); second <= t.SecondOf(to-1); second = t.nextChange[second] {
		if island := t.islands[second]; island[a] == NoIsland || island[a] != island[b] {
			return false
		}
	}
	return true
}

func (t *Timeline) findIslands() {
	seconds := t.Seconds()
	t.islands, t.nextChange = make([][]int16, seconds), make([]int, seconds)
	Spread(seconds, seconds*t.Devices, func() func(int) {
		westToEast := make([]int32, t.Devices)
		for i := range westToEast {
			westToEast[i] = int32(i)
		}
		return func(second int) { t.islands[second] = t.components(second, westToEast) }
	})
	t.nextChange[seconds-1] = seconds
	for second := seconds - 2; second >= 0; second-- {
		t.nextChange[second] = second + 1
		if slices.Equal(t.islands[second], t.islands[second+1]) {
			t.islands[second], t.nextChange[second] = t.islands[second+1], t.nextChange[second+1]
		}
	}
}

// components joins the devices over one second's links, by union-find.
func (t *Timeline) components(second int, westToEast []int32) []int16 {
	links := t.Links(second)
	slices.SortFunc(westToEast, func(a, b int32) int { return cmp.Compare(links.start[a].X, links.start[b].X) })
	parent := make([]int16, t.Devices)
	for i := range parent {
		parent[i] = int16(i)
	}
	root := func(i int16) int16 {
		for parent[i] != i {
			parent[i] = parent[parent[i]]
			i = parent[i]
		}
		return i
	}
	join := func(a, b int32) {
		ra, rb := root(int16(a)), root(int16(b))
		parent[max(ra, rb)] = min(ra, rb)
	}
	for _, u := range t.Uplinks {
		if links.works(u) {
			join(u.A, u.B)
		}
	}
	for i, a := range westToEast {
		if u, linked := links.toBase(a); linked {
			join(u.A, u.B)
		}
		for _, b := range westToEast[i+1:] {
			if links.start[b].X-links.start[a].X > links.reach {
				break
			}
			if parent[a] != parent[b] && links.near(links.start[a], links.start[b]) && links.Good(a, b) {
				join(a, b)
			}
		}
	}
	for i := range parent {
		parent[i] = root(int16(i))
	}
	for i := range parent {
		if t.Device[i].Halted.Touch(links.from, links.to) {
			parent[i] = NoIsland
		}
	}
	return parent
}
