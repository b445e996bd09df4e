package page_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/noise"
)

func TestAnUrgentItemStaysOnEveryViewUntilItIsRead(t *testing.T) {
	ada, bo := newPair(t)
	reader, writer := bo.open("map"), ada.open("write")
	writer.fill("#name", "<i>gas leak")
	writer.do("tick urgent", chromedp.Click("#urgent"))
	writer.await(`document.querySelector("#text").value = "x".repeat(11000)`)
	writer.tap("Save")
	writer.see("too large to be urgent")
	writer.fill("#text", "keep out")
	writer.look("urgent-form")
	writer.tap("Save")
	writer.see("Saved on two devices", "URGENT")
	ada.put("calm", "", client.WriteOptions{})

	reader.see("Urgent: <i>gas leak")
	reader.tap("Items")
	reader.see("calm", "URGENT", "Urgent: <i>gas leak")
	reader.look("urgent")
	reader.tap("Urgent: ")
	reader.see("keep out")
	reader.tap("Device")
	reader.see("Incident")
	reader.seeNo("gas leak")

	writer.tap("Edit")
	writer.fill("#text", "the whole street")
	writer.tap("Save")
	reader.see("Urgent: <i>gas leak")
	reader.do("list the urgent ones", chromedp.Navigate(bo.URL+"/#/items?scope=urgent"))
	reader.see("URGENT")
	reader.seeNo("calm")
}

func TestACrewGetsReadyForItsBlock(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 1)
	add("dee", 1)
	plan := noise.String(20_000)
	cy.put("block7/plan", plan, at(0, 500))
	ada.put("block7/victims", "two people", at(0, 510))
	ada.Stop()
	ada.Learn("cy", "block7/plan", cy.get("block7/plan").Version, len(plan))
	ada.Start()
	must(ada.NameCrew(t.Context(), "ada", "bo"))

	b, mate := ada.open("ready?prefix=block9/"), bo.open("device")
	b.see("No such item is known")
	b.seeNo("Ready to go")
	b.tap("Change block")
	b.fill("#prefix", "block7/")
	b.look("ready-choices")
	b.tap("Change block")
	b.seeInOrder("Not ready: 1 item missing", "1 of 2 items with the crew", "Missing", "block7/plan", "Out of reach")
	b.see("The whole incident", "The crew has 50%: 1 of its 2 items")
	b.look("not-ready")
	mate.see("your group")
	b.tap("8 hours")
	b.tap("We are going there next")
	b.see("The crew is asked")
	if left := must(ada.Forecasts(t.Context()))[0].ExpiresMs; left < (7*time.Hour).Milliseconds() || left > (8*time.Hour).Milliseconds() {
		t.Errorf("the forecast has %d ms left, and was given for 8 hours", left)
	}

	mate.tap("Ready")
	mate.see("Going next", "Everything under block7/", "asked by ada")
	cy.MoveTo(0)
	b.see("Ready to go", "2 of 2 items with the crew")
	b.look("ready")
	mate.tap("We are not going")
	b.see("We are going there next")

	ada.Stop()
	b.see("Cannot tell")
	b.seeNo("Ready to go")
}

func TestKeepingByAreaAndOwnerAndForTheCrew(t *testing.T) {
	ada, bo := newPair(t)
	must(ada.NameCrew(t.Context(), "ada", "bo"))
	bo.put("near", "x", at(0, 50))
	bo.put("far", "x", at(0, 600))
	ada.put("own", "x", at(0, 60))
	b, mate := ada.open("map"), bo.open("device")
	b.awaitAt(".dot.me", 0, 0) // until the first fix, the map is on an item
	b.tap("Get ready for this area")
	b.see("Everything within 250\u00a0m of here", "of 2 items")
	b.tap("Change block")
	b.await(`((e) => (e.value = "bo", e.dispatchEvent(new Event("change"))))(document.querySelector("#owner"))`)
	b.see("Everything by bo within 250", "of 1 item")
	b.tap("Keep on my device")
	b.seeInOrder("Kept", "Everything by bo within 250", "For this device", "1 of 1 item here")

	mate.see("your group")
	b.tap("1\u00a0km")
	b.see("Everything by bo within 1\u00a0km")
	b.tap("Keep for the crew")
	mate.tap("Ready")
	mate.seeInOrder("Kept", "Everything by bo within 1\u00a0km", "For the crew, asked by ada", "2 of 2 items with the crew")
	mate.seeNo("For this device")
	b.await("(scrollTo(0, 1e4), true)")
	b.look("plans")
	mate.tap("Stop keeping")
	b.see("Keep for the crew", "For this device")
}

func TestOnlyThoseWhoAreGoingCount(t *testing.T) {
	add := newCrew(t)
	base, depot := add("base", 0), add("depot", 0)
	base.put("maps/plan", noise.String(20_000), client.WriteOptions{})
	// So small a budget has no room for the plan, which otherwise would soon be fetched.
	ada := add("ada", 0)
	ada.Stop()
	ada.BudgetBytes = 10_000
	ada.Start()
	depot.MoveTo(1)

	b := ada.open("ready?prefix=maps/")
	b.see("Not ready: 1 item missing", "Only this device counts", "On a device nearby")
	b.look("nobody-named")
	b.tap("Say who is going")
	b.tap("base")
	b.seePressed("base")
	b.look("naming")
	b.tap("These 2 are going")
	b.see("Ready to go", "Counted: ada, base", "Stay with your crew")
	b.look("named")
	base.open("ready?prefix=maps/").see("Change who is going (2)", "Counted: ada, base")

	base.MoveTo(2)
	b.see("Not ready", "Not answering, so not counted: base")
	b.look("silent")
	base.MoveTo(0)
	b.see("Ready to go")
	b.tap("Change who is going")
	b.tap("base")
	b.tap("I am going alone")
	b.see("Not ready", "Counted: ada.")
	b.tap("Change who is going")
	b.tap("End this crew")
	b.see("Only this device counts", "Say who is going")
}

func TestADeviceIsOfferedForTheCrewOnlyByItsName(t *testing.T) {
	ada, _ := newPair(t)
	var named atomic.Bool
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.URL.Path != "/v1/status" || named.Load() {
			device.ServeHTTP(w, r)
			return
		}
		// As status is between a neighbour's first frame and the first that has its name.
		status := httptest.NewRecorder()
		device.ServeHTTP(status, r)
		w.Header().Set("Cairn-Incident", status.Header().Get("Cairn-Incident"))
		w.Write(bytes.ReplaceAll(status.Body.Bytes(), []byte(`"bo"`), fmt.Appendf(nil, `"#%08x"`, uint32(item.IDOf("bo")))))
	})+"/#/ready")
	b.tap("Say who is going")
	b.see("Who is going with")
	b.seeNo("#")
	named.Store(true)
	b.tap("bo")
	b.seeNo("Waiting for the name")
	b.tap("These 2 are going")
	b.see("Change who is going (2)")
}

func TestAnAreaHasTheLayersThatCoverItAndCountsWhatHasNoPlace(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", at(0, 50))
	ada.put("roster", "Eva, Jon", client.WriteOptions{})
	b := ada.open("ready?near=53.54,9.98")
	b.see("Ready to go", "1 of 1 item here", "1 item has no place, and is not counted")

	ada.put("flood", floodOutline, client.WriteOptions{})
	bo.put("rota", "", client.WriteOptions{})
	b.see("2 of 2 items here", "2 items have no place")
	b.look("unplaced")
	b.tap("Items")
	b.tap("Near")
	b.seeInOrder("2 items have no place", "flood", "around here", "victims")
	b.tap("Map")
	b.seeInOrder("1 item around this spot", "flood", "2 items have no place")
	b.look("covered")
}

func TestASelectionThatMatchesNothingIsNeverASuccess(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("hazards/gas", "keep out", client.WriteOptions{})
	b := ada.open("ready?prefix=hazzards/")
	b.see("No such item is known")
	b.seeNo("We are going there next")
	b.tap("Keep any that appear")
	b.seeInOrder("No such item is known", "Kept", "hazzards/", "No such item is known yet")
	b.seeNo("0 of 0")
	b.look("nothing")
}

func TestTheDeviceSaysWhenOthersWereLastHeardOf(t *testing.T) {
	ada, bo := newPair(t)
	bo.put("note", "x", client.WriteOptions{})
	ada.Stop()
	ada.Learn("cy", "plan", bo.get("note").Version, 10)
	ada.Start()
	b := ada.open("device")
	b.see("bo · ", "link")
	bo.MoveTo(1)
	b.see("bo · last heard of", "cy · not heard of since this device started")
	b.await("(scrollTo(0, 1e4), true)")
	b.look("heard")
}

func TestALostDevicesItemsAreFlagged(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	bo.followUpByAge("evacuated", "")
	bo.put("route", "by the canal", client.WriteOptions{})
	b := ada.open("items")
	b.see("route")
	b.seeNo("lost")
	must(ada.Import(t.Context(), bytes.NewReader(bo.ReportLost())))
	b.seeInOrder("route", "From a lost device", "victims")
	b.look("lost")
	b.tap("route")
	b.seeInOrder("From a device that was reported lost", "by the canal")
	b.back()
	b.tap("victims")
	b.see("Latest follow-up: evacuated", "(from a lost device)")
	b.seeNo("reported lost")
}
