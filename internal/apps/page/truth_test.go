package page_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"example.com/cairn/client"
)

// wipe starts the device again on an empty disk.
func (m member) wipe() {
	m.Stop()
	if err := os.RemoveAll(m.DataDir); err != nil {
		m.t.Fatal(err)
	}
	m.Start()
}

func TestTheListAndTheItemNeverGoBackOnAnOlderDisk(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("photo", "\x89PNG", client.WriteOptions{Type: `image/png; caption="wall stands"`})
	ada.put("route", "by the canal", client.WriteOptions{})
	var old bytes.Buffer
	if err := ada.Export(t.Context(), &old, client.Filter{}); err != nil {
		t.Fatal(err)
	}
	ada.put("photo", "\x89PNG", client.WriteOptions{Type: `image/png; caption="wall falling"`, Urgent: true})
	must(ada.Delete(t.Context(), "route", client.WriteOptions{}))
	b := bo.open("item?owner=ada&name=route")
	b.see("Deleted by its owner")
	b.tap("Items")
	b.tap("photo")
	b.see("wall falling")
	b.await(`document.querySelector(".picture")`)

	bo.MoveTo(1)
	bo.wipe()
	must(bo.Import(t.Context(), &old))
	b.reload()
	b.see("Cannot be read here yet")
	b.seeNo("wall stands")
	b.seeInOrder("URGENT", "wall falling")
	b.tap("Items")
	b.seeInOrder("Mine", "photo", "wall falling", "URGENT", "Out of reach")
	b.seeNo("route")

	b.await(`([...document.querySelectorAll(".toggles button")].find((e) => e.innerText === "Urgent").click(), true)`)
	b.seePressed("Urgent")
	b.reload()
	b.await(showing("wall falling") + " || " + showing("Nothing listed"))
	if !b.holds(showing("wall falling")) {
		t.Errorf("the Urgent list lacks an item that was read as urgent")
	}
}

func TestFollowUpsAreNeverJudgedByAnEntryOlderThanTheBodyShown(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	var edit sync.Once
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.URL.Path == "/v1/items/ada/victims" {
			edit.Do(func() { ada.replace("victims", "a child, attic") })
		}
		device.ServeHTTP(w, r)
	})+"/#/device")
	bo.put("victims/@ada/evacuated", "", about(ada.get("victims").Version))
	b.tap("Items")
	b.see("evacuated")
	b.await(`(new MutationObserver(() => window.mixed ||= ` + showing("a child, attic") + ` && ` + showing("about the newest version") + `)
		.observe(document.body, {subtree: true, childList: true}), true)`)
	b.tap("victims")
	b.see("a child, attic", "1 follow-up to an earlier version")
	if b.holds("window.mixed") {
		t.Error("the follow-up was said to be about a newer version than the one shown")
	}
}

func TestAnItemThatIsWrittenAgainDoesNotHaveItsDeletionsAge(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	deletion := must(ada.Delete(t.Context(), "victims", client.WriteOptions{})).Version
	b := bo.open("item?owner=ada&name=victims")
	b.see("Deleted by its owner")
	bo.MoveTo(1)
	bo.Stop()
	bo.Learn("ada", "victims", deletion+7, 100)
	bo.Start()
	b.see("Cannot be read here yet", "Written")
	b.seeNo(fmt.Sprint(deletion))
}

func TestTheTimeSinceTheCheckGoesOnWhileTheDeviceIsDown(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	b := bo.open("item?owner=ada&name=victims")
	b.see("two people", "Checked")
	bo.Stop()
	b.see("not answering")
	const checked = `Number(/Checked\n(\d+)/.exec(document.body.innerText)[1])`
	b.await(`(window.first = ` + checked + `, true)`)
	b.await(checked + ` > window.first + 3`)
}

func TestAnItemWhoseBackupIsLostIsNotCalledSavedOnTwo(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	b := ada.open("item?owner=ada&name=victims")
	b.see("Saved on two devices")
	must(ada.Import(t.Context(), bytes.NewReader(bo.ReportLost())))
	b.see("Perhaps on this device only")
	b.seeNo("Saved on two devices")
}

func TestAnUrgentFollowUpKeepsItsBannerUntilItIsOpened(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	b := ada.open("item?owner=ada&name=victims")
	b.see("two people")
	options := about(ada.get("victims").Version)
	options.Urgent = true
	bo.put("victims/@ada/roof falling", "keep out", options)
	b.see("keep out")
	b.reload()
	b.see("Urgent: roof falling")
	b.seeInOrder("Latest follow-up:", "URGENT", "roof falling", "two people")
	b.tap("Urgent: roof falling")
	b.see("Follow-up to", "keep out")
	b.await(`document.querySelector("h1").innerText === "roof falling" && document.querySelector("#item pre")`)
	b.tap("Items")
	b.see("Held here")
	b.reload()
	b.see("Held here")
	b.seeNo("Urgent: roof falling")
}

func TestThePageOpensWithTheTokenInItsAddressAndShowsLatin1(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("street", "Stra\xdfe 7", client.WriteOptions{Type: "text/plain"})
	ada.Stop()
	ada.Access.Token = "open-sesame-open-sesame"
	ada.Start()
	openBrowser(t, strings.Replace(ada.URL, "://", "://me:"+ada.Access.Token+"@", 1)+"/#/item?owner=ada&name=street").see("Stra\u00dfe 7")
}

func TestANoteThatWasNeverPublishedIsNotSaidToBeComing(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("item?owner=ada&name=deleted")
	b.see("has not heard of it")
	b.seeNo("appears by itself")
}
