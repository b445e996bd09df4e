package whereabouts

import (
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// InDegrees returns a place as the API shows it. What it lacks is nil.
func InDegrees(p item.Place) (point *schema.Place, extent *schema.Extent) {
	if p.Known {
		point = new(schema.Place)
		point.Lat, point.Lon = p.Degrees()
	}
	if p.Extent.Known() {
		extent = new(schema.Extent)
		extent.South, extent.West, extent.North, extent.East = p.Extent.Degrees()
	}
	return point, extent
}

// FromDegrees undoes InDegrees.
func FromDegrees(point *schema.Place, extent *schema.Extent) (p item.Place) {
	if point != nil {
		p = item.PlaceAt(point.Lat, point.Lon)
	}
	if extent != nil {
		p.Extent = item.ExtentOf(extent.South, extent.West, extent.North, extent.East)
	}
	return p
}
