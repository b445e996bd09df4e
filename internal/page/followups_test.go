package page_test

import (
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/crewtest"
)

func (b browser) followUp(words, details string) {
	b.t.Helper()
	b.tap("Add a follow-up")
	b.fill("#name", words)
	b.fill("#text", details)
	b.tap("Save")
	b.see("Follow-up to", details)
}

func TestANewRecordIsNotHeadedByTheFollowUpsOfADeletedOne(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 0)
	ada.put("victims", "two people", client.WriteOptions{})
	bo.put("victims/@ada/evacuated", "", client.WriteOptions{})

	// Cy follows up after the new record is written, but knows only the old one.
	away := cy.open("item?owner=ada&name=victims")
	away.see("two people", "Latest follow-up: evacuated")
	cy.MoveTo(1)
	must(ada.Delete(t.Context(), "victims", client.WriteOptions{}))
	ada.put("victims", "a child, attic", client.WriteOptions{})
	away.followUp("cleared", "nobody left")
	cy.MoveTo(0)

	b := bo.open("items")
	b.see("2 earlier follow-ups")
	b.seeNo("evacuated")
	b.seeNo("cleared")
	b.tap("victims")
	b.seeInOrder("2 follow-ups to an earlier version", "a child, attic", "About an earlier version", "cleared", "evacuated")
	b.seeNo("Latest follow-up")
	b.look("earlier")
	b.followUp("searched", "the attic too")
	b.tap("victims")
	b.see("Latest follow-up: searched")
	b.tap("cleared")
	b.see("Follow-up to", "had not seen the item as it is now")
}

func TestARecordInTheOutboxIsNotHeadedByOlderFollowUps(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	bo.put("victims/@ada/evacuated", "", client.WriteOptions{})
	b := ada.open("item?owner=ada&name=victims")
	b.see("Latest follow-up: evacuated")
	b.tap("Delete")
	b.see("Deletion saved")
	bo.MoveTo(1)
	b.write("victims", "a child, attic")
	b.see("a child, attic", "1 follow-up to an earlier version")
	b.seeNo("Latest follow-up")
}

func TestAFollowUpThatWaitedInTheOutboxStaysBelowANewerOne(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 0)
	crewtest.AwaitNeighbour(bo.Device)
	ada.put("victims", "two people", client.WriteOptions{})
	b := cy.open("item?owner=ada&name=victims")
	b.see("two people")
	cy.MoveTo(1)
	b.followUp("still there", "behind the door")
	b.tap("victims")
	b.see("Latest follow-up: still there", "(on this device only)")

	time.Sleep(5 * time.Second) // more than ages may be wrong by
	bo.put("victims/@ada/taken out", "", client.WriteOptions{})
	cy.MoveTo(0)

	for _, b := range []browser{b, ada.open("item?owner=ada&name=victims")} {
		b.await("!" + showing("On this device only"))
		b.seeInOrder("Latest follow-up: taken out", "Follow-ups", "taken out", "still there")
		b.tap("Items")
		b.await(`!document.querySelector("h1")`)
		b.seeInOrder("victims", "taken out", "still there")
	}
}

func TestTheSameFollowUpCanBeGivenTwiceAndItsOwnerSeesBoth(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	bo.put("tools", "a saw", client.WriteOptions{})
	b := bo.open("item?owner=ada&name=victims")
	b.see("two people")
	for _, details := range []string{"knocking", "quiet now"} {
		b.followUp("still there", details)
		b.tap("victims")
	}
	b.seeInOrder("Latest follow-up: still there (2)", "quiet now", "knocking")

	b = ada.open("items?scope=mine")
	b.seeInOrder("victims", "still there (2)", "bo", "still there", "bo")
	b.seeNo("tools")
	b.look("mine")
}
