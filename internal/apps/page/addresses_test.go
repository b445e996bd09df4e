package page_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/knownbug"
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

	carried := b.openTab(bo.URL + "/" + must(chromedp.Run(b.ctx, chromedp.Evaluate[string]("location.hash"))))
	carried.await(showing("by the canal") + " || " + showing("Cannot be read here yet"))
	carried.seeNo("by the canal")

	// An address that is typed afresh brings nothing with it, and the browser shares nothing. The page can only say so.
	afresh := b.openTab(bo.URL + "/#/device")
	if afresh.see("Incident"); afresh.holds(`Object.keys(localStorage).some((key) => key.startsWith("floor/"))`) {
		t.Error("the other address has a floor")
	}
	afresh.tap("Items")
	afresh.tap("route")
	afresh.see("Items and changes may be missing", "by the canal", "even if you saw them on another")
	if afresh.holds(showing("by the canal")) {
		knownbug.Expect(t, 1323, "^the page has gone back$").Error("the page has gone back")
	}
}
