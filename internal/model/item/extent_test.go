package item

import (
	"math"
	"testing"
)

func TestDistanceIsToTheNearestPartOfAnExtent(t *testing.T) {
	over := func(e Extent) Place { p := e.Middle(); p.Extent = e; return p }
	flood, fiji, world := over(ExtentOf(53.53, 9.96, 53.55, 10)), over(ExtentOf(-17, 179.9, -16.9, -179.7)), over(ExtentOf(-90, -180, 90, 180))
	pinnedElsewhere := PlaceAt(53.6, 9.98)
	pinnedElsewhere.Extent = flood.Extent
	for _, c := range []struct {
		place, from Place
		metres      float64
	}{
		{flood, PlaceAt(53.549, 9.961), 0},
		{flood, PlaceAt(53.55, 9.97).Moved(0, 300), 300},
		{flood, PlaceAt(53.54, 9.96).Moved(-300, 0), 300},
		{flood, PlaceAt(53.53, 10).Moved(300, -400), 500},
		{fiji, PlaceAt(-16.95, 179.95), 0},
		{fiji, PlaceAt(-16.95, -179.75), 0},
		{fiji, PlaceAt(-16.95, -180), 0},
		{fiji, PlaceAt(-16.95, -179.7).Moved(300, 0), 300},
		{fiji, PlaceAt(-16.95, 179.9).Moved(-300, 0), 300},
		{over(ExtentOf(0, 179, 1, 180)), PlaceAt(0.5, -180).Moved(300, 0), 300},
		{world, PlaceAt(-60, 179), 0},
		{pinnedElsewhere, PlaceAt(53.6, 9.98).Moved(300, 0), 300},
		{pinnedElsewhere, PlaceAt(53.54, 9.98), 0},
	} {
		if got := c.place.MetresFrom(c.from); math.Abs(got-c.metres) > 1 {
			t.Errorf("%+v is %.0f m from %+v, not %.0f", c.place, got, c.from, c.metres)
		}
	}
	if got := fiji.Extent.Middle(); got != PlaceAt(-16.95, -179.9) {
		t.Errorf("the middle across the 180th meridian is %+v", got)
	}
}
