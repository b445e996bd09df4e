package item

import "math"

const fullCircle = 360 * unitsPerDegree

// Extent is the ground that an item covers, in units of 1e-7 degrees. It runs
// eastward from West to East, so West is the greater if it crosses the 180th
// meridian. The zero Extent is none.
type Extent struct{ South, West, North, East int32 }

// ExtentOf returns the extent with these edges in degrees.
func ExtentOf(south, west, north, east float64) Extent {
	low, high := PlaceAt(south, west), PlaceAt(north, east)
	return Extent{low.Lat, low.Lon, high.Lat, high.Lon}
}

// Known reports whether e is an extent.
func (e Extent) Known() bool { return e != Extent{} }

// Degrees returns the edges.
func (e Extent) Degrees() (south, west, north, east float64) {
	south, west = Place{Lat: e.South, Lon: e.West}.Degrees()
	north, east = Place{Lat: e.North, Lon: e.East}.Degrees()
	return south, west, north, east
}

// Middle returns the point in the middle.
func (e Extent) Middle() Place {
	lon := math.Remainder(float64(e.West)+e.width()/2, fullCircle)
	return Place{Lat: int32((int64(e.South) + int64(e.North)) / 2), Lon: int32(lon), Known: true}
}

func (e Extent) width() float64 { return eastward(e.West, e.East) }

// nearest returns the point of e that lies nearest to p.
func (e Extent) nearest(p Place) Place {
	nearest := Place{Lat: min(max(p.Lat, e.South), e.North), Lon: p.Lon, Known: true}
	switch {
	case eastward(e.West, p.Lon) <= e.width():
	case eastward(e.East, p.Lon) < eastward(p.Lon, e.West):
		nearest.Lon = e.East
	default:
		nearest.Lon = e.West
	}
	return nearest
}

// eastward returns how many units lie between two longitudes, going east.
func eastward(from, to int32) float64 {
	if to < from {
		return float64(to) - float64(from) + fullCircle
	}
	return float64(to) - float64(from)
}
