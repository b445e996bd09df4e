package page_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
)

func (b browser) tickUrgent() {
	b.t.Helper()
	b.await(`((box) => (box?.click(), box))(document.querySelector("#urgent"))`)
}

// typeAtEnd adds to the text without touching the rest.
func (b browser) typeAtEnd(text string) {
	b.t.Helper()
	b.await(`((field) => (field?.focus(), field?.setSelectionRange(1e6, 1e6), field))(document.querySelector("#text"))`)
	b.do("type on", chromedp.KeyEvent(text))
}

func TestAConflictShowsAndKeepsAllThatWasCorrectedMeanwhile(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("device")
	corrected := client.WriteOptions{Type: "text/csv", Urgent: true, Place: &client.Place{Lat: 53.55, Lon: 9.99}}
	for _, then := range []string{"saved again", "reloaded"} {
		ada.put(then, "two people", client.WriteOptions{Type: "text/plain"})
		tab := b.openTab(ada.URL + "/#/edit?name=" + then)
		tab.fill("#text", "three people")
		ada.put(then, "four people", corrected)
		tab.tap("Save")
		tab.seeInOrder("changed meanwhile", "four people", "Urgent\nYes", "53.55000, 9.99000", "text/csv", "Not saved")
		if then == "reloaded" {
			tab.reload()
			tab.see("changed meanwhile")
		}
		got := tab.saveAndFind(ada, then)
		if wantPlace(t, got, 53.55, 9.99); !got.Urgent || got.Type != "text/csv" || string(ada.get(then).Body) != "three people" {
			t.Errorf("%s, it is %+v", then, got)
		}
	}
}

func TestAnEditUndoesNoCorrectionOfTheTypeOrTheText(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two,people", client.WriteOptions{Type: "text/plain"})
	b := ada.open("edit?name=victims")
	b.tickUrgent()
	ada.put("victims", "two,people", client.WriteOptions{Type: "text/csv"})
	b.tap("Save")
	b.see("changed meanwhile", "text/csv")
	ada.put("victims", "four,people", client.WriteOptions{Type: "text/csv"})
	b.tap("Save")
	b.seeValue("#text", "four,people")
	if got := b.saveAndFind(ada, "victims"); !got.Urgent || got.Type != "text/csv" || string(ada.get("victims").Body) != "four,people" {
		t.Errorf("it is %+v", got)
	}
}

func TestAnEditChangesOnlyWhatWasTyped(t *testing.T) {
	ada, _ := newPair(t)
	longType := "text/plain; x=" + strings.Repeat("x", 112)
	const spaced = `image/png; caption="north  wall "`
	ada.put("windows", "\ufeffname,floor\r\nEva,2\nJan,3\r\n", client.WriteOptions{Type: longType})
	ada.put("photo", "\x89PNG", client.WriteOptions{Type: spaced})
	b := ada.open("edit?name=windows")
	b.typeAtEnd("Ole,4\r")
	b.saveAndFind(ada, "windows")
	if got := ada.get("windows"); string(got.Body) != "\ufeffname,floor\r\nEva,2\nJan,3\r\nOle,4\r\n" || got.Type != longType {
		t.Errorf("it is %q of %s", got.Body, got.Type)
	}
	b = b.openTab(ada.URL + "/#/edit?name=photo")
	b.tickUrgent()
	if got := b.saveAndFind(ada, "photo"); got.Type != spaced || got.SameAs == nil {
		t.Errorf("it is %+v", got)
	}
}

func TestAnEditKeepsAChosenPlaceAndTheLackOfAnExtent(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("placed", "two people", client.WriteOptions{Place: &client.Place{Lat: 53.54, Lon: 9.98}})
	ada.put("unplaced", "two people", client.WriteOptions{})
	ada.put("flood", floodOutline, client.WriteOptions{NoExtent: true})
	first := ada.open("device")
	for name, choice := range map[string]string{"placed": "right here", "unplaced": "No place"} {
		before := ada.get(name).Place
		b := first.openTab(ada.URL + "/#/edit?name=" + name)
		b.chooseFile("flood.geojson", []byte(floodOutline))
		b.tap(choice)
		if got := b.saveAndFind(ada, name); (got.Place == nil) != (before == nil) || before != nil && *got.Place != *before {
			t.Errorf("after %q it is at %v", choice, got.Place)
		}
	}
	b := first.openTab(ada.URL + "/#/edit?name=flood")
	b.tickUrgent()
	if got := b.saveAndFind(ada, "flood"); got.Extent != nil || got.SameAs == nil {
		t.Errorf("it is %+v", got)
	}
}

func TestAnEditsDraftKeepsThePlaceWhereItWasCorrected(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", at(0, -1000))
	b := ada.open("device")
	b.see("53.54000")
	b.await(`(location.hash = "#/edit?name=victims", true)`)
	b.fill("#text", "found here")
	b.tap("Where I am")
	b.tap("Device")
	ada.StandAt(0, 300)
	b.see("53.5426")
	b.tap("Items")
	b.tap("Edit of victims")
	b.seePressed("300\u00a0m\u00a0S")
	wantPlace(t, b.saveAndFind(ada, "victims"), 53.54, 9.98)
}

func TestEachSpellingOfANameHasItsOwnPlaceAndUrgency(t *testing.T) {
	ada, _ := newPair(t)
	const composed, decomposed = "M\u00fchle", "Mu\u0308hle"
	ada.put(decomposed, "gas", client.WriteOptions{Urgent: true, Place: &client.Place{Lat: 53.55, Lon: 9.99}})
	ada.put(composed, "searched", client.WriteOptions{})
	b := ada.open("item?owner=ada&name=" + composed)
	b.see("searched", "Saved on two devices")
	b.seeNo("URGENT")
	b.seeNo("53.55000")
	b.tap("Edit")
	b.fill("#text", "searched twice")
	b.tap("Save")
	b.see("Saved on two devices", "searched twice")
	if got := ada.get(composed); got.Urgent || got.Place != nil || string(ada.get(decomposed).Body) != "gas" {
		t.Errorf("it is %+v", got)
	}
}
