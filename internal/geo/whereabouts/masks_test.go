package whereabouts

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/cairn/internal/model/item"
)

func rectangle(west, south, east, north float64) string {
	return fmt.Sprintf("[[%[1]v, %[2]v], [%[3]v, %[2]v], [%[3]v, %[4]v], [%[1]v, %[4]v], [%[1]v, %[2]v]]", west, south, east, north)
}

// masked has the flood as its hole.
func masked(outline string) string {
	return geometry("Polygon", "["+outline+","+rectangle(9.97, 53.53, 9.99, 53.55)+"]")
}

func TestAMaskAroundTheWorldIsNoPartOfALayer(t *testing.T) {
	const world = "<Placemark><LinearRing><coordinates>-180,90 0,90 180,90 180,0 180,-90 0,-90 -180,-90 -180,0 -180,90</coordinates></LinearRing></Placemark>"
	halves := geometry("MultiPolygon", "[["+rectangle(-180, -90, 0, 90)+"], ["+rectangle(0, -90, 180, 90)+"]]")
	expectPlaces(t, "of a mask around the world", map[string]layerCase{
		"to the poles":     {masked(rectangle(-180, -90, 180, 90)), flood},
		"of a web map":     {masked(rectangle(-179.9, -85.05, 179.9, 85.05)), flood},
		"twice round":      {masked(rectangle(-360, -89, 360, 89)), flood},
		"from 0 to 360":    {masked(rectangle(0, -90, 360, 90)), flood},
		"halves, below it": {collection("", halves, feature(floodGeo)), flood},
		"in KML":           {strings.Replace(floodKML, "<Placemark>", world+"<Placemark>", 1), flood},
		"around a country": {geometry("Polygon", "["+rectangle(-180, -90, 180, 90)+","+rectangle(-74, -34, -34, 6)+"]"), over(-34, -74, 6, -34)},
	})
}

func TestAVastOutlineDoesNotMoveWhatItSurrounds(t *testing.T) {
	inEurope := flood
	inEurope.Extent = item.ExtentOf(35, -10, 70, 40)
	expectPlaces(t, "", map[string]layerCase{
		"a mask over a continent":   {masked(rectangle(-10, 35, 40, 70)), inEurope},
		"a country with an enclave": {geometry("Polygon", "["+rectangle(16, -35, 33, -22)+","+rectangle(27, -31, 29, -28)+"]"), over(-35, 16, -22, 33)},
		"a district with a hole":    {masked(rectangle(9, 53, 10, 54)), over(53, 9, 54, 10)},
	})
}

func TestAMaskOfOneRingIsPlacedAtItsHole(t *testing.T) {
	hole := strings.Trim(rectangle(9.97, 53.53, 9.99, 53.55), "[]")
	for _, outline := range []string{rectangle(-180, -90, 180, 90), rectangle(-179.9, -85.05, 179.9, 85.05), rectangle(0, -90, 360, 90), rectangle(-10, 35, 40, 70)} {
		corners := strings.Split(strings.Trim(outline, "[]"), "], [")
		rings := [][]string{slices.Concat([]string{hole}, corners, []string{"9.97, 53.53"})}
		for n := range corners {
			rings = append(rings, slices.Concat(corners[:n+1], []string{hole}, corners[n:]))
		}
		want := Of([]byte(masked(outline)))
		for _, ring := range rings {
			text := "[[[" + strings.Join(ring, "], [") + "]]]"
			if got := Of([]byte(geometry("Polygon", text))); got != want || !samePoint(got.Place, flood) {
				t.Errorf("%s gives %+v, and as two rings %+v", text, got, want)
			}
		}
	}
}

func TestAMaskWhoseSlitHasTwoSidesGivesNoPlace(t *testing.T) {
	const ring = "[[[-180,-85], [9.97,53.53], [9.97,53.55], [9.99,53.55], [9.99,53.53], [-179.99,-85], [180,-85], [180,85], [-180,85], [-180,-85]]]"
	if got := Of([]byte(geometry("Polygon", ring))); got.Place.Known || !strings.Contains(got.Remark, "mask around the world") {
		t.Errorf("%+v", got)
	}
}

// Bug 1325.
func TestALesserMaskWhoseSlitHasTwoSidesGivesNoPlace(t *testing.T) {
	const ring = "[[[-10,35], [9.97,53.53], [9.97,53.55], [9.99,53.55], [9.99,53.53], [-9.99,35], [40,35], [40,70], [-10,70], [-10,35]]]"
	if got := Of([]byte(geometry("Polygon", ring))); got.Place.Known || !strings.Contains(got.Remark, "a mask") {
		t.Errorf("%+v", got)
	}
	for _, zone := range []string{rectangle(0, 53, 20, 53.01), "[[0,40], [20,40], [20,60], [10,50], [0,60], [0,40]]"} {
		if got := Of([]byte(geometry("Polygon", "["+zone+"]"))); !got.Place.Known {
			t.Errorf("%s gives %+v", zone, got)
		}
	}
}
