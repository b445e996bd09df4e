package whereabouts

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/model/item"
)

// A mask greys out the ground around a map's subject: it is a vast outline with the subject as a hole, or drawn on top.

// worldDegrees of latitude are more than any continent or incident spans. Masks stop at 90, 85 or less, and count longitudes in many ways.
const worldDegrees = 140

// withoutCuts makes shapes of their own of an outline's holes, where a format or a program has only one ring for both.
// That reaches each hole by a long cut, and returns along it.
func withoutCuts(positions []position) []position {
	parted := make([]position, 0, len(positions))
	for shape := range shapesOf(positions) {
		long := longEdgesOf(shape)
		rings, entered := [][]position{{shape[0]}}, []edge{}
		for i, p := range shape[1:] {
			switch e, depth := edgeOf(shape[i], p), len(entered); {
			case depth > 0 && entered[depth-1] == e.back():
				parted, rings, entered = append(parted, rings[depth]...), rings[:depth], entered[:depth-1]
			case long[e.back()]:
				rings, entered = append(rings, []position{{lat: p.lat, lon: p.lon}}), append(entered, e)
			default:
				rings[depth] = append(rings[depth], p)
			}
		}
		parted = append(parted, slices.Concat(rings...)...)
	}
	return parted
}

type edge struct{ from, to [2]float64 }

func edgeOf(p, q position) edge { return edge{[2]float64{p.lat, p.lon}, [2]float64{q.lat, q.lon}} }

func (e edge) back() edge { return edge{e.to, e.from} }

// longEdgesOf leaves out the meridian 0, where both sides of a world that is counted to 360 lie.
func longEdgesOf(shape []position) map[edge]bool {
	if !isOutline(shape) {
		return nil
	}
	long := map[edge]bool{}
	for i, q := range shape[1:] {
		if p := shape[i]; (p.lon != 0 || q.lon != 0) && p.place().MetresFrom(q.place()) > astrayM {
			long[edgeOf(p, q)] = true
		}
	}
	return long
}

// withoutWorld leaves out the shapes that go round the world, unless the layer has nothing else.
func withoutWorld(positions []position) []position {
	rest := make([]position, 0, len(positions))
	for shape := range shapesOf(positions) {
		if south, north := latitudesOf(shape); north-south < worldDegrees {
			rest = append(rest, shape...)
		}
	}
	if len(rest) == 0 {
		return positions
	}
	return rest
}

// isSlitMask reports whether a layer is only outlines round the world, one of which reaches in to something.
func isSlitMask(positions []position) bool {
	const marginDegrees = 1
	reachesIn := false
	for shape := range shapesOf(positions) {
		south, north := latitudesOf(shape)
		if north-south < worldDegrees || !isOutline(shape) {
			return false
		}
		byLon := func(a, b position) int { return cmp.Compare(a.lon, b.lon) }
		west, east := slices.MinFunc(shape, byLon).lon, slices.MaxFunc(shape, byLon).lon
		reachesIn = reachesIn || slices.ContainsFunc(shape, func(p position) bool {
			return min(p.lat-south, north-p.lat, p.lon-west, east-p.lon) > marginDegrees
		})
	}
	return reachesIn
}

// hasSlit reports whether a layer is one vast outline that runs far in or out, and back beside itself. That is a lesser mask, or a zone with a corridor.
func hasSlit(positions []position) bool {
	const narrowTimes, fewestLong, mostLong = 20, 5, 100 // a slit and a frame have five long edges, and no drawn mask has a hundred
	shapes := slices.Collect(shapesOf(positions))
	if len(shapes) != 1 {
		return false
	}
	long := longEdgesOf(shapes[0])
	if len(long) < fewestLong || len(long) > mostLong {
		return false
	}
	metres := func(a, b [2]float64) float64 {
		return position{lat: a[0], lon: a[1]}.place().MetresFrom(position{lat: b[0], lon: b[1]}.place())
	}
	for in := range long {
		for out := range long {
			if narrowTimes*max(metres(in.from, out.to), metres(in.to, out.from)) < metres(in.from, in.to) {
				return true
			}
		}
	}
	return false
}

// subjectOf returns the box of what vast outlines surround, if that is a speck within them. They stay in the extent, as they may be true zones.
func subjectOf(positions []position) (_ item.Extent, found bool) {
	var vast, rest []position
	for shape := range shapesOf(positions) {
		if isOutline(shape) && diagonalM(boxAround(shape)) > astrayM {
			vast = append(vast, shape...)
		} else {
			rest = append(rest, shape...)
		}
	}
	if vast == nil || rest == nil {
		return item.Extent{}, false
	}
	subject, frame := boxAround(bulkOf(rest, astrayAmong(rest))), boxAround(vast)
	ground := frame.Middle()
	ground.Extent = frame
	return subject, ground.MetresFrom(subject.Middle()) == 0 && diagonalM(frame) > astrayTimes*diagonalM(subject)
}

func isOutline(shape []position) bool {
	return len(shape) > 3 && shape[0].place() == shape[len(shape)-1].place()
}

// diagonalM is measured from the middle, since the corners of a wide box are nearer the other way round.
func diagonalM(box item.Extent) float64 {
	south, west, _, _ := box.Degrees()
	return 2 * item.PlaceAt(south, west).MetresFrom(box.Middle())
}
