package schema

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// None, as a write's HeaderPlace or HeaderExtent, removes it.
const None = "none"

// ParsePlace reads the form that String writes, or two decimal numbers with a space between.
func ParsePlace(text string) (Place, error) {
	latText, lonText, hasComma := strings.Cut(text, ",")
	if words := strings.Fields(text); !hasComma && len(words) == 2 && strings.Count(text, ".") == 2 { // two whole numbers may be a part of a grid reference
		latText, lonText = words[0], words[1]
	}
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

// Extent is the ground that an item covers, in degrees. West is above East if it crosses the 180th meridian.
type Extent struct {
	South float64 `json:"south"`
	West  float64 `json:"west"`
	North float64 `json:"north"`
	East  float64 `json:"east"`
}

// ParseExtent reads the form that String writes.
func ParseExtent(text string) (Extent, error) {
	if edges := strings.Split(text, ","); len(edges) == 4 {
		low, lowErr := ParsePlace(edges[0] + "," + edges[1])
		high, highErr := ParsePlace(edges[2] + "," + edges[3])
		if errors.Join(lowErr, highErr) == nil && low.Lat <= high.Lat {
			return Extent{low.Lat, low.Lon, high.Lat, high.Lon}, nil
		}
	}
	return Extent{}, errors.New("must be SOUTH,WEST,NORTH,EAST in degrees, such as 53.53,9.96,53.55,9.99")
}

// String gives SOUTH,WEST,NORTH,EAST, as in headers.
func (e Extent) String() string {
	return Place{e.South, e.West}.String() + "," + Place{e.North, e.East}.String()
}

// Whereabouts is what a file says of the ground that it is about.
type Whereabouts struct {
	Place  *Place  `json:"place"`
	Extent *Extent `json:"extent"`
	Detail string  `json:"detail"`          // for a person: why a map or photo has no place, or what was left out
	Taken  string  `json:"taken,omitempty"` // by the camera's clock, as in RFC 3339 but perhaps without an offset
}
