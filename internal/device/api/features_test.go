package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

// patience only keeps a broken test from hanging.
const patience = 2 * time.Minute

type member struct {
	*crewtest.Device
	*client.Client
	t *testing.T
}

// twoIslands starts ada and bo on one island, and cy and di on another.
func twoIslands(t *testing.T) (ada, bo, cy, di member) {
	t.Parallel()
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	add := func(name string, island int) member {
		device := crew.Add(name, island)
		c, err := client.New(client.Config{URL: device.URL})
		if err != nil {
			t.Fatal(err)
		}
		return member{device, c, t}
	}
	ada, bo, cy, di = add("ada", 0), add("bo", 0), add("cy", 1), add("di", 1)
	crewtest.AwaitNeighbour(ada.Device, bo.Device, cy.Device, di.Device)
	return ada, bo, cy, di
}

func (m member) put(name, body string, options client.WriteOptions) uint64 {
	m.t.Helper()
	options.Wait = patience
	written, err := m.Put(m.t.Context(), name, []byte(body), options)
	if err != nil {
		m.t.Fatal(err)
	}
	return written.Version
}

func (m member) text(path string) string {
	m.t.Helper()
	answer, err := http.Get(m.URL + path)
	if err != nil {
		m.t.Fatal(err)
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil {
		m.t.Fatal(err)
	}
	return string(text)
}

// await repeats look until what it gives has all the parts.
func await(t *testing.T, look func() string, parts ...string) (text string) {
	t.Helper()
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		text = look()
		lacking := 0
		for _, part := range parts {
			if !strings.Contains(text, part) {
				lacking++
			}
		}
		if lacking == 0 {
			return text
		}
	}
	t.Fatalf("never got %q, but last %.3000s", parts, text)
	return ""
}

func (m member) await(path string, parts ...string) string {
	m.t.Helper()
	return await(m.t, func() string { return m.text(path) }, parts...)
}

func (m member) ogrinfo(query string, flags ...string) string {
	said, err := exec.CommandContext(m.t.Context(), "ogrinfo", append(flags, "-ro", "-al", m.URL+"/v1/features?"+query)...).CombinedOutput()
	if err != nil || strings.Contains(string(said), "ERROR") {
		m.t.Fatalf("%v: %.2000s", err, said)
	}
	return string(said)
}

func buildings(grades ...string) string {
	var features []string
	for i, grade := range grades {
		features = append(features, fmt.Sprintf(`{"type": "Feature", "id": %d, "properties": {"grading": %q, "cairn_item": "forged"},
			"geometry": {"type": "Polygon", "coordinates": [[[9.9%[1]d, 53.5], [9.9%[1]d1, 53.5], [9.9%[1]d1, 53.501], [9.9%[1]d, 53.5]]]}}`, i, grade))
	}
	return `{"type": "FeatureCollection", "features": [` + strings.Join(features, ",") + `]}`
}

func TestGDALOpensASelectionAsOneLayerAcrossASplitAndAMerge(t *testing.T) {
	longtest.Only(t, "needs ogrinfo")
	ada, _, cy, di := twoIslands(t)
	ada.put("map/west", buildings("Completely Destroyed", "Not Affected"), client.WriteOptions{})
	ada.put("map/gas", "keep out", client.WriteOptions{Place: &client.Place{Lat: 53.5, Lon: 9.9}})
	ada.put("map/cut.geojson", buildings("Not Affected")[:90], client.WriteOptions{})
	ada.put("other", buildings("Not Affected"), client.WriteOptions{})
	cy.put("map/dyke", `<kml><Placemark><name>dyke</name><LineString><coordinates>9.97,53.53 9.99,53.64</coordinates></LineString></Placemark></kml>`, client.WriteOptions{})
	cy.put("map/gate", `<gpx><wpt lat="53.5" lon="9.9"><name>gate 3</name></wpt></gpx>`, client.WriteOptions{})
	await(t, func() string { return ada.ogrinfo("prefix=map/") }, "Feature Count: 3", "cairn_item (String) = ada/map/west", "cairn_grade (String) = destroyed", "= keep out")

	cy.MoveTo(0)
	di.MoveTo(0)
	said := await(t, func() string { return cy.ogrinfo("prefix=map/") }, "Feature Count: 5", "LINESTRING (9.97 53.53,9.99 53.64)", "= gate 3", "cairn_version (Integer64)")
	if strings.Contains(said, "forged") {
		t.Error("a layer has set its own cairn_item")
	}
	cy.await("/v1/features?prefix=map/", `"cairn_broken":1`, `"item":"ada/map/cut.geojson","reason":"broken"`)
}

func TestGDALFindsEveryBuildingOfARealDamageLayer(t *testing.T) {
	longtest.Only(t, "needs ogrinfo")
	file, err := os.ReadFile("../../../../shared/samples/amatrice-damage.geojson")
	if err != nil {
		t.Skip("needs the samples:", err)
	}
	var layer struct{ Features []json.RawMessage }
	if err := json.Unmarshal(file, &layer); err != nil {
		t.Fatal(err)
	}
	ada, _, _, _ := twoIslands(t)
	for from := 0; from < len(layer.Features); from += 200 {
		tile, _ := json.Marshal(map[string]any{"type": "FeatureCollection", "features": layer.Features[from:min(from+200, len(layer.Features))]})
		ada.put(fmt.Sprint("triage/", from), string(tile), client.WriteOptions{})
	}
	await(t, func() string { return ada.ogrinfo("prefix=triage/", "-so", "-where", "cairn_grade IS NOT NULL") }, fmt.Sprint("Feature Count: ", strings.Count(string(file), `"grading"`)-strings.Count(string(file), `"grading": "Unknown"`)))
}

func TestFeaturesSayWhatTheyLackAndKeepFloors(t *testing.T) {
	longtest.Slow(t)
	ada, bo, cy, _ := twoIslands(t)
	first := ada.put("west", buildings("Not Affected"), client.WriteOptions{})
	ada.put("no place", "a note", client.WriteOptions{})
	ada.await("/v1/features", `"cairn_missing":0`, `"cairn_unplaced":1`, `"cairn_grade":"none"`)
	if got := ada.await(fmt.Sprintf("/v1/features?wait=0&min=%d,me/west", first+1), `"cairn_missing":1`, "only-older"); strings.Contains(got, "Polygon") {
		t.Error("it went below the floor:", got)
	}

	// Bo is out of reach when the building falls, and hears only the news of it.
	bo.await("/v1/features?owner=ada&name=west", "Polygon")
	bo.Stop()
	cy.MoveTo(0)
	crewtest.AwaitNeighbour(ada.Device, cy.Device)
	var second uint64
	await(t, func() string {
		written, err := ada.Put(t.Context(), "west", []byte(buildings("Completely Destroyed")), client.WriteOptions{})
		second = written.Version
		return fmt.Sprint("error: ", err)
	}, "error: <nil>")
	bo.MoveTo(2)
	bo.Learn("ada", "west", second, 100)
	bo.Start()
	if got := bo.await("/v1/features?owner=ada&name=west&min=0&wait=0", `"cairn_missing":1`, "only-older"); strings.Contains(got, "Polygon") {
		t.Error("it gave an outdated layer unasked:", got)
	}
	bo.await("/v1/features?owner=ada&name=west&min=0&wait=0&older=ok", fmt.Sprint(`"cairn_superseded_by":`, second), `"cairn_grade":"none"`)
	bo.MoveTo(0)
	bo.await("/v1/features?owner=ada&name=west", `"cairn_missing":0`, `"cairn_grade":"destroyed"`)
}

func TestTheBoardDoesNotGoBackOnAnotherDevice(t *testing.T) {
	longtest.Slow(t)
	ada, bo, _, _ := twoIslands(t)
	const name = "records/victim/7"
	version := ada.put(name, `{"people": 2}`, client.WriteOptions{})
	floors := new(client.MemoryFloors)
	traveller, _ := client.New(client.Config{URL: bo.URL, Floors: floors})
	look := func() string {
		board, err := traveller.Board(t.Context(), client.Selection{}, client.NoWait)
		text, _ := json.Marshal(board)
		return fmt.Sprint(string(text), err)
	}
	await(t, look, `"people":2`)
	status, _ := bo.Status(t.Context())
	id := client.ItemID{Incident: status.IncidentID, Owner: "ada", Name: name}
	if floor, _ := floors.Raise(id, 0); floor != version {
		t.Errorf("the floor is %d, not %d", floor, version)
	}
	floors.Raise(id, version+1) // as if read elsewhere
	if got := look(); strings.Contains(got, `"people":2`) || !strings.Contains(got, "only-older") {
		t.Error(got)
	}
}

func TestWhatCannotBeDrawnDoesNotPassForEmpty(t *testing.T) {
	longtest.Slow(t)
	ada, _, _, _ := twoIslands(t)
	for name, body := range map[string]string{
		"zeros.geojson": "\x00\x00\x00", "download.kmz": "<html>403 Forbidden</html>", "link.kml": "<kml><NetworkLink></NetworkLink></kml>",
		"table.geojson": `{"type": "Feature", "geometry": null}`, "records/victim/7": `{"people": "five"}`,
		"flood.kml": "<kml><GroundOverlay><LatLonBox><north>53.6</north><south>53.5</south><east>10</east><west>9.9</west></LatLonBox></GroundOverlay></kml>",
	} {
		ada.put(name, body, client.WriteOptions{Place: &client.Place{Lat: 53.5, Lon: 9.9}})
		ada.await("/v1/features?owner=ada&name="+name, `"cairn_broken":1`, `"cairn_problem":"broken"`)
	}
	ada.put("cleared.geojson", `{"type": "FeatureCollection", "features": []}`, client.WriteOptions{})
	ada.await("/v1/features?owner=ada&name=cleared.geojson", `"cairn_broken":0`, `"cairn_unplaced":1`)
}

func TestARecordIsNotQueuedUnderAnIDThatIsTaken(t *testing.T) {
	longtest.Slow(t)
	ada, _, _, _ := twoIslands(t)
	saved := client.WriteOptions{IfAbsent: true, IdempotencyKey: "saved", FirstTry: true}
	ada.put("records/victim/7", "{}", saved)
	ada.MoveTo(2)
	for i, try := range []struct {
		id, key string
		want    error
	}{{"7", "", client.ErrConditionFailed}, {"7", "saved", nil}, {"8", "waits", nil}, {"8", "", client.ErrConditionFailed}, {"8", "waits", nil}} {
		options := client.WriteOptions{IfAbsent: true, Queue: true, Wait: client.NoWait, IdempotencyKey: try.key, FirstTry: i == 2}
		if _, err := ada.Put(t.Context(), "records/victim/"+try.id, []byte("{}"), options); !errors.Is(err, try.want) {
			t.Errorf("%+v got %v", try, err)
		}
	}
	if queued, err := ada.Outbox(t.Context()); len(queued) != 1 {
		t.Errorf("the outbox has %+v: %v", queued, err)
	}
}

func TestADeletedRecordStaysAmongTheFeaturesWhileAnotherCrewsWordStands(t *testing.T) {
	longtest.Slow(t)
	ada, bo, _, _ := twoIslands(t)
	there := client.WriteOptions{Place: &client.Place{Lat: 53.5, Lon: 9.9}}
	for id, finder := range map[string]member{"7": bo, "8": ada} {
		ada.put("records/victim/"+id, "{}", there)
		finder.put("records/victim/"+id+"/@ada/found", "", there)
		if _, err := ada.Delete(t.Context(), "records/victim/"+id, client.WriteOptions{Wait: patience}); err != nil {
			t.Fatal(err)
		}
	}
	if got := ada.await("/v1/features", `"cairn_status":"found"`, `"cairn_disputed":true`); strings.Count(got, "cairn_status") != 1 {
		t.Error("an owner cannot take back its own words:", got)
	}
}

func TestTheBoardIsCompressedForAClientThatTakesThat(t *testing.T) {
	longtest.Slow(t)
	ada, _, _, _ := twoIslands(t)
	note := strings.Repeat("cellar ", 500)
	ada.put("records/victim/7", `{"note": "`+note+`"}`, client.WriteOptions{})
	ada.await("/v1/board", note)
	answer, err := http.Get(ada.URL + "/v1/board")
	if err != nil || !answer.Uncompressed {
		t.Fatal("it did not come compressed:", err)
	}
	answer.Body.Close()
}
