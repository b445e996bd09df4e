package page_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
)

// putBack gives a device, out of all others' reach, only what an export has.
func (m member) putBack(export *bytes.Buffer) {
	m.MoveTo(9)
	m.wipe()
	must(m.Import(m.t.Context(), export))
}

func (m member) exported() *bytes.Buffer {
	var file bytes.Buffer
	must(0, m.Export(m.t.Context(), &file, client.Filter{}))
	return &file
}

func TestADeletedVictimHasItsOwnMarkerAndRowBesideOneThatTookItsID(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/victim/7", "{}", at(0, 100))
	b := bo.open("board")
	b.mark("Victim 7", "Found")
	must(ada.Delete(t.Context(), "records/victim/7", client.WriteOptions{Wait: patience}))
	picture := bo.open(atStart + "&only=picture")
	picture.awaitAt(`[aria-label="Victim 7: found?"]`, 0, -80)

	ada.save("records/victim/7", `{"note": "another"}`, at(0, -100))
	for _, b := range []browser{picture, bo.open(atStart)} {
		b.awaitAt(`[aria-label="Victim 7: reported"]`, 0, 80)
		b.awaitAt(`[aria-label="Victim 7: found?"]`, 0, -80)
	}
	b.tap("Board")
	b.see("another")
	b.tap("Victim 7") // the disputed one comes first
	b.see("Deleted by its owner", "Mark it as")
	b.seeNo("another")
	b.look("deleted-beside-new")
	b.tap("Evacuated")
	b.see("This marks the")
	b.seeNo("has changed")
	b.tap("Save")
	picture.awaitAt(`[aria-label="Victim 7: evacuated"]`, 0, -80)
	picture.awaitAt(`[aria-label="Victim 7: reported"]`, 0, 80)
}

func TestTheBoardAndTheMapGoBackToNothingOlderOnAnOlderDisk(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/victim/7", "{}", at(0, 100))
	ada.save("survey", layerOf(house(-100, 0, 40, `"damage":"No damage"`)), client.WriteOptions{})
	owner := ada.open("board")
	owner.mark("Victim 7", "Evacuated")
	owner.see("Saved on two devices")
	old := ada.exported()
	owner.mark("Victim 7", "Found")
	b, picture := bo.open("board"), bo.open(atStart)
	b.see("Found\t1")
	picture.seeColour(-80, 0, undamaged)
	must(ada.Delete(t.Context(), "survey", client.WriteOptions{Wait: patience}))
	picture.await(`Object.keys(localStorage).some((key) => key.endsWith("/ada/survey") && localStorage[key].includes('"deleted":true'))`)
	picture.seeColour(-80, 0, "#000000")

	bo.putBack(old)
	b.see("Unknown\t1", "You have seen a later status")
	b.seeNo("Evacuated\t1")
	b.look("board-behind")
	picture.awaitAt(`[aria-label="Victim 7: unknown"]`, 0, -80)
	picture.reload()
	picture.awaitAt(`[aria-label="Victim 7: unknown"]`, 0, -80)
	picture.seeNo("No damage")
	picture.seeGone(".zone")

	bo.MoveTo(0)
	b.see("Found\t1")
}

func TestWhatWaitsInTheOutboxChangesTheBoardAndTheMap(t *testing.T) {
	ada, bo := newPair(t)
	for name, north := range map[string]float64{"edited": 100, "deleted": -100} {
		ada.save(name, layerOf(house(0, north, 100, `"damage":"No damage"`)), client.WriteOptions{})
	}
	ada.save("records/hazard/gas", "{}", client.WriteOptions{})
	ada.save("records/hazard/gas/@ada/cleared", "", client.WriteOptions{})
	b := ada.open(atStart)
	b.seeColour(0, -80, undamaged)
	b.seeColour(0, 80, undamaged)
	bo.MoveTo(1)
	b.see("No other device is in reach")
	queue := client.WriteOptions{Queue: true, Wait: client.NoWait}
	must(ada.Put(t.Context(), "edited", []byte(layerOf(house(0, 100, 100, `"damage":"Destroyed"`))), queue))
	must(ada.Delete(t.Context(), "deleted", queue))
	must(ada.Delete(t.Context(), "records/hazard/gas/@ada/cleared", queue))
	b.see("Changed in your outbox", "Deleted in your outbox")
	b.seeColour(0, -80, "#000000")
	b.seeColour(0, 80, "#000000")
	b.look("layers-waiting")
	b.tap("Board")
	b.tap("Hazards")
	b.see("Active\t1", "In your outbox")

	b.tap("New victim")
	b.fill("#name", "7")
	b.tap("Save")
	b.see("On this device only")
	b.mark("Victim 7", "Found")
	b.tap("Board")
	b.tap("Victim 7")
	b.tap("Edit")
	b.fill("#people", "2")
	b.tap("Save")
	b.see("Before the last edit")
	b.tap("Board")
	b.see("Found\t2")
	bo.MoveTo(0)
	ada.awaitOutbox(func(writes []client.QueuedWrite) bool { return len(writes) == 0 })
	bo.open("board").see("Found\t2")
}

func TestGroundThatASilentDeviceHasNotToldOfIsNotShownAsEmpty(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/near", "{}", at(0, 0))
	ada.save("records/victim/far", "{}", at(0, 2000))
	var paused atomic.Bool
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if paused.Load() {
			<-r.Context().Done()
			return
		}
		device.ServeHTTP(w, r)
	})+"/#/"+atStart)
	// How far the ground that has been told of reaches beyond the map's middle, in pixels.
	const slack = `Math.min(...[...document.querySelectorAll(".not-loaded")].map((zone) =>
		((r, x, y) => r - Math.hypot(x, y))(...zone.style.maskImage.match(/[\d.]+(?=px)/g).map(Number))))`
	b.tap("reported")
	b.see("Victim near")
	b.await(slack + " > 250")

	paused.Store(true)
	b.see("not answering")
	const age = `document.querySelector("a.row .tags").innerText`
	b.await("(window.before = " + age + ")")
	b.await("before !== " + age)
	b.await(`(scrollTo(0, 1e4), scrollY > 0 && document.querySelector("#silence").getBoundingClientRect().top === 0)`)
	b.await("(scrollTo(0, 0), true)")
	for range 4 {
		b.tapMap(0, -150)
	}
	b.await(slack + " < -250")
	b.look("not-loaded")
	paused.Store(false)
	b.await(slack + " > 250")
	b.await("!" + showing("not answering"))
}

func TestPeopleWhoAreAddedAfterAnEvacuationAreNotCountedAsSafe(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/7", `{"people": 3}`, at(0, 0))
	b := ada.open("board")
	b.mark("Victim 7", "Evacuated")
	b.see("Saved on two devices")
	ada.save("records/victim/7", `{"people": 8}`, at(0, 0))
	b.tap("Board")
	b.see("Evacuated\t8?", "edited after it was dealt with")
	b.look("edited-after")
	b.tap("Map")
	b.see("8 evacuated?")
	b.mark("Victim 7", "Evacuated")
	b.tap("Board")
	b.see("Evacuated\t8\t")
}

func TestACrewmateThatLosesItsFixStaysWhereItWasLastHeard(t *testing.T) {
	ada, bo := newPair(t)
	bo.StandAt(0, 10)
	b := ada.open(atStart + "&square=10")
	b.await(`[...document.querySelectorAll(".person")].some((e) => e.innerText === "bo")`)
	bo.LoseFix()
	b.await(`![...document.querySelectorAll(".person")].some((e) => e.innerText === "bo")`)
	b.awaitAt(".crew", 0, -80)
	b.look("lost-fix")
	b.tap("Device")
	b.await(`/bo · .* · was /.test(document.body.innerText)`)
}

func TestAHazardHasItsBannerWhileItIsOpenAndAnewWhenItIsActiveAgain(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 0)
	crewtest.AwaitNeighbour(ada.Device, bo.Device, cy.Device)
	ada.save("records/hazard/gas", "{}", client.WriteOptions{Urgent: true})
	unopened, opened, marker := cy.open("device"), ada.open("device"), bo.open("item?owner=ada&name=records/hazard/gas")
	unopened.see("Urgent: ")
	marker.tap("Cleared")
	marker.tap("Save")
	unopened.seeGone("#banner a")
	marker.see("Follow-up to")
	marker.tap("Hazard gas")
	marker.tap("Active")
	marker.tap("Save")
	for _, b := range []browser{unopened, opened} {
		b.see("Urgent: ", "active · bo")
	}
	opened.look("active-again")
	opened.tap("Urgent: ")
	opened.see("Mark it as")
	opened.tap("Device")
	opened.see("Incident")
	opened.seeGone("#banner a")
}

func TestTheUrgentBannerShowsThoughTheBoardFails(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/hazard/gas", "{}", client.WriteOptions{Urgent: true})
	b := openBrowser(t, bo.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.URL.Path == "/v1/board" {
			http.Error(w, "Bad gateway", http.StatusBadGateway)
		} else {
			device.ServeHTTP(w, r)
		}
	})+"/#/device")
	b.see("Urgent: ")
}

func TestASectorThatHasEmptiedCanBeLeft(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/1", "{\"sector\": \"\u00d6\"}", client.WriteOptions{})
	ada.save("records/victim/2", "{\"sector\": \"o\u0308\"}", client.WriteOptions{})
	b := ada.open("board?sector=B")
	b.see("This sector has no victim", "Reported\t2\t2\n")
	b.seePressed("B")
	b.look("empty-sector")
	b.tap("Every sector")
	b.see("Victim 1", "Victim 2")
}

func TestMarkersHideNoVictimAndKeepNoOldPlace(t *testing.T) {
	ada, bo := newPair(t)
	urgent := at(0, 100)
	urgent.Urgent = true
	ada.save("records/hazard/gas", "{}", urgent)
	ada.save("records/victim/1", "{}", at(5, 100))
	ada.save("records/victim/2", "{}", at(0, -100))
	b := bo.open("board")
	b.mark("Victim 2", "Found")
	b.see("Saved on two devices")
	b = bo.open(atStart)
	b.await(`document.querySelector(".marker:has(.hazard):has(.victim)")`)
	b.awaitAt(`[aria-label="Victim 2: found"]`, 0, 80)
	b.look("victim-beside-hazard")
	ada.save("records/victim/2", "{}", at(0, -3000))
	b.await(`document.querySelectorAll(".marker").length === 1`)
}

func TestAClearedHazardOfALongSilentOwnerIsMarked(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/hazard/gas", `{"status": "cleared"}`, at(0, 0))
	b := openBrowser(t, bo.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		rewrite(w, r, device, `"checked_ms":\s*\d+`, `"checked_ms":7200000`)
	})+"/#/"+atStart)
	b.see("cleared?")
	b.tap("Board")
	b.tap("Hazards")
	b.see("No news for 2")
}

func TestARecordsFormComesOnceTheDeviceIsBack(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("board")
	b.see("knows of no victim")
	ada.Stop()
	b.tap("New victim")
	b.see("No form")
	ada.Start()
	b.see("Triage")
	b.seeNo("No form")
}

func TestABoardThatIsFarBehindIsStillShown(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/current", `{"status": "found"}`, client.WriteOptions{})
	for i := range 30 {
		ada.save(fmt.Sprint("records/victim/", strings.Repeat("ö", 110), i), `{"status": "evacuated"}`, client.WriteOptions{})
	}
	b := ada.open("board")
	b.see("Evacuated\t30")
	// As if a later version of each had been read before the device's disk was put back.
	b.await(`Object.keys(localStorage).filter((key) => key.startsWith("floor/") && key.includes("ö")).map((key) => (localStorage[key] = Number(localStorage[key]) + 1))`)
	b.see("Unknown\t≥30", "Found\t1", "Evacuated\t0")
}

func TestTAKEventsThatDisagreeAreMarkedOnTheMap(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("tak/ring", `<event type="u-d-c-c"><point lat="53.54" lon="9.98"/><detail><shape><ellipse major="100" minor="100"/></shape></detail></event>`, client.WriteOptions{Type: "application/cot+xml"})
	b := openBrowser(t, bo.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		rewrite(w, r, device, `"cairn_item"`, `"cairn_disputed":true,"cairn_item"`)
	})+"/#/"+atStart)
	b.await(`document.querySelector(".zone.old")?.innerText === "Disputed"`)
}

// rewrite replaces a pattern in the device's answer.
func rewrite(w http.ResponseWriter, r *http.Request, device http.Handler, pattern, with string) {
	answer := httptest.NewRecorder()
	r.Header.Del("Accept-Encoding")
	device.ServeHTTP(answer, r)
	maps.Copy(w.Header(), answer.Header())
	w.Header().Del("Content-Length")
	w.WriteHeader(answer.Code)
	if body := answer.Body.Bytes(); strings.HasPrefix(r.URL.Path, "/v1/") {
		w.Write(regexp.MustCompile(pattern).ReplaceAll(body, []byte(with)))
	} else {
		w.Write(body)
	}
}
