package whereabouts

import "example.com/cairn/internal/item"

// A mask greys out the ground around a map's subject: it is a vast outline with the subject as a hole, or drawn on top.

// worldDegrees of latitude are more than any continent or incident spans. Masks stop at 90, 85 or less, and count longitudes in many ways.
const worldDegrees = 140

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
