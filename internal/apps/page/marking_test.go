package page_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
)

// mark gives the victim that is on the board another status.
func (b browser) mark(record, status string) {
	b.t.Helper()
	b.tap("Board")
	b.tap(record)
	b.tap(status)
	b.see("This marks the")
	b.tap("Save")
	b.see("Follow-up to")
}

func TestACancellationTakesBackOnlyTheFindThatItsWriterHadSeen(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy, di := add("ada", 0), add("bo", 0), add("cy", 0), add("di", 0)
	crewtest.AwaitNeighbour(ada.Device, bo.Device, cy.Device, di.Device)
	ada.save("records/victim/7", "{}", at(0, 0))
	finder, b := cy.open("board"), ada.open("board")
	finder.see("Victim 7")
	cy.MoveTo(1)
	di.MoveTo(1)
	finder.mark("Victim 7", "Found")
	b.mark("Victim 7", "Found")
	b.mark("Victim 7", "Cancelled")
	b.tap("Board")
	b.see("Cancelled\t1")
	b.seeNo("isputed")

	cy.MoveTo(0)
	di.MoveTo(0)
	finder.tap("Board")
	for _, b := range []browser{b, finder} {
		b.see("1 record disputed", "Found\t1")
	}
	b.tap("Victim 7")
	b.seeInOrder("Found", "says cy", "Cancelled, said ada")
	b.look("cancelled-unseen")
	b.mark("Victim 7", "Cancelled")
	finder.see("Cancelled\t1")
	finder.seeNo("isputed")
}

func TestAPositionThatIsRubbedOutOrRefusedMovesNothing(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/7", "{}", at(0, 200))
	before := ada.get("records/victim/7")
	b := ada.open("edit?name=records/victim/7")
	b.fill("#position", "32U NE 64")
	b.await(`/km/.test(document.querySelector("[aria-pressed=true]")?.innerText)`)
	b.typeAtEndOf("#position", "9")
	b.tap("Save")
	b.see("Not saved", "as many digits")
	b.look("position-refused")
	b.fill("#position", "\b")
	b.seePressed("200")
	b.fill("#people", "2")
	b.tap("Save")
	b.see("Saved on two devices")
	if after := ada.get("records/victim/7"); after.Version == before.Version || *after.Place != *before.Place {
		t.Errorf("it was at %v, and is at %v", before.Place, after.Place)
	}
}

func (b browser) typeAtEndOf(field, text string) {
	b.t.Helper()
	b.await(`((field) => (field.value += "` + text + `", field.dispatchEvent(new Event("input", {bubbles: true}))))(document.querySelector("` + field + `"))`)
}

func TestAPositionThatIsTypedWhileTheDeviceIsSilentIsSaved(t *testing.T) {
	ada, _ := newPair(t)
	var silent atomic.Bool
	address := ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if silent.Load() && r.URL.Path == "/v1/usng" {
			panic(http.ErrAbortHandler)
		}
		device.ServeHTTP(w, r)
	})
	for id, reload := range map[string]bool{"stayed": false, "reloaded": true} {
		b := openBrowser(t, address+"/#/record?kind=victim")
		silent.Store(true)
		b.fill("#name", id)
		b.fill("#position", "53.55,9.99")
		b.tap("Save")
		b.see("Not saved", "not answering")
		silent.Store(false)
		if reload {
			b.reload()
			b.seeValue("#position", "53.55,9.99")
		}
		b.tap("Save")
		b.see("Saved on two devices")
		if got := ada.get("records/victim/" + id).Place; *got != (client.Place{Lat: 53.55, Lon: 9.99}) {
			t.Errorf("%s is at %v", id, got)
		}
	}
}

func TestAStatusFormOffersNothingThatHasNoEffect(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/victim/7", "{}", at(0, 200))
	b := bo.open("board")
	b.tap("Victim 7")
	b.tap("Found")
	b.see("This marks the victim as found")
	if b.holds(`document.querySelector("#position, #name")?.checkVisibility()`) {
		t.Error("the status or the place can be typed")
	}
	b.look("status-form")
	b.tap("Cancel")

	b.tap("Add a follow-up")
	b.fill("#name", "found alive")
	b.see("leave the victim's status and place as they are")
	b.fill("#name", "Found")
	b.fill("#position", "53.55,9.99")
	b.tap("Save")
	b.see("Not saved", "does not move the victim")
	b.tap("200")
	b.tap("Save")
	b.see("Follow-up to")
	b.tap("Board")
	b.see("Found\t1")
}
