package page_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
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
	plan := strings.Repeat("p", 20_000)
	cy.put("block7/plan", plan, at(0, 500))
	ada.put("block7/victims", "two people", at(0, 510))
	ada.Stop()
	ada.Learn("cy", "block7/plan", cy.get("block7/plan").Version, len(plan))
	ada.Start()

	b, mate := ada.open("ready?prefix=block9/"), bo.open("device")
	b.see("No such item is known")
	b.seeNo("Ready to go")
	b.tap("Change block")
	b.fill("#prefix", "block7/")
	b.look("ready-choices")
	b.tap("Change block")
	b.seeInOrder("Not ready: 1 item missing", "1 of 2 items in the group", "Missing", "block7/plan", "Out of reach")
	b.look("not-ready")
	mate.see("your group")
	b.tap("We are going there next")
	b.see("The group is asked")

	mate.tap("Ready")
	mate.see("Going next", "Everything under block7/", "asked by ada")
	cy.MoveTo(0)
	b.see("Ready to go", "2 of 2 items in the group")
	b.look("ready")
	mate.tap("We are not going")
	b.see("We are going there next")

	ada.Stop()
	b.see("Cannot tell")
	b.seeNo("Ready to go")
}

func TestKeepingByAreaAndOwnerAndForTheGroup(t *testing.T) {
	ada, bo := newPair(t)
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
	b.tap("Keep for the group")
	mate.tap("Ready")
	mate.seeInOrder("Kept", "Everything by bo within 1\u00a0km", "For the group, asked by ada", "2 of 2 items in the group")
	mate.seeNo("For this device")
	b.await("(scrollTo(0, 1e4), true)")
	b.look("plans")
	mate.tap("Stop keeping")
	b.see("Keep for the group", "For this device")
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
	bo.put("victims/@ada/evacuated", "", client.WriteOptions{})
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
