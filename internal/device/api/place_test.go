package api

import (
	"net/http"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

const floodLine = `{"type": "LineString", "coordinates": [[9.97, 53.53], [9.99, 53.55]]}`

func (d *scripted) Export(_, name string) (*item.Sealed, time.Duration, bool) {
	return d.read.Sealed, 0, d.read.Sealed != nil && d.read.Sealed.Name == name
}

func TestAWriteSetsKeepsOrRemovesItsPlace(t *testing.T) {
	r, d := newScripted(t, Access{})
	over := func(place item.Place, extent item.Extent) item.Place { place.Extent = extent; return place }
	gate, quay := item.PlaceAt(53.6, 9.9), item.PlaceAt(53.54, 9.98)
	block, flood := item.ExtentOf(1, 179, 2, -177), item.ExtentOf(53.53, 9.97, 53.55, 9.99)
	d.read.Sealed, d.write.Outcome, d.write.Version = d.id.Seal(item.Commit{Name: "old", Place: over(gate, block), Version: 7}, nil), writing.Saved, 8
	for _, c := range []struct {
		name, body, header string
		want               item.Place
		keep               bool
	}{
		{"new", "x", "Cairn-Extent: 1,179,2,-177", over(item.PlaceAt(1.5, -179), block), true},
		{"new", "x", "Accept: */*", item.Place{}, true},
		{"new", floodLine, "Accept: */*", over(quay, flood), true},
		{"old", floodLine, "Accept: */*", over(quay, flood), true},
		{"new", floodLine, "Cairn-Place: 53.6,9.9", over(gate, flood), true},
		{"new", floodLine, "Cairn-Place: none", item.Place{}, false},
		{"old", "x", "Accept: */*", over(gate, block), true},
		{"old", "x", "Cairn-Place: 53.54,9.98", over(quay, block), true},
		{"old", "x", "Cairn-Extent: none", gate, true},
		{"old", "x", "Cairn-Place: none", item.Place{}, false},
	} {
		r.want(http.StatusOK, "PUT /v1/items/me/"+c.name, c.body, c.header)
		if got := d.writes[len(d.writes)-1]; got.Place != c.want || got.KeepPlace != c.keep {
			t.Errorf("%+v is written as %+v", c, got)
		}
	}
	for _, extent := range []string{"1,2,3", "2,1,1,2", "1,2,91,3", "1,2,3,NaN", "1,2,3,4,5"} {
		r.want(http.StatusBadRequest, "PUT /v1/items/me/new", "x", "Cairn-Extent: "+extent)
	}
	r.want(http.StatusBadRequest, "PUT /v1/items/me/new", "x", "Cairn-Extent: 1,2,3,4", "Cairn-Place: none")
	if got := r.want(http.StatusOK, "GET /v1/items/me/old", "").Header().Get(schema.HeaderExtent); got != "1,179,2,-177" {
		t.Errorf("the extent is read as %q", got)
	}
}

func TestARepeatOfAQueuedEditIsNotTakenForAnotherWrite(t *testing.T) {
	r, _ := newScripted(t, Access{})
	queue := func(body string, headers ...string) string {
		return decode[schema.QueuedWrite](r.want(http.StatusAccepted, "PUT /v1/items/me/note?queue=ok&wait=0", body, headers...)).Place.String()
	}
	queue("first", "Cairn-Place: 1,2")
	edit := queue("second", "Idempotency-Key: edit")
	queue("third", "Cairn-Place: 3,4")
	if repeat, next := queue("second", "Idempotency-Key: edit"), queue("fourth"); edit != "1,2" || repeat != edit || next != "3,4" {
		t.Errorf("the edit is at %s, its repeat at %s, and the next at %s", edit, repeat, next)
	}
}

func TestAFilesWhereaboutsAreToldWithoutSavingIt(t *testing.T) {
	r, d := newScripted(t, Access{})
	locate := func(file string) schema.Whereabouts {
		return decode[schema.Whereabouts](r.want(http.StatusOK, "POST /v1/whereabouts", file))
	}
	if got := locate(floodLine); got.Place.String() != "53.54,9.98" || got.Extent.String() != "53.53,9.97,53.55,9.99" || got.Detail != "" {
		t.Errorf("a layer gives %+v", got)
	}
	if got := locate("\xff\xd8\xff" + string(make([]byte, maxLocatedBytes))); got != (schema.Whereabouts{Detail: "The file has no place: it has no EXIF position."}) {
		t.Errorf("a huge photo gives %+v", got)
	}
	if got := locate("a note"); got != (schema.Whereabouts{}) || len(d.writes) > 0 {
		t.Errorf("a note gives %+v, after the writes %+v", got, d.writes)
	}
}
