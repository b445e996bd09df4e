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
}

// PlaceAt returns the place at a latitude and longitude in degrees.
func PlaceAt(lat, lon float64) Place {
	return Place{int32(math.Round(lat * unitsPerDegree)), int32(math.Round(lon * unitsPerDegree)), true}
}

// Degrees returns the latitude and longitude.
func (p Place) Degrees() (lat, lon float64) {
	return float64(p.Lat) / unitsPerDegree, float64(p.Lon) / unitsPerDegree
}

// From returns how many metres p lies east and north of a nearby origin.
func (p Place) From(origin Place) (east, north float64) {
	lon := math.Remainder(float64(p.Lon)-float64(origin.Lon), 360*unitsPerDegree)
	return lon * metresPerUnit * origin.narrowing(), (float64(p.Lat) - float64(origin.Lat)) * metresPerUnit
}

// Moved returns the place that lies the given metres east and north of p.
func (p Place) Moved(east, north float64) Place {
	lon := math.Remainder(float64(p.Lon)+east/metresPerUnit/p.narrowing(), 360*unitsPerDegree)
	return Place{p.Lat + int32(math.Round(north/metresPerUnit)), int32(math.Round(lon)), true}
}

// narrowing is how much shorter a degree of longitude is here than at the equator.
func (p Place) narrowing() float64 {
	return math.Cos(float64(p.Lat) / unitsPerDegree * math.Pi / 180)
}
