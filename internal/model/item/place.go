package item

import "math"

const (
	unitsPerDegree = 1e7
	metresPerUnit  = 111_320 / unitsPerDegree
)

// Place is a point on Earth in units of 1e-7 degrees. The zero Place is unknown.
type Place struct {
	Lat, Lon int32
	Known    bool
	Extent   Extent `json:",omitzero"` // of an item that covers more than the point, which need not lie within it
}

// PlaceAt returns the place at a latitude and longitude in degrees.
func PlaceAt(lat, lon float64) Place {
	return Place{Lat: int32(math.Round(lat * unitsPerDegree)), Lon: int32(math.Round(lon * unitsPerDegree)), Known: true}
}

// Degrees returns the latitude and longitude.
func (p Place) Degrees() (lat, lon float64) {
	return float64(p.Lat) / unitsPerDegree, float64(p.Lon) / unitsPerDegree
}

// From returns how many metres p lies east and north of a nearby origin.
func (p Place) From(origin Place) (east, north float64) {
	lon := math.Remainder(float64(p.Lon)-float64(origin.Lon), fullCircle)
	return lon * metresPerUnit * origin.narrowing(), (float64(p.Lat) - float64(origin.Lat)) * metresPerUnit
}

// MetresFrom returns how far p, or the nearest part of its extent, lies from a nearby origin.
func (p Place) MetresFrom(origin Place) float64 {
	metres := math.Hypot(p.From(origin))
	if p.Extent.Known() {
		return min(metres, math.Hypot(p.Extent.nearest(origin).From(origin)))
	}
	return metres
}

// Moved returns the place that lies the given metres east and north of p.
func (p Place) Moved(east, north float64) Place {
	lon := math.Remainder(float64(p.Lon)+east/metresPerUnit/p.narrowing(), fullCircle)
	return Place{Lat: p.Lat + int32(math.Round(north/metresPerUnit)), Lon: int32(math.Round(lon)), Known: true}
}

// narrowing is how much shorter a degree of longitude is here than at the equator.
func (p Place) narrowing() float64 {
	return math.Cos(float64(p.Lat) / unitsPerDegree * math.Pi / 180)
}
