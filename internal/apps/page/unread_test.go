package page_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
)

func TestAMarkIsNotAboutAnEditThatIsOutOfReach(t *testing.T) { // bug 1438
	add := newCrew(t)
	ada, _, cy := add("ada", 0), add("bo", 0), add("cy", 0)
	ada.save("records/victim/7", `{"people":2}`, at(0, 0))
	b := cy.open("board")
	b.see("2 people")
	cy.Stop()
	cy.MoveTo(1)
	ada.save("records/victim/7", `{"people":7}`, at(0, 0))
	cy.LearnAll(listingOf(must(ada.Entry(t.Context(), "ada", "records/victim/7"))))
	cy.Start()
	b.see("Details out of reach")
	b.mark("Victim 7", "Evacuated")
	cy.MoveTo(0)
	b.tap("Board")
	b.see("7 people", "Before the last edit")
	b.look("marked-before-edit")
}

func TestAFoundVictimStaysOnTheBoardOfADeviceThatHasOnlyItsDeletion(t *testing.T) { // bug 1436
	add := newCrew(t)
	ada, bo, cy, di := add("ada", 0), add("bo", 0), add("cy", 0), add("di", 0)
	crewtest.AwaitNeighbour(ada.Device, bo.Device, cy.Device, di.Device)
	ada.save("records/victim/7", "{}", at(0, 0))
	var adas atomic.Pointer[http.Handler]
	b := openBrowser(t, cy.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if other := adas.Load(); other != nil {
			device = *other
		}
		device.ServeHTTP(w, r)
	})+"/#/board")
	b.see("Victim 7")
	cy.MoveTo(1)
	di.MoveTo(1)
	cy.put("records/victim/7/@ada/found", "", client.WriteOptions{Wait: time.Minute})
	b.see("Found\t1")
	must(ada.Delete(t.Context(), "records/victim/7", client.WriteOptions{Wait: time.Minute}))
	takeOver := ada.behindProxy(func(_ http.ResponseWriter, _ *http.Request, device http.Handler) { adas.Store(&device) })
	must(http.Get(takeOver)).Body.Close()
	b.see("Victim 7", "You have seen a later status", "Deleted by its owner")
	b.look("seen-but-deleted")
}

func TestAFormWhoseRepeatsMeetAFullDiskCanBeFreed(t *testing.T) { // bug 1439
	ada, _ := newPair(t)
	var tries atomic.Int32
	var freed atomic.Bool
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.Method != http.MethodPut || freed.Load() {
			device.ServeHTTP(w, r)
			return
		}
		status := http.StatusInsufficientStorage
		if w.Header().Set("Content-Type", "application/json"); tries.Add(1) == 1 {
			status = http.StatusGatewayTimeout
		}
		w.Header().Set("Cairn-Incident", must(ada.Status(t.Context())).IncidentID)
		w.WriteHeader(status)
		must(w.Write([]byte(`{"error":"refused","detail":"This device's disk is full or failing."}`)))
	}))
	b.write("gas", "in the cellar")
	b.see("disk is full")
	b.look("disk-full")
	b.tap("Stop asking")
	b.see("may or may not be saved", "Look for it under Items")
	b.seeValue("#text", "in the cellar")
	freed.Store(true)
	b.fill("#text", "in the yard")
	if b.saveAndFind(ada, "gas"); string(ada.get("gas").Body) != "in the yard" {
		t.Errorf("it is saved as %q", ada.get("gas").Body)
	}
}

func TestAStatusKeepsWhatItHadSeenWhenAFileIsAttached(t *testing.T) { // bug 1434
	ada, bo := newPair(t)
	const name = "records/victim/7/@ada/evacuated"
	ada.save("records/victim/7", "{}", at(0, 0))
	b := ada.open("board")
	b.mark("Victim 7", "Evacuated")
	bo.put("records/victim/7/@ada/found", "", client.WriteOptions{Type: "text/plain; saw=0", Wait: time.Minute})
	b.tap("Board")
	b.see("1 record disputed")
	b = ada.open("edit?name=" + name)
	b.chooseFile("scan.bin", []byte{0, 1, 2})
	b.saveAndFind(ada, name)
	if r := must(ada.Record(t.Context(), "ada", "records/victim/7", 0)); r.Present.Status != "found" || len(r.Disputes) != 1 {
		t.Errorf("it is now %s, with the disputes %v", r.Present.Status, r.Disputes)
	}
}
