package mobility

import (
	"fmt"
	"math"

	"example.com/cairn/internal/model/item"
)

// degrees returns a point of a geographic trace.
func degrees(lat, lon float64) (Point, error) {
	if !(math.Abs(lat) <= 90 && math.Abs(lon) <= 180) {
		return Point{}, fmt.Errorf("latitude %g, longitude %g is not on Earth", lat, lon)
	}
	return Point{lon, lat}, nil
}

// project turns degrees into metres from the south-west corner of the trace.
func (t *Trace) project() {
	origin := item.PlaceAt(t.Movement[0][0].Y, t.Movement[0][0].X)
	t.Movement.transform(func(p Point) Point {
		east, north := item.PlaceAt(p.Y, p.X).From(origin)
		return Point{east, north}
	})
	corner, _ := t.Movement.Bounds()
	t.Movement.transform(func(p Point) Point { return Point{roundTo(p.X-corner.X, 100), roundTo(p.Y-corner.Y, 100)} })
	lat, lon := origin.Moved(corner.X, corner.Y).Degrees()
	t.notef("metres count east and north from %.6f, %.6f, the south-west corner; heights are left out", lat, lon)
}

func (m Movement) transform(change func(Point) Point) {
	for _, path := range m {
		for i := range path {
			path[i].Point = change(path[i].Point)
		}
	}
}

// roundTo rounds v to whole parts, of which a unit has the given number.
func roundTo(v, parts float64) float64 { return math.Round(v*parts) / parts }
