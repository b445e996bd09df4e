package page_test

import (
	"testing"

	"example.com/cairn/client"
)

// Bug 2250.
func TestARecordIsCalledWhatCrewsCallItOnEveryScreen(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("records/hazard/7DRH", `{"note": "Gas in the cellar"}`, client.WriteOptions{})
	b := bo.open("items")
	b.see("Held here")
	b.seeNo("records/")
	b.tap("Hazard 7DRH")
	b.tap("Cleared")
	b.tap("Save")
	b.see("Saved on two devices")
	b.await(`document.querySelector("h1").innerText === "Hazard 7DRH: cleared"`)
	b.seeNo("0 bytes")
	b.look("marked")
	b.tap("Items")
	b.tap("Mine")
	b.see("cleared, follow-up to Hazard 7DRH")

	owner := ada.open("edit?name=records/hazard/7DRH")
	owner.see("Edit Hazard 7DRH")
	owner.fill("#sector", "B")
	owner.tap("Items")
	owner.see("Edit of Hazard 7DRH")
	owner.seeNo("records/")
}

// Bug 2250.
func TestARecordsRowHasTheNoteOfItsListedVersion(t *testing.T) {
	ada, bo := newPair(t)
	const name = "records/hazard/7DRH"
	ada.save(name, `{"note": "Gas in the cellar"}`, client.WriteOptions{})
	ada.save("records/victim/odd", `{"note": {"not": "text"}}`, client.WriteOptions{})
	b := bo.open("items")
	b.see("Gas in the cellar", "Victim odd")
	b.seeNo("object")
	b.look("record-rows")
	ada.save(name, `{"note": "Gas in the <b>whole</b> school"}`, client.WriteOptions{})
	b.see("Gas in the <b>whole</b> school")

	bo.MoveTo(1)
	bo.Stop()
	bo.Learn("ada", name, ada.get(name).Version+1, 30)
	bo.Start()
	b.see("Older one held")
	b.seeNo("Gas in the")
	must(bo.Put(t.Context(), "records/victim/8", []byte(`{"note": "Under the stairs"}`), client.WriteOptions{Queue: true, Wait: client.NoWait}))
	b.seeInOrder("Victim 8", "Under the stairs", "On this device only")
}
