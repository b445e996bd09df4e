package livemap

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/emu"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

const markup = "notes/<img src=x onerror=alert(1)>"

// chain serves a run of three devices in a chain and one far off. The first two say that they are a group.
func chain(t *testing.T) *Server {
	t.Helper()
	d, err := district.New(&scenario.Scenario{
		Settings: scenario.DefaultSettings("chain", 60),
		Movement: mobility.Still(mobility.Point{}, mobility.Point{X: 100}, mobility.Point{X: 200}, mobility.Point{X: 900}),
		Items:    []scenario.Item{{Name: "maps/quay", Bytes: 10}, {Name: markup, Bytes: 10}},
	})
	if err != nil {
		t.Fatal(err)
	}
	reportFile := filepath.Join(t.TempDir(), "report.html")
	if err := os.WriteFile(reportFile, []byte("<h1 id=verdict>the report</h1>"), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := Listen(0, reportFile)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	if status, _ := s.ask(t, "GET", "items"); status != http.StatusServiceUnavailable {
		t.Errorf("before the start: %d", status)
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/0/") || strings.HasPrefix(r.URL.Path, "/1/") {
			writeJSON(w, map[string]any{"group": []string{scenario.DeviceName(1), scenario.DeviceName(0)}})
		}
	}))
	t.Cleanup(node.Close)
	cluster := emu.Cluster{StartedUnixMs: time.Now().UnixMilli()}
	for i := range d.Devices() {
		cluster.Devices = append(cluster.Devices, emu.Device{Name: scenario.DeviceName(i), URL: fmt.Sprintf("%s/%d", node.URL, i)})
	}
	s.Holds(0, 1, core.Holding{Version: 8, State: core.Serving, Pinned: true})
	s.Started(d, cluster, func(device int, on bool) error {
		s.Fault(record.Fault{Device: int32(device), Kind: map[bool]string{true: record.Start, false: record.Kill}[on]})
		return nil
	})
	return s
}

func (s *Server) ask(t *testing.T, method, path string, header ...string) (status int, body []byte) {
	t.Helper()
	request, err := http.NewRequest(method, s.URL+path, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
		request.Host = request.Header.Get("Host")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, body
}

func get[T any](t *testing.T, s *Server, path string) (answer T) {
	t.Helper()
	if _, body := s.ask(t, "GET", path); json.Unmarshal(body, &answer) != nil {
		t.Fatalf("%s: %s", path, body)
	}
	return answer
}

func TestKillingTheMiddleOfAChainSplitsItsIsland(t *testing.T) {
	s := chain(t)
	s.askAll(t.Context())
	s.look()
	if v := get[view](t, s, "state"); v.Islands != 2 || v.Devices[2].Island != 0 || v.Devices[1].Group != 0 || v.Devices[2].Group != 2 {
		t.Errorf("before: %+v", v)
	}
	s.ask(t, "POST", "devices/1/kill")
	s.look()
	if v := get[view](t, s, "state"); v.Islands != 3 || v.Devices[1].State != "stopped" {
		t.Errorf("after: %+v", v)
	}
}

func TestItemsShowTheirReadsAndHolders(t *testing.T) {
	s := chain(t)
	s.Holds(1, 1, core.Holding{Version: 8, State: core.Serving, Pinned: true})
	s.Holds(2, 1, core.Holding{Version: 7, State: core.Retired})
	s.Holds(3, 1, core.Holding{Version: 8, State: core.Serving})
	s.Holds(3, 1, core.Holding{Version: 8, State: core.Evicted})
	s.Op(record.Op{Item: 1, Outcome: record.OK, Start: 1000, End: 1010})
	s.Op(record.Op{Item: 1, Outcome: record.OK, Start: 1000, End: 7000})
	s.Op(record.Op{Item: 1, Outcome: record.NoHolder, Start: 1000, End: 1010})

	want := []holderRow{{0, 8, "owner"}, {1, 8, "backup"}, {2, 7, "retired"}}
	if got := get[struct{ Holders []holderRow }](t, s, "items/1").Holders; !reflect.DeepEqual(got, want) {
		t.Errorf("holders %+v", got)
	}
	if got := get[struct{ Items []itemRow }](t, s, "items").Items; len(got) != 2 || got[0].Reads != 3 || got[0].Missed != 2 {
		t.Errorf("items %+v", got)
	}
	if got := get[struct{ Items []itemRow }](t, s, "items?q=QUAY").Items; len(got) != 1 || got[0].Item != 0 {
		t.Errorf("found %+v", got)
	}
	if got := get[struct{ Seconds []second }](t, s, "state?from=1").Seconds; got[0].Reads != 3 || got[0].Missed != 2 {
		t.Errorf("chart %+v", got)
	}
}

func TestOtherSitesAndBadNumbersAreRefused(t *testing.T) {
	s := chain(t)
	for _, c := range []struct {
		method, path string
		header       []string
		want         int
	}{
		{"POST", "devices/0/kill", []string{"Origin", "https://other.example"}, http.StatusForbidden},
		{"POST", "devices/0/kill", []string{"Sec-Fetch-Site", "same-site"}, http.StatusForbidden},
		{"GET", "state", []string{"Sec-Fetch-Site", "cross-site"}, http.StatusForbidden},
		{"GET", "state", []string{"Host", "other.example"}, http.StatusForbidden},
		{"GET", "", []string{"Sec-Fetch-Site", "cross-site"}, http.StatusOK},
		{"GET", "devices/0/kill", nil, http.StatusNotFound},
		{"POST", "devices/4/kill", nil, http.StatusNotFound},
		{"GET", "items/-1", nil, http.StatusNotFound},
	} {
		if got, _ := s.ask(t, c.method, c.path, c.header...); got != c.want {
			t.Errorf("%+v: %d", c, got)
		}
	}
	if s.look(); get[view](t, s, "state").Devices[0].State != "running" {
		t.Error("a refused request killed a device")
	}
}

func TestAStoppedDeviceIsNoHolder(t *testing.T) {
	s := chain(t)
	s.Holds(1, 1, core.Holding{Version: 7, State: core.Serving})
	type shown struct {
		Item    itemRow
		Holders []holderRow
	}
	if got := get[shown](t, s, "items/1").Item; got.Holders != 2 || got.Versions != 2 {
		t.Errorf("before: %+v", got)
	}
	s.ask(t, "POST", "devices/1/kill")
	if got := get[shown](t, s, "items/1"); got.Item.Holders != 1 || got.Item.Versions != 1 || got.Holders[1].Role != "stopped" {
		t.Errorf("after: %+v", got)
	}
}
