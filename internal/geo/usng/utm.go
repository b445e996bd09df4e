package usng

import "math"

// The transverse Mercator projection of WGS 84, by Krüger's series. Three terms are right to a millimetre.
const (
	flattening = 1 / 298.257223563
	third      = flattening / (2 - flattening)
	// metresPerRadian is along the central meridian, at UTM's scale.
	metresPerRadian = 0.9996 * 6378137 / (1 + third) * (1 + third*third/4)
	falseEasting    = 500_000
	radian          = math.Pi / 180
)

var (
	eccentricity = math.Sqrt(flattening * (2 - flattening))
	toGrid       = [3]float64{third/2 - 2*third*third/3 + 5*third*third*third/16, 13*third*third/48 - 3*third*third*third/5, 61 * third * third * third / 240}
	fromGrid     = [3]float64{third/2 - 2*third*third/3 + 37*third*third*third/96, third*third/48 + third*third*third/15, 17 * third * third * third / 480}
	toLatitude   = [3]float64{2*third - 2*third*third/3 - 2*third*third*third, 7*third*third/3 - 8*third*third*third/5, 56 * third * third * third / 15}
)

func meridianOf(zone int) float64 { return float64(6*zone - 183) }

// project counts northings from the equator, so they are negative in the south.
func project(lat, lon float64, zone int) (easting, northing float64) {
	sin, across := math.Sin(lat*radian), (lon-meridianOf(zone))*radian
	t := math.Sinh(math.Atanh(sin) - eccentricity*math.Atanh(eccentricity*sin))
	up, right := shifted(math.Atan2(t, math.Cos(across)), math.Atanh(math.Sin(across)/math.Hypot(1, t)), toGrid, 1)
	return falseEasting + metresPerRadian*right, metresPerRadian * up
}

func unproject(easting, northing float64, zone int) (lat, lon float64) {
	up, right := shifted(northing/metresPerRadian, (easting-falseEasting)/metresPerRadian, fromGrid, -1)
	conformal := math.Asin(math.Sin(up) / math.Cosh(right))
	lat = conformal
	for i, term := range toLatitude {
		lat += term * math.Sin(float64(2*i+2)*conformal)
	}
	return lat / radian, math.Remainder(meridianOf(zone)+math.Atan2(math.Sinh(right), math.Cos(up))/radian, 360)
}

func shifted(up, right float64, terms [3]float64, sign float64) (newUp, newRight float64) {
	newUp, newRight = up, right
	for i, term := range terms {
		k := float64(2*i + 2)
		newUp += sign * term * math.Sin(k*up) * math.Cosh(k*right)
		newRight += sign * term * math.Cos(k*up) * math.Sinh(k*right)
	}
	return newUp, newRight
}
