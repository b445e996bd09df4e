package schema

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// ParsePlace reads the form that String writes.
func ParsePlace(text string) (Place, error) {
	latText, lonText, _ := strings.Cut(text, ",")
	lat, latErr := strconv.ParseFloat(strings.TrimSpace(latText), 64)
	lon, lonErr := strconv.ParseFloat(strings.TrimSpace(lonText), 64)
	if errors.Join(latErr, lonErr) == nil && math.Abs(lat) <= 90 && math.Abs(lon) <= 180 {
		return Place{lat, lon}, nil
	}
	return Place{}, errors.New("must be LAT,LON in degrees, such as 53.54,9.98")
}

// String gives LAT,LON, as in headers and queries.
func (p Place) String() string {
	return strconv.FormatFloat(p.Lat, 'f', -1, 64) + "," + strconv.FormatFloat(p.Lon, 'f', -1, 64)
}
