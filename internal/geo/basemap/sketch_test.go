package basemap

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/mvt"
	"github.com/paulmach/orb/geojson"
)

func TestOnlyWaysAreDrawnAsWays(t *testing.T) {
	for line, want := range map[string]string{
		"roads kind ferry": "", "roads kind aerialway": "", "transit pmap:kind ferry": "", "earth kind cliff": "", "ferries kind ferry": "",
		"transportation class ferry": "", "transportation_name class ferry": "", "transportation class primary_construction": "", "aeroway class runway": "",
		"roads kind minor_road": "road", "transportation class minor": "road", "streets kind residential": "road",
		"roads kind path": "path", "streets kind narrow_gauge": "rail", "transportation class trunk": "highway", "waterway class river": "stream",
	} {
		parts := strings.Fields(line)
		f := &geojson.Feature{Geometry: orb.LineString{{1, 1}, {900, 900}}, Properties: geojson.Properties{parts[1]: parts[2], "name": "To the island"}}
		tile, _ := mvt.Marshal(mvt.Layers{{Name: parts[0], Version: 2, Extent: 4096, Features: []*geojson.Feature{f}}})
		sketch, err := sketchOf(tile)
		if got := strings.Join(slices.Collect(maps.Keys(sketch.Paths)), " "); err != nil || got != want || (len(sketch.Labels) > 0) != (want != "") {
			t.Errorf("%s is drawn as %q, with %d names: %v", line, got, len(sketch.Labels), err)
		}
	}
}
