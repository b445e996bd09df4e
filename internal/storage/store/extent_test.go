package store

import (
	"testing"
	"unsafe"

	"example.com/cairn/internal/model/item"
)

func TestAnExtentIsLoggedAndCostsAPointNothing(t *testing.T) {
	point := item.PlaceAt(-17, 179.95)
	small, grown := point, point
	small.Extent, grown.Extent = item.ExtentOf(-17.1, 179.9, -16.9, 180), item.ExtentOf(-17.1, 179.9, -16.9, -179.7)
	folder := newDisk(1)
	for _, place := range []item.Place{small, grown, point, grown, {}} { // all at one version, as when a body corrects its notice
		s := open(t, folder)
		i := must(s.Learn(Listing{Owner: "other", Name: "flood", Version: 1, Place: place}))
		if len(s.extents) > 0 != place.Extent.Known() {
			t.Errorf("%+v leaves the extents %v", place, s.extents)
		}
		ok(t, s.Close())
		if s = open(t, folder); s.Place(i) != place {
			t.Errorf("%+v came back as %+v", place, s.Place(i))
		}
		ok(t, s.Close())
	}
	if size := unsafe.Sizeof(Entry{}); size > 64 {
		t.Errorf("an entry takes %d bytes", size)
	}
}
