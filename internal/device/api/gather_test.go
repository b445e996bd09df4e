package api

import (
	"math"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/paulmach/orb/maptile"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/basemap"
	"example.com/cairn/internal/model/item"
)

func init() {
	openapi3filter.RegisterBodyDecoder("application/geo+json", openapi3filter.JSONBodyDecoder)
}

func TestAnItemOutOfReachIsAPointThatSaysSo(t *testing.T) {
	r, d := newScripted(t, Access{})
	place := item.PlaceAt(1, 2)
	place.Extent = item.ExtentOf(0.5, 1.5, 1.5, 2.5)
	d.page.Items, d.read = []core.Listed{{Owner: "bo", Name: "tile", Version: 3, Place: place}}, core.ReadResult{Reason: core.NoHolder}
	got := r.want(200, "GET /v1/features", "").Body.String()
	for _, want := range []string{`"coordinates":[2,1]`, `"cairn_problem":"no-holder"`, `"cairn_extent":"0.5,1.5,1.5,2.5"`, `"cairn_missing":1`} {
		if !strings.Contains(got, want) {
			t.Errorf("%s is not in %s", want, got)
		}
	}
	for _, query := range []string{"min=3", "min=x,bo/tile", "name=tile", "older=yes", "near=here"} {
		r.want(400, "GET /v1/features?"+query, "")
	}
}

// holding makes a scripted device one that holds only this item.
func holding(t *testing.T, name string, body []byte) (rig, *scripted) {
	r, d := newScripted(t, Access{})
	d.read.Sealed = d.id.Seal(item.Commit{Name: name, Version: 7, Place: item.PlaceAt(53.54, 9.98)}, body)
	d.page.Items = []core.Listed{{Owner: "ada", Name: name, Version: 7, Held: 7, Bytes: len(body), Place: item.PlaceAt(53.54, 9.98)}}
	r.server.device = followed{d}
	return r, d
}

func TestARecordHasOneStatusOnTheBoardAndInTheFeatures(t *testing.T) {
	r, d := holding(t, "records/victim/7", []byte(`{"sector": " b", "people": 2, "status": "found"}`))
	d.page.Items = append(d.page.Items, core.Listed{Owner: "bo", Name: "records/victim/7/@ada/evacuated", Version: 1, Type: "text/plain; about=7"})
	got := decode[schema.Board](r.want(200, "GET /v1/board", ""))
	if want := (schema.Count{Kind: "victim", Sector: "B", Status: "evacuated", Records: 1, People: 2}); len(got.Counts) != 1 || got.Counts[0] != want || got.Records[0].Open {
		t.Errorf("%+v", got)
	}
	if d.reads[0].Wait != 0 {
		t.Error("a look at the board counts as demand")
	}
	for path, want := range map[string]string{
		"features": `"cairn_status":"evacuated"`, "board?format=csv": "victim,7,ada,B,evacuated,bo,",
		"board?min=2,bo/records/victim/7/@ada/evacuated": `"present":{"status":"unknown"`, // it has been withdrawn since, or said again
		"features?min=1,cy/records/victim/7/@ada/found":  `"cairn_outdated":true`,
		"board?min=1,cy/records/victim/7/@ada/photo":     `"present":{"status":"evacuated"`,
	} {
		if got := r.want(200, "GET /v1/"+path, "").Body.String(); !strings.Contains(got, want) {
			t.Errorf("%s is not in %s", want, got)
		}
	}
}

func TestTilesAreOfOneVersion(t *testing.T) {
	about := schema.Basemap{Extent: schema.Extent{South: 53, West: 9, North: 54, East: 10}, MinZoom: 1, MaxZoom: 1}
	r, d := holding(t, "town.pmtiles", basemap.Pack(about, map[maptile.Tile][]byte{maptile.New(1, 0, 1): []byte("\x89PNG")}))
	if got := decode[schema.Listing](r.want(200, "GET /v1/layers", "")); len(got.Items) != 1 || !strings.Contains(r.want(200, "GET /v1/features", "").Body.String(), `"max_zoom":1`) {
		t.Errorf("%+v", got)
	}
	const tile = "GET /v1/tiles/ada/town.pmtiles?"
	for query, status := range map[string]int{
		"version=7&z=1&x=1&y=0": 200, "version=7&z=1&x=0&y=0": 204, "version=6&z=1&x=1&y=0": 412, "version=7&z=1&x=2&y=0": 400, "version=7&z=31&x=0&y=0": 400, "z=1&x=1&y=0": 400,
	} {
		r.want(status, tile+query, "")
	}
	d.page.Items[0].Held, d.read = 0, core.ReadResult{Reason: core.NoHolder} // it has been erased, though it is still open
	r.want(503, tile+"version=7&z=1&x=1&y=0", "")
}

func TestAPositionIsGivenInBothForms(t *testing.T) {
	r, _ := newScripted(t, Access{})
	if got := decode[schema.Position](r.want(200, "GET /v1/usng?at=32UNE6494332790", "")); got.USNG != "32U NE 64943 32790" || math.Abs(got.Place.Lat-53.54) > 1e-5 {
		t.Errorf("%+v", got)
	}
	r.want(400, "GET /v1/usng?at=32UNE649", "")
}
