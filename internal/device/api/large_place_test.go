package api

import (
	"strings"
	"testing"

	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

func TestALargeLayerHasItsPlaceWhereverItNamesItsType(t *testing.T) { // bug 1351
	line := `{"coordinates": [` + strings.Repeat("[9.9, 53.5], ", item.MaxBodyBytes/10) + `[9.91, 53.51]], "type": "LineString"}`
	for _, file := range []string{line, "\ufeff\n[" + line + "]", "\x1e" + line} {
		want := whereabouts.Of([]byte(file))
		if got := whereabouts.Of(placeIn(section([]byte(file)))); got != want || !want.Place.Known {
			t.Errorf("%.20q is stored with %+v, and the whole file gives %+v", file, got, want)
		}
	}
	if log := strings.Repeat("two people, cellar\n", item.MaxBodyBytes); len(placeIn(section([]byte(log)))) > item.MaxBodyBytes {
		t.Error("a text that is no layer was read whole")
	}
}
