package whereabouts

import (
	"math"
	"os"
	"strings"
	"testing"

	"example.com/cairn/internal/model/item"
)

const threeCorners = `<link point="1,1,20"/><link uid="other"/><link point="1,2"/><link point="2,2"/>`

func eventOf(kind, detail string) string {
	return `<event type="` + kind + `"><point lat="1" lon="2"/><detail>` + detail + `</detail></event>`
}

func TestEventsHaveTheirShapes(t *testing.T) {
	const ring = "[[1,1],[2,1],[2,2],[1,1]]"
	for file, want := range map[string]string{
		eventOf("u-d-p", threeCorners+`<strokeColor value="-65536"/><fillColor value="-2147483393"/><strokeWeight value="3.0"/>`): "[{type:Polygon,coordinates:[" + ring + "]},{cot_type:u-d-p,fill:#0000ff,fill-opacity:0.5,stroke:#ff0000,stroke-width:3}]",

		eventOf("u-d-f", threeCorners+`<link point="1,1"/>`): "[{type:Polygon,coordinates:[" + ring + "]},{cot_type:u-d-f}]",
		eventOf("b-m-r", threeCorners+`<link point="1,1"/>`): "[{type:LineString,coordinates:" + ring + "},{cot_type:b-m-r}]",
		eventOf("u-d-f", threeCorners):                       "[{type:LineString,coordinates:[[1,1],[2,1],[2,2]]},{cot_type:u-d-f}]",
		eventOf("b-t-f", "<remarks>hello</remarks>"):         "",

		eventOf("u-d-f-m", `<link line="&lt;event&gt;&lt;link point='1,1'/&gt;&lt;link point='1,2'/&gt;"/>`): "[{type:LineString,coordinates:[[1,1],[2,1]]},{cot_type:u-d-f-m}]",
		zipped("a.cot", eventOf("a-u-G", `<contact callsign="Gate"/><remarks>shut</remarks>`)):               "[{type:Point,coordinates:[2,1]},{cot_type:a-u-G,description:shut,name:Gate}]",
	} {
		drawn := Draw([]byte(file))
		if got := strings.Join(drawnAsText(t, drawn), ""); got != want || drawn.Remark != "" {
			t.Errorf("%q gives %s %s", file, got, drawn.Remark)
		}
	}
	if drawn := Draw([]byte(eventOf("u-d-c-c", strings.Repeat(`<ellipse major="5"/>`, 6000)))); !strings.Contains(drawn.Remark, "positions") {
		t.Errorf("thousands of rings give %q", drawn.Remark)
	}
}

func TestEllipsesAndRangeLinesFollowTheirBearings(t *testing.T) {
	ring := Draw([]byte(eventOf("u-d-c-e", `<ellipse major="200" minor="50" angle="90"/>`))).Features[0].Geometry.Coordinates.([][][2]float64)[0]
	line := Draw([]byte(eventOf(rangeLine, `<range value="300"/><bearing value="180"/>`))).Features[0].Geometry.Coordinates.([][2]float64)
	for got, want := range map[[2]float64][2]float64{ring[0]: {200, 0}, ring[ringCorners/4]: {0, 50}, line[1]: {0, -300}} {
		if off := item.PlaceAt(got[1], got[0]).MetresFrom(item.PlaceAt(1, 2).Moved(want[0], want[1])); off > 1 || math.IsNaN(off) {
			t.Errorf("the corner at %v m is %.0f m off", want, off)
		}
	}
}

func TestRealEventsHaveTheirShapes(t *testing.T) {
	for want, names := range map[string]string{
		"Polygon":    "drawing_circle drawing_ellipse drawing_polygon drawing_rectangle ranging_bullseye ranging_circle",
		"LineString": "drawing_telestration ranging_line route_3wp route_itak_3wp",
		"Point":      "marker_spot casevac emergency_911",
	} {
		for name := range strings.FieldsSeq(names) {
			file, err := os.ReadFile("../../../../shared/samples/cot/" + name + ".xml")
			if err != nil {
				t.Skip("needs the samples:", err)
			}
			if drawn := Draw(file); len(drawn.Features) != 1 || drawn.Features[0].Geometry.Type != want {
				t.Errorf("%s gives %s %s", name, drawnAsText(t, drawn), drawn.Remark)
			}
		}
	}
}
