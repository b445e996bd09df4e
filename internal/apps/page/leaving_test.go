package page_test

import (
	"testing"

	"example.com/cairn/client"
)

// The tests here act in the very moment at which the address changes, which a person hits only by chance.

func TestAFormThatHasSavedTakesNoFurtherTap(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	b := ada.open("follow-up?owner=ada&name=victims")
	b.fill("#name", "evacuated")
	b.await(`(new MutationObserver(() => document.querySelector("form .primary")?.click()).observe(document.querySelector("fieldset"), {attributeFilter: ["disabled"]}),
		addEventListener("submit", () => (window.submitted = (window.submitted ?? 0) + 1), true), true)`)
	b.tap("Save")
	b.see("Saved on two devices")
	if !b.holds("window.submitted === 1") {
		t.Error("the follow-up was saved again")
	}
}

func TestAViewCannotTakeBackATapThatLeavesIt(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	b := ada.open("item?owner=ada&name=victims")
	b.see("two people")
	if b.holds(`(document.querySelector('nav a[href="#/items"]').click(), document.querySelector("#item"))`) {
		t.Error("the item is still open, so its refresh can put its own address back")
	}
	b.see("Held here")
}
