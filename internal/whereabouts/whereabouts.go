// Package whereabouts finds the place that a file is about: a photo's position, or the middle of a GeoJSON file.
package whereabouts

import (
	"fmt"
	"math"

	"example.com/cairn/internal/item"
)

// Of returns an unknown place for a file that names none, and an error if the place that it names cannot be used.
func Of(file []byte) (item.Place, error) {
	if format, ok := photoFormat(file); ok {
		return ofPhoto(file, format)
	}
	return ofGeoJSON(file)
}

func placeAt(lat, lon float64) (item.Place, error) {
	if !(math.Abs(lat) <= 90 && math.Abs(lon) <= 180) {
		return item.Place{}, fmt.Errorf("latitude %.9g and longitude %.9g are not degrees on Earth", lat, lon)
	}
	return item.PlaceAt(lat, lon), nil
}
