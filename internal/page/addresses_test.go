package page_test

import (
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/crewtest"
	"example.com/cairn/internal/knownbug"
)

func TestThePageNeverGoesBackAtAnotherDevicesAddress(t *testing.T) {
	add := newCrew(t)
	ada, bo := add("ada", 0), add("bo", 0)
	ada.put("route", "by the canal", client.WriteOptions{Wait: time.Minute})
	bo.Stop()
	bo.MoveTo(1)
	crewtest.AwaitNeighbour(add("cy", 0).Device)
	ada.put("route", "over the bridge", client.WriteOptions{Wait: time.Minute})
	bo.Start()
	b := ada.open("item?owner=ada&name=route")
	b.see("over the bridge")

	b = b.openTab(bo.URL + "/#/item?owner=ada&name=route")
	b.await(showing("by the canal") + " || " + showing("Cannot be read here yet"))
	if b.holds(showing("by the canal")) {
		knownbug.Expect(t, 155, "shows the older text").Error("it shows the older text")
	}
}
