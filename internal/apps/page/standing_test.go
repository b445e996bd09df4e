package page_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// seeMarkers waits until the map's markers have these labels, from the top one down.
func (b browser) seeMarkers(labels string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`[...document.querySelectorAll(".marker")].sort((a, b) => a.getBoundingClientRect().y - b.getBoundingClientRect().y)
		.map((marker) => marker.innerText).join("|") === %q`, labels))
}

func (m member) features() string {
	answer := must(http.Get(m.URL + "/v1/features?min=0"))
	defer answer.Body.Close()
	return string(must(io.ReadAll(answer.Body)))
}

// Bug 1602.
func TestACancellationClosesNoVictimWhoseRecordWasOutOfReach(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/victim/7", `{"status": "found"}`, at(0, 0))
	b := openBrowser(t, bo.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		rewrite(w, r, device, `"saw":"0"`, `"saw":"blind"`) // as the board says while it lacks the body
	})+"/#/board")
	b.see("Found\t1")
	b.tap("Victim 7")
	b.await(`[...document.querySelectorAll("a")].some((a) => a.innerText === "Cancelled" && (location.hash = a.hash.replace("over=found", "over=evacuated")))`)
	b.see("This marks the")
	b.tap("Save")
	b.see("Follow-up to")
	b.tap("Board")
	b.see("1 record disputed", "Found\t1")
	b.mark("Victim 7", "Cancelled")
	b.tap("Board")
	b.see("Cancelled\t1")
}

// Bug 1606.
func TestTheMapHasNoStatusWhereTheBoardHasNoRecord(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/7", "{}", at(0, 100))
	b := ada.open("board")
	b.mark("Victim 7", "Found")
	must(ada.Delete(t.Context(), "records/victim/7", client.WriteOptions{}))
	ada.save("note", "here", at(0, 0))
	b.tap("Map")
	b.seeMarkers("note")
	ada.save("records/victim/7", `{"people": 3}`, at(0, -100))
	b.seeMarkers("note|3 reported")
	if strings.Contains(ada.features(), "@ada/found") {
		t.Error("the layer has the find")
	}
}

// Bug 1606.
func TestADiscardedVictimLeavesNoStatusOnTheMap(t *testing.T) {
	add := newCrew(t)
	ada, bo := add("ada", 0), add("bo", 1)
	queued := at(0, 100)
	queued.Queue, queued.Wait, queued.Type = true, client.NoWait, "application/json"
	victim := must(ada.Put(t.Context(), "records/victim/7", []byte("{}"), queued))
	b := ada.open("board")
	b.mark("Victim 7", "Found")
	b.tap("Map")
	b.seeMarkers("found")
	must(http.DefaultClient.Do(must(http.NewRequest(http.MethodDelete, fmt.Sprint(ada.URL, "/v1/outbox/", victim.Queued.ID), nil)))).Body.Close()
	queued.Place, queued.Type = at(0, 0).Place, ""
	must(ada.Put(t.Context(), "note", []byte("here"), queued))
	b.seeMarkers("note")
	bo.MoveTo(0)
	ada.awaitOutbox(func(writes []client.QueuedWrite) bool {
		return !slices.ContainsFunc(writes, func(w client.QueuedWrite) bool { return w.State == schema.StateWaiting })
	})
	b.seeMarkers("note")
	bo.open("map").seeMarkers("note")
}

// Bug 1607.
func TestAnEmptiedFormIsNoDraftAndAReopenedOneSaysSo(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("board")
	b.tap("New victim")
	b.tap("Save")
	b.see("Not saved", "Nothing is filled in")
	b.fill("#note", "cellar")
	b.fill("#note", "\b")
	b.tap("Device")
	ada.StandAt(0, 600)
	b.see("53.545")
	b.tap("Board")
	b.tap("New victim")
	b.seePressed("Where I am")
	b.seeNo("your draft")

	b.fill("#note", "attic")
	b.tap("Device")
	ada.StandAt(0, 0)
	b.see("53.54000")
	b.tap("Board")
	b.tap("New victim")
	b.see("This is your draft from")
	b.seePressed("600")
	b.look("reopened-draft")
	b.tap("Start afresh")
	b.seePressed("Where I am")
	b.seeValue("#note", "")
	b.seeNo("your draft")
}

// Bug 1608.
func TestTheBoardDoesNotCountADeletedRecordAsOnePerson(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/victim/7", `{"people": 6}`, at(0, 100))
	ada.save("records/victim/8", `{"people": 2, "status": "found", "sector": "B"}`, at(0, -100))
	b := bo.open("board")
	b.mark("Victim 7", "Found")
	must(ada.Delete(t.Context(), "records/victim/7", client.WriteOptions{}))
	b.tap("Board")
	b.see("Found\t≥3\t≥1\t2", "number of people not known")
	b.look("uncounted")
	b.tap("Map")
	b.seeMarkers("≥1 found?|2 found")
}

// Bug 1609.
func TestAClustersLabelGivesItsPeople(t *testing.T) {
	ada, _ := newPair(t)
	for name, r := range map[string]struct {
		body  string
		north float64
	}{
		"victim/1": {`{"people": 1}`, 150}, "victim/2": {`{"people": 12}`, 150},
		"victim/3": {`{"people": 2}`, 30}, "victim/4": {`{"status": "found"}`, 30}, "victim/5": {`{"people": 9, "status": "evacuated"}`, 30},
		"victim/6": {`{"people": 4}`, -100},
	} {
		ada.save("records/"+name, r.body, at(0, r.north))
	}
	urgent := at(0, -100)
	urgent.Urgent = true
	ada.save("records/hazard/gas", "{}", urgent)
	b := ada.open("map")
	b.seeMarkers("13 reported|3 people\n+1 item|active\n4 reported")
	b.look("clusters")
}

func TestAStatusFormWarnsOfANewerStatus(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/victim/7", "{}", at(0, 0))
	b := bo.open("board")
	b.tap("Victim 7")
	b.tap("Cancelled")
	b.see("This marks the victim as cancelled")
	b.seeNo("may have changed")
	ada.open("board").mark("Victim 7", "Found")
	b.seeInOrder("Its status may have changed", "Found", "says ada")
	b.look("newer-status")
	b.tap("Look at it again")
	b.see("Mark it as")
}

func TestAPositionMayHaveASpaceInPlaceOfItsComma(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("record?kind=victim")
	b.fill("#name", "7")
	b.fill("#position", "64 32")
	b.tap("Save")
	b.see("Not saved")
	b.fill("#position", "53.5020 9.9050")
	b.tap("Save")
	b.see("Saved on two devices")
	if got := ada.get("records/victim/7").Place; *got != (client.Place{Lat: 53.502, Lon: 9.905}) {
		t.Errorf("it is at %v", got)
	}
}

func TestTheBannerSaysWhatAHazardIs(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/hazard/7DRH", `{"note": "Gas leak in the cellar of the school, keep 100 m away"}`, client.WriteOptions{Urgent: true})
	b := bo.open("board")
	b.see("Urgent: Gas leak in the cellar", "Hazard 7DRH · ")
	b.look("hazard-banner")
	b.tap("Urgent: ")
	b.await(`document.querySelector("h1")?.innerText === "Hazard 7DRH"`)
}

func TestALayersMapButtonShowsAllOfIt(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("road.geojson", `{"type": "LineString", "coordinates": [[9.98, 53.54], [9.98, 53.57]]}`, client.WriteOptions{})
	b := ada.open("item?owner=ada&name=road.geojson")
	b.await(`((button) => (button?.click(), button))([...document.querySelectorAll("#item a")].find((a) => a.innerText === "Map"))`)
	b.see("squares of 1\u00a0km")
}

// Lead from bug 1491.
func TestThePageDoesNotGoBackFromARowWithoutItsBody(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/7", `{"status": "evacuated"}`, at(0, 0))
	version := ada.get("records/victim/7").Version
	var isPutBack atomic.Bool
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if isPutBack.Load() {
			device.ServeHTTP(w, r)
			return
		}
		rewrite(w, r, device, fmt.Sprintf(`"fields":\{.*?\}(.*?)"version":%d`, version), fmt.Sprintf(`"fields":null${1}"version":%d`, version+1))
	})+"/#/board")
	b.see("number of people not known")
	isPutBack.Store(true)
	b.see("Unknown\t≥1", "Evacuated\t0")
}

// Bug 1703.
func TestTheBoardClosesNoRecordThatHasADisplacedVersion(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/7", `{"people": 5}`, at(0, 0))
	unaware := at(0, 100)
	unaware.OverNothing = true
	ada.save("records/victim/7", `{"people": 2, "status": "evacuated"}`, unaware)
	b := ada.open("board")
	b.see("Unknown\t≥2", "Evacuated\t0")
	b.tap("Victim 7")
	b.see("It may hide another record", "Of this one ada said evacuated")
	b.look("displaced-record")
}
