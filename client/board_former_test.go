package client_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// foundVictim is a record of ada's that bo has marked.
type foundVictim struct {
	t       *testing.T
	device  *crewtest.Device // ada's
	url     string
	ada, bo *client.Client
	version uint64
}

const foundName = "records/victim/7"

func newFoundVictim(t *testing.T, recorded, marked *client.Place) foundVictim {
	longtest.Slow(t)
	t.Parallel()
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	v := foundVictim{t: t, device: crew.Add("ada", 0)}
	v.url = v.device.URL
	v.ada, v.bo = must(client.New(client.Config{URL: v.url})), must(client.New(client.Config{URL: crew.Add("bo", 0).URL}))
	v.version = v.put(client.WriteOptions{Place: recorded})
	must(v.bo.Put(t.Context(), foundName+"/@ada/found", nil, client.WriteOptions{Wait: time.Minute, Place: marked, Type: fmt.Sprint("text/plain; about=", v.version)}))
	return v
}

func (v foundVictim) put(options client.WriteOptions) uint64 {
	options.Wait = time.Minute
	return must(v.ada.Put(v.t.Context(), foundName, fmt.Appendf(nil, `{"note": "%d"}`, time.Now().UnixNano()), options)).Version
}

func (v foundVictim) get(path string) string {
	answer := must(http.Get(v.url + path))
	defer answer.Body.Close()
	return string(must(io.ReadAll(answer.Body)))
}

// Bug 3062.
func TestADeletedRecordKeepsItsLastPlace(t *testing.T) {
	wrong := &client.Place{Lat: 53.5, Lon: 9.9}
	v := newFoundVictim(t, wrong, wrong)
	v.put(client.WriteOptions{Place: &client.Place{Lat: 53.625, Lon: 9.9}})
	must(v.ada.Delete(t.Context(), foundName, client.WriteOptions{Wait: time.Minute, Queue: true}))
	for _, path := range []string{"/v1/board?min=0", "/v1/features?min=0"} {
		for _, area := range []string{"", "&near=53.625,9.9"} {
			got := v.get(path + area)
			if !strings.Contains(got, "[9.9,53.625]") && !strings.Contains(got, `"place":{"lat":53.625,"lon":9.9},"usng"`) || strings.Contains(got, "[9.9,53.5]") {
				t.Errorf("%s%s gives %s", path, area, got)
			}
		}
	}
}

// Bug 3062.
func TestARecordKeepsItsLastPlaceWhileItsDeletionWaits(t *testing.T) {
	wrong := &client.Place{Lat: 53.5, Lon: 9.9}
	v := newFoundVictim(t, wrong, wrong)
	v.put(client.WriteOptions{Place: &client.Place{Lat: 53.625, Lon: 9.9}})
	v.device.MoveTo(1)
	must(v.ada.Delete(t.Context(), foundName, client.WriteOptions{Wait: client.NoWait, Queue: true}))
	if rows := must(v.ada.Board(t.Context(), client.Selection{}, client.NoWait)).Records; len(rows) != 1 || rows[0].Place.Lat != 53.625 {
		t.Errorf("the board is %s", v.get("/v1/board?format=csv&min=0"))
	}
}

// Bug 3304.
func TestADeletedRecordKeepsItsLastPlaceOnceItsIDIsTaken(t *testing.T) {
	wrong := &client.Place{Lat: 53.5, Lon: 9.9}
	v := newFoundVictim(t, wrong, wrong)
	v.put(client.WriteOptions{Place: &client.Place{Lat: 53.625, Lon: 9.9}})
	remove := func() { must(v.ada.Delete(t.Context(), foundName, client.WriteOptions{Wait: time.Minute})) }
	var judge testing.TB = t
	expect := func(when string, want map[string]float64) {
		t.Helper()
		got := map[string]float64{}
		for _, row := range must(v.ada.Board(t.Context(), client.Selection{}, time.Minute)).Records {
			got[row.Present.Status] = row.Place.Lat
		}
		if !maps.Equal(got, want) {
			judge.Errorf("%s the rows are at %v", when, got)
		}
	}
	remove()
	second := v.put(client.WriteOptions{Place: &client.Place{Lat: 53.75, Lon: 9.9}})
	expect("with a new record", map[string]float64{"found": 53.625, "reported": 53.75})
	must(v.bo.Put(t.Context(), foundName+"/@ada/extricated", nil, client.WriteOptions{Wait: time.Minute, Place: wrong, Type: fmt.Sprint("text/plain; about=", second)}))
	v.put(client.WriteOptions{Place: &client.Place{Lat: 53.875, Lon: 9.9}})
	expect("after its edit", map[string]float64{"found": 53.625, "extricated": 53.875})
	remove()
	expect("after its deletion", map[string]float64{"found": 53.625, "extricated": 53.875})
	v.put(client.WriteOptions{Place: &client.Place{Lat: 54, Lon: 9.9}})
	expect("with a third", map[string]float64{"found": 53.625, "extricated": 53.875, "reported": 54})
	for range 4 {
		remove()
		v.put(client.WriteOptions{Place: &client.Place{Lat: 54, Lon: 9.9}})
	}
	judge = knownbug.Always(t, 3304, `^with a seventh the rows are at map\[extricated:53.(5|875) found:53.5 reported:54\]$`)
	expect("with a seventh", map[string]float64{"found": 53.625, "extricated": 53.875, "reported": 54})
}

// Bug 3304.
func TestADeletedRecordKeepsItsLastPlaceWhileTheNextWaits(t *testing.T) {
	wrong := &client.Place{Lat: 53.5, Lon: 9.9}
	v := newFoundVictim(t, wrong, wrong)
	v.put(client.WriteOptions{Place: &client.Place{Lat: 53.625, Lon: 9.9}})
	v.device.MoveTo(1)
	must(v.ada.Delete(t.Context(), foundName, client.WriteOptions{Wait: client.NoWait, Queue: true}))
	must(v.ada.Put(t.Context(), foundName, []byte("{}"), client.WriteOptions{Wait: client.NoWait, Queue: true, Place: &client.Place{Lat: 53.75, Lon: 9.9}}))
	rows := must(v.ada.Board(t.Context(), client.Selection{}, client.NoWait)).Records
	if !slices.ContainsFunc(rows, func(r client.Record) bool { return r.Present.Status == "found" && r.Place.Lat == 53.625 }) {
		t.Errorf("the board is %s", v.get("/v1/board?format=csv&min=0"))
	}
}

// Bug 3223.
func TestTheFeedDrawsOrCountsADeletedRecordWhoseStatusHasNoPlace(t *testing.T) {
	for want, place := range map[string]*client.Place{`"cairn_status":"found"`: {Lat: 53.5, Lon: 9.9}, `"cairn_unplaced":1`: nil} {
		t.Run(want, func(t *testing.T) {
			v := newFoundVictim(t, place, nil)
			must(v.ada.Delete(t.Context(), foundName, client.WriteOptions{Wait: time.Minute}))
			if got := v.get("/v1/features?min=0"); !strings.Contains(got, want) {
				t.Errorf("the feed is %s", got)
			}
		})
	}
}

// Bugs 3222 and 3224.
func TestARecordThatIsWrittenOverUnseenIsOneRowThatNobodyHasDeleted(t *testing.T) {
	place := &client.Place{Lat: 53.5, Lon: 9.9}
	v := newFoundVictim(t, place, place)
	v.put(client.WriteOptions{Place: place, OverNothing: true})
	rows := must(v.ada.Board(t.Context(), client.Selection{}, time.Minute)).Records
	if len(rows) != 1 || len(rows[0].Disputes) != 1 || rows[0].Disputes[0].Status != "found" {
		t.Errorf("the board is %s", v.get("/v1/board?format=csv"))
	}
	if got := v.get("/v1/features?min=0"); !strings.Contains(got, `"cairn_displaced":true`) {
		t.Errorf("the feed is %s", got)
	}
}
