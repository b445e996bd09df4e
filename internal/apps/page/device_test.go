package page_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

func TestABaseShowsItsLinksAndItsBatteryAndIsAloneOnlyWithoutThem(t *testing.T) {
	showsItsLinks(t, schema.HearingNoRadio)
}

func TestAVanWithNoNeighbourIsAloneOnlyWithoutItsLinks(t *testing.T) { // bug 1627
	showsItsLinks(t, schema.HearingNothing)
}

func showsItsLinks(t *testing.T, hearing string) {
	ada := newCrew(t)("ada", 0)
	must(http.DefaultClient.Do(must(http.NewRequest(http.MethodPut, ada.URL+"/v1/battery?percent=80", nil)))).Body.Close()
	var up atomic.Bool
	up.Store(true)
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.URL.Path != "/v1/status" {
			device.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		device.ServeHTTP(answer, r)
		var status schema.Status
		if json.Unmarshal(answer.Body.Bytes(), &status) != nil {
			return // the browser has gone
		}
		status.Neighbours = status.Neighbours[:0]
		status.Hearing, status.Links = hearing, []schema.Link{{Device: "van", Up: up.Load(), BehindMs: 50_000}, {Address: "north:7442", ForMs: 180_000, Problem: "No answer."}}
		maps.Copy(w.Header(), answer.Header())
		w.Header().Del("Content-Length")
		json.NewEncoder(w).Encode(status)
	})+"/#/device")
	b.see("1 link up", "80%", "van · BEHIND by 50\u00a0s", "north:7442 · DOWN for 3\u00a0min", "No answer.")
	b.seeNo("No other device is in reach")
	b.look("links")
	up.Store(false)
	b.see("Alone", "No other device is in reach")
}
