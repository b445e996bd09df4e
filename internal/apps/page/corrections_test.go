package page_test

import (
	"testing"

	"example.com/cairn/client"
)

func TestAFollowUpStillCountsWhenItsRecordIsCorrected(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victim", "a man of 64", client.WriteOptions{})
	bo.put("victim/@ada/evacuated", "to the school", about(ada.get("victim").Version))
	b := ada.open("item?owner=ada&name=victim")
	b.see("Latest follow-up: evacuated")
	b.seeNo("Before the last edit")
	correct := func(text, outcome string) {
		b.tap("Edit")
		b.fill("#text", text)
		b.tap("Save")
		b.see(outcome, text, "to the school")
		if !b.holds(showing("Latest follow-up")) {
			t.Fatal("the follow-up no longer heads its record")
		}
		b.seeInOrder("Latest follow-up: evacuated", "Before the last edit", text)
		b.look("corrected")
		b.tap("Items")
		b.seeInOrder("Mine", "victim", "evacuated", "Before the last edit")
		b.look("corrected-list")
		b.tap("victim")
	}
	correct("a man of 46", "Saved on two devices")
	bo.MoveTo(1)
	correct("a man of 47", "On this device only")
}

func TestACorrectionOfANewRecordDoesNotBringBackTheOldOnesFollowUps(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	bo.put("victims/@ada/evacuated", "", about(ada.get("victims").Version))
	ada.replace("victims", "a child")
	ada.put("victims", "a child, attic", client.WriteOptions{})
	bo.seeNotHeaded()
}

func TestAFollowUpThatComesAheadOfItsRecordIsShown(t *testing.T) {
	ada, bo := newPair(t)
	bo.put("victims/@cy/evacuated", "", about(7))
	ada.open("item?owner=cy&name=victims").see("Latest follow-up: evacuated")
}
