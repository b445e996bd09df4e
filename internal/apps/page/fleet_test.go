package page_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
)

func TestTheFleetsScreenHasTheWorstOfThousandsFirst(t *testing.T) {
	add := newCrew(t)
	ada, ben := add("ada", 0), add("ben", 0)
	crewtest.AwaitNeighbour(ada.Device, ben.Device)
	b := ada.open("device")
	b.tap("All devices")
	b.see("has no list of the enrolled devices", "This device ·")
	b.see("Only devices that this one has heard of")
	b.seeNo("This list may mislead")
	must(http.DefaultClient.Do(must(http.NewRequest(http.MethodPut, ben.URL+"/v1/battery?percent=4", nil)))).Body.Close()

	names := []string{"ada", "ben", "<b>bold"}
	for n := len(names); n < 5000; n++ {
		names = append(names, fmt.Sprintf("unit-%04d", n))
	}
	must(0, ada.SetEnrolled(t.Context(), must(ada.Status(t.Context())).IncidentID, names))
	b.see("Not heard of\u00a04,998", "Its battery is low.", "battery\u00a04%", "Never heard of", "Show more of 5,000 devices")
	b.seeInOrder("ben", "<b>bold", "unit-0003")
	b.seeNo("has no list")
	b.look("fleet")
	b.seeNo("unit-0060")
	b.tap("Show more of 5,000 devices")
	b.see("unit-0060")

	began := time.Now()
	b.reload()
	b.see("Its battery is low.")
	t.Logf("the screen took %v to load", time.Since(began))
	b.fill("#search", "unit-4999")
	b.see("unit-4999")
	b.seeNo("Its battery is low.")
	if first := must(ada.Fleet(t.Context())).Devices[0]; first.Name != "ben" || first.State == client.FleetWell {
		t.Errorf("the client gives %+v first", first)
	}
}

// Bug 3068.
func TestTheFleetsAgesGoOnWhileTheDeviceIsSilent(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("fleet")
	b.see("Heard of")
	ada.Stop()
	b.await(`(Date.now = ((now) => () => now() + 600_000)(Date.now), true)`)
	b.await(`/Heard of 1\d.min/.test(document.body.innerText)`)
}
