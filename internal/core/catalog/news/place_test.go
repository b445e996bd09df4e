package news

import (
	"testing"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func TestPlacesCrossTheAirExactly(t *testing.T) {
	lat, lon := rapid.Int32Range(-90e7, 90e7), rapid.Int32Range(-180e7, 180e7)
	place := rapid.Custom(func(t *rapid.T) (p item.Place) {
		parts := rapid.IntRange(0, 2).Draw(t, "parts")
		if parts > 0 {
			p = item.Place{Lat: lat.Draw(t, "lat"), Lon: lon.Draw(t, "lon"), Known: true}
		}
		if parts > 1 {
			p.Extent = item.Extent{South: lat.Draw(t, "south"), West: lon.Draw(t, "west"), North: lat.Draw(t, "north"), East: lon.Draw(t, "east")}
		}
		return p
	})
	rapid.Check(t, func(t *rapid.T) {
		var w wire.Writer
		var written, read item.Place
		places := rapid.SliceOf(place).Draw(t, "places")
		for _, p := range places {
			writePlace(&w, &written, p)
		}
		r := wire.NewReader(w)
		for _, want := range places {
			if got := readPlace(&r, &read); got != want || !r.OK() {
				t.Fatalf("%+v arrived as %+v", want, got)
			}
		}
	})
}

func TestOnlyAnExtentPaysForItself(t *testing.T) {
	point := item.PlaceAt(53.54, 9.98)
	flood := point
	flood.Extent = item.ExtentOf(53.531, 9.965, 53.549, 9.995)
	for p, want := range map[item.Place]int{{}: 1, point: 2, flood: 14} {
		var w wire.Writer
		last := point
		if writePlace(&w, &last, p); len(w) != want {
			t.Errorf("%+v takes %d bytes, not %d", p, len(w), want)
		}
	}
}
