package page_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
)

// forkVictims saves an item, loses the disk, and saves it again in island 1.
func (d member) forkVictims() {
	d.put("victims", "two people", client.WriteOptions{Wait: patience})
	d.Stop()
	must(0, os.RemoveAll(d.DataDir))
	d.MoveTo(1)
	d.Start()
	d.put("victims", "one more", client.WriteOptions{Wait: patience})
}

func TestEveryReaderIsToldOfADisplacedVersionUntilItIsDiscarded(t *testing.T) {
	add := newCrew(t)
	ada, bo := add("ada", 0), add("bo", 0)
	add("cy", 1)
	ada.forkVictims()
	bo.MoveTo(1)

	b := openBrowser(t, bo.URL+"/#/device")
	b.see("Written over unseen", "ada/victims", "two people")
	b.tap("ada/victims")
	b.see("one more", "Written over unseen", "two people")
	b.look("displaced")

	newcomer := add("dee", 1).open("items")
	newcomer.see("Has another version")
	newcomer.tap("victims")
	newcomer.see("one more", "Written over unseen")
	newcomer.look("displaced-elsewhere")

	must(ada.Delete(t.Context(), "victims", client.WriteOptions{Wait: patience}))
	newcomer.see("Deleted by its owner", "Written over unseen")

	b.tap("Discard")
	b.await("!" + showing("Written over unseen"))
	newcomer.await("!" + showing("Written over unseen"))
}

func TestAConflictIsShownUntilItsOwnerSavesTheItem(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 1)
	ada.forkVictims()
	ada.Stop() // so nobody can prove the order
	bo.MoveTo(1)

	b := bo.open("items")
	b.see("In conflict")
	b.tap("victims")
	b.see("one more", "Conflicting versions", "two people", "Its owner can settle it")
	b.look("conflict")
	other := cy.open("items")
	other.see("In conflict")

	ada.Start()
	owner := ada.open("items")
	owner.tap("victims")
	owner.tap("Edit")
	owner.tap("Save")
	owner.see("Saved on two devices")
	b.see("one more", "Written over unseen", "two people")
	other.see("Has another version")
}

func TestANoteFromTheCellarIsSavedWhenANeighbourAppears(t *testing.T) {
	add := newCrew(t)
	ada := add("ada", 0)
	b := openBrowser(t, ada.URL)
	b.see("No other device is in reach", "does not mean there is nothing")
	b.look("behind")

	b.write("block7/victims", "two people")
	b.see("On this device only", "two people")
	b.seeNo("Saved on two devices")
	b.look("queued")
	b.tap("Edit")
	b.fill("#text", "three people")
	b.tap("Save")
	b.see("three people")

	b.write("block7/victims", "would overwrite it")
	b.see("Not saved", "already have an item")
	b.look("not-saved")
	b.reload()
	b.seeValue("#text", "would overwrite it")
	b.fill("#name", "mistake")
	b.tap("Save")
	b.tap("Discard")
	b.see("Discarded", "Nobody else saw it")
	b.await("!" + showing("On this device only"))
	b.seeNo("Cannot be read")
	b.seeNo("Fetching")
	b.look("discarded")

	b.tap("Outbox")
	b.see("block7/victims")
	b.seeNo("mistake")
	b.look("outbox")
	b.tap("block7/victims")
	add("bo", 0)
	b.see("Saved on two devices", "three people")
	b.seeNo("On this device only")
	b.look("saved")
	if got := ada.get("block7/victims"); string(got.Body) != "three people" {
		t.Errorf("saved %q", got.Body)
	}
	b.tap("Delete")
	b.see("Deletion saved on two devices")
	b.seeNo("three people")
}

func TestSearchingFollowingUpAndKeeping(t *testing.T) {
	add := newCrew(t)
	ada, bo := add("ada", 0), add("bo", 0)
	const markup = `<img src=x onerror="throw 1"><b>`
	bo.put("block7/victims", "two people, cellar", client.WriteOptions{Place: &client.Place{Lat: 53.541, Lon: 9.98}})
	bo.put("block7/plan", `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 9 5"><script>throw 2</script><path d="M1 1h7v3h-7z" fill="tan"/></svg>`,
		client.WriteOptions{Type: "image/svg+xml", Place: &client.Place{Lat: 53.54, Lon: 9.9805}})
	bo.put("far/"+markup+strings.Repeat("w", 150)+"\u202e", markup, client.WriteOptions{Type: "text/html", Place: &client.Place{Lat: 54, Lon: 10}})

	b := openBrowser(t, ada.URL)
	b.tap("far/" + markup)
	b.await(`document.querySelector(".text")?.textContent.startsWith("<img")`)
	b.see(`w\u202e`)
	b.look("markup")

	b.tap("Items")
	b.tap("Near")
	b.await("/plan[^]*33.m.E[^]*victims[^]*111.m.N/.test(document.body.innerText) && !" + showing("far/"))
	b.look("near")
	b.tap("block7/plan")
	b.await(`document.querySelector(".picture img")?.naturalWidth`)
	b.look("picture")
	b.tap("Keep this block")
	b.see("2 of 2 items here")

	b.tap("Items")
	b.fill("#search", "VICT")
	b.await(`document.querySelectorAll("li").length === 1`)
	b.tap("block7/victims")
	b.see("two people, cellar", "Owner", "Written", "Checked")
	b.seeInOrder("Version", fmt.Sprint(bo.get("block7/victims").Version))
	b.seeNo("Delete")
	b.tap("Add a follow-up")
	b.tap("evacuated")
	b.fill("#text", "to the school")
	b.look("form")
	b.tap("Save")
	b.see("Saved on two devices")
	if got := ada.get("block7/victims/@bo/evacuated"); got.Place == nil || got.Place.Lat != 53.541 {
		t.Errorf("the follow-up is about %v", got.Place)
	}
	b.tap("Device")
	b.see("1 device in reach")
	b.look("device")
	b.tap("What is kept")
	b.see("3 of 3 items here")

	b = openBrowser(t, bo.URL)
	b.await(`document.querySelector("li.follow-up")?.previousSibling.innerText.startsWith("block7/victims")`)
	b.seeNoVersionNumber()
	b.look("list")
	b.tap("block7/victims")
	b.see("Latest follow-up: evacuated, by ada", "to the school")
	b.look("follow-ups")
}

func TestAnUnreachableItemOffersItsOlderVersionAndArrivesByItself(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 1)
	ada.put("map", "first draft", client.WriteOptions{})
	var file bytes.Buffer
	if err := ada.Export(t.Context(), &file, client.Filter{}); err != nil {
		t.Fatal(err)
	}
	must(cy.Import(t.Context(), &file))
	first := ada.get("map").Version
	ada.put("map", "second draft", client.WriteOptions{})

	// A visitor brings the news of the second draft, but not its bytes.
	cy.Stop()
	cy.Learn("ada", "map", ada.get("map").Version, len("second draft"))
	cy.Start()

	b := openBrowser(t, cy.URL)
	b.see("Out of reach", "Older one held")
	b.tap("map")
	b.see("Cannot be read here yet", "Only an older version")
	b.seeNo("first draft")
	b.look("unreachable")
	b.tap("Show the older version")
	b.see("Outdated", "first draft", fmt.Sprint(first))
	b.seeNo(fmt.Sprint(ada.get("map").Version))
	b.look("older")
	bo.MoveTo(1)
	b.see("second draft")
	b.seeNo("Outdated")
}

func TestAWriteWhoseAnswerIsLostIsUnconfirmedAndSavedOnce(t *testing.T) {
	ada, _ := newPair(t)
	var losing, dated atomic.Bool
	lossy := ada.behindProxy(func(w http.ResponseWriter, r *http.Request, proxy http.Handler) {
		if r.Method == http.MethodPut && losing.Load() {
			proxy.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		if r.Method == http.MethodPut {
			dated.Store(strings.Trim(r.Header.Get("Cairn-Repeat-After-Ms"), "0") != "")
		}
		proxy.ServeHTTP(w, r)
	})

	b := openBrowser(t, lossy)
	losing.Store(true)
	b.write("hazard", "gas")
	b.see("Unconfirmed")
	b.look("unconfirmed")
	first := ada.get("hazard").Version
	losing.Store(false)
	b.see("Saved on two devices")
	if again := ada.get("hazard").Version; again != first {
		t.Errorf("saved as %d, and again as %d", first, again)
	}
	if !dated.Load() {
		t.Error("the repeat did not say when it was first sent")
	}
	ada.Stop()
	b.see("not answering", "What you see is from")
}

func TestAnEditKeepsTheBytesThatNobodyChanged(t *testing.T) {
	add := newCrew(t)
	ada := add("ada", 0)
	add("bo", 0)
	for name, body := range map[string]string{"windows": "\ufeffname,floor\r\nEva,2\r\n", "latin1": "Stra\xdfe 7"} {
		ada.put(name, body, client.WriteOptions{Type: "text/csv"})
		before := ada.get(name).Version
		b := openBrowser(t, ada.URL+"/#/edit?name="+name)
		b.tap("Save")
		b.see("Saved on two devices")
		if after := ada.get(name); after.Version == before || string(after.Body) != body {
			t.Errorf("%q came back as %q, version %d after %d", body, after.Body, after.Version, before)
		}
	}
}
