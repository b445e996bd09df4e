package page_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/crewtest"
)

func (b browser) followUp(words, details string) {
	b.t.Helper()
	b.tap("Add a follow-up")
	b.fill("#name", words)
	b.fill("#text", details)
	b.tap("Save")
	b.see("Follow-up to", details)
}

// followUpByAge follows up ada's "victims" as a program may, without naming a version. Only the ages
// can then tell what came first, and they travel rounded, so it keeps its distance from other writes.
func (m member) followUpByAge(words, details string) {
	const apart = time.Second
	time.Sleep(apart)
	m.put("victims/@ada/"+words, details, client.WriteOptions{})
	time.Sleep(apart)
}

func TestANewRecordIsNotHeadedByTheFollowUpsOfADeletedOne(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 0)
	ada.put("victims", "two people", client.WriteOptions{})
	bo.followUpByAge("evacuated", "")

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
	bo.followUpByAge("evacuated", "")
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

// replace gives a record's name to another.
func (m member) replace(name, body string) {
	must(m.Delete(m.t.Context(), name, client.WriteOptions{}))
	m.put(name, body, client.WriteOptions{})
}

// seeNotHeaded checks on the item's screen and in the list that ada's "victims" is not headed by its one follow-up.
func (m member) seeNotHeaded() {
	m.t.Helper()
	b := m.open("item?owner=ada&name=victims")
	b.await(showing("a child, attic") + " && " + showing("evacuated"))
	b.seeNo("Latest follow-up")
	b.tap("Items")
	b.await(`!document.querySelector("h1") && document.querySelector("li.follow-up")`)
	if b.holds(`document.querySelector("#view").innerText.includes("evacuated")`) {
		m.t.Error("the list has the follow-up")
	}
	if b.holds(`((banner) => banner.includes("evacuated") && !banner.includes("About an earlier version"))(document.querySelector("#banner").innerText)`) {
		m.t.Error("the banner has the follow-up, as if it were about the new record")
	}
}

func TestAFollowUpIsAboutTheRecordThatItsWriterSaw(t *testing.T) {
	needLong(t)
	// Each case gives the name to a new record, and returns a form that was meant for the old.
	for name, play := range map[string]func(ada member, b browser){
		"from a restored draft": func(ada member, b browser) {
			b.tap("Add a follow-up")
			b.tap("evacuated")
			ada.replace("victims", "a child, attic")
			b.reload()
			b.seeValue("#name", "evacuated")
		},
		"from a form that was open, and reloaded": func(ada member, b browser) {
			b.tap("Add a follow-up")
			b.seeValue("#name", "")
			ada.replace("victims", "a child, attic")
			b.reload()
			b.tap("evacuated")
		},
		"from a form opened while it was deleted": func(ada member, b browser) {
			must(ada.Delete(ada.t.Context(), "victims", client.WriteOptions{}))
			b.see("Deleted by its owner")
			b.tap("Add a follow-up")
			b.tap("evacuated")
			ada.put("victims", "a child, attic", client.WriteOptions{})
		},
		"from a screen that had not been refreshed": func(ada member, b browser) {
			b.stopRefreshing()
			ada.replace("victims", "a child, attic")
			b.tap("Add a follow-up")
			b.tap("evacuated")
		},
	} {
		t.Run(name, func(t *testing.T) {
			ada, bo := newPair(t)
			ada.put("victims", "two people", client.WriteOptions{})
			b := bo.open("item?owner=ada&name=victims")
			b.see("two people")
			play(ada, b)
			b.tap("Save")
			b.see("Follow-up to")
			ada.seeNotHeaded()
		})
	}
}

func TestAFollowUpFromAnOutdatedCopyIsAboutThatCopy(t *testing.T) {
	add := newCrew(t)
	ada, _, cy := add("ada", 0), add("bo", 0), add("cy", 1)
	ada.put("victims", "two people", client.WriteOptions{})
	var file bytes.Buffer
	if err := ada.Export(t.Context(), &file, client.Filter{}); err != nil {
		t.Fatal(err)
	}
	must(cy.Import(t.Context(), &file))
	ada.replace("victims", "a child, attic")
	cy.Stop()
	cy.Learn("ada", "victims", ada.get("victims").Version, len("a child, attic"))
	cy.Start()

	b := cy.open("item?owner=ada&name=victims")
	b.see("Only an older version")
	b.tap("Show the older version")
	b.see("two people")
	b.followUp("evacuated", "to the school")
	cy.MoveTo(0)
	ada.seeNotHeaded()
}

func TestAFollowUpToARecordInTheOutboxIsAboutThatRecord(t *testing.T) {
	add := newCrew(t)
	ada := add("ada", 0)
	b := ada.open("items")
	b.write("kept", "a dog")
	b.tap("Add a follow-up")
	b.tap("searched")
	b.write("victims", "two people")
	b.tap("Add a follow-up")
	b.tap("evacuated")
	add("bo", 0)
	ada.awaitOutbox(func(writes []client.QueuedWrite) bool { return len(writes) == 0 })
	ada.replace("victims", "a child, attic")
	b.tap("Save")
	b.see("Follow-up to")
	ada.seeNotHeaded()

	b.tap("Items")
	b.tap("Follow-up to kept")
	b.seeValue("#name", "searched")
	b.tap("Save")
	b.see("Follow-up to")
	b.tap("kept")
	b.see("Latest follow-up: searched")
}

func TestADraftIsAboutANewRecordOnlyOnceItsWriterSaysSo(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	b := bo.open("item?owner=ada&name=victims")
	b.tap("Add a follow-up")
	b.tap("searched")
	ada.put("victims", "three people", client.WriteOptions{})
	b.see("This item has changed")
	b.look("changed")
	b.tap("Look at the item")
	b.see("three people")
	b.tap("Add a follow-up")
	b.tap("It is about the item as it is now")
	b.await("!" + showing("This item has changed"))
	b.tap("Save")
	b.see("Follow-up to")
	b.tap("victims")
	b.see("Latest follow-up: searched")
}

func TestEditingAFollowUpDoesNotMoveItToANewRecord(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	bo.followUpByAge("evacuated", "to the scool")
	ada.replace("victims", "a child, attic")
	b := bo.open("item?owner=bo&name=victims/@ada/evacuated")
	b.see("About an earlier version")
	b.tap("Edit")
	b.fill("#text", "to the school")
	b.tap("Save")
	b.see("Saved on two devices", "to the school")
	ada.seeNotHeaded()
}

func TestAFollowUpToAVersionThatHasNotArrivedHeadsNoOther(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "a child, attic", client.WriteOptions{})
	bo.put("victims/@ada/evacuated", "", about(ada.get("victims").Version+1))
	ada.seeNotHeaded()
}

// about writes a follow-up as the page does.
func about(version uint64) client.WriteOptions {
	return client.WriteOptions{Type: fmt.Sprintf("text/plain; charset=utf-8; about=%d", version)}
}

func TestTickingUrgentAloneDemotesNoFollowUp(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", at(3, 70))
	bo.followUpByAge("searched", "")
	bo.put("victims/@ada/still there", "", about(ada.get("victims").Version))
	b := ada.open("item?owner=ada&name=victims")
	tick := func(outcome string) {
		b.tap("Edit")
		b.seeValue("#text", "two people")
		b.do("tick urgent", chromedp.Click("#urgent"))
		b.tap("Save")
		b.see(outcome, "searched", "still there")
		b.seeNo("earlier version")
		b.see("Latest follow-up: still there")
	}
	tick("Saved on two devices")
	b.seeNo("last edit")
	b.look("made-urgent")
	bo.open("items").seeInOrder("victims", "first written", "URGENT", "still there", "searched")

	bo.MoveTo(1)
	tick("Discard")
	bo.MoveTo(0)
	b.see("Saved on two devices", "Latest follow-up: still there")
	b.seeNo("last edit")
	b.seeNo("earlier version")

	ada.put("victims", "six people", client.WriteOptions{Urgent: true, Place: at(3, 70).Place})
	b.seeInOrder("Latest follow-up: still there", "Before the last edit", "six people", "still there", "Before the last edit", "searched", "Before the last edit")
}

func TestAVersionThatIsSignedAgainKeepsItsFollowUps(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 1)
	// Cy has news of an earlier write under a far higher number, as from a clock that was ahead.
	const higher = item.MaxUnsignedVersion / 2
	cy.Stop()
	cy.Learn("ada", "victims", uint64(higher), 10)
	cy.Start()
	time.Sleep(3 * time.Second) // more than ages may be wrong by
	ada.put("victims", "two people", client.WriteOptions{})
	bo.put("victims/@ada/evacuated", "", about(ada.get("victims").Version))
	cy.MoveTo(0)
	b := bo.open("item?owner=ada&name=victims")
	b.await(fmt.Sprintf(`Number(/Version\s+(\d+)/.exec(document.body.innerText)?.[1]) > %d`, higher))
	b.see("two people", "evacuated")
	b.seeNo("last edit")
	b.seeNo("earlier version")
	b.see("Latest follow-up: evacuated")
}

func TestAFollowUpThatIsListedAloneSaysIfItIsAboutAnEarlierRecord(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	urgent := about(ada.get("victims").Version)
	urgent.Urgent = true
	bo.put("victims/@ada/evacuated", "", urgent)
	b := ada.open("items?search=evacuated")
	b.seeInOrder("Urgent: evacuated", "evacuated, follow-up to victims")
	b.seeNo("earlier version")
	ada.replace("victims", "a child, attic")
	b.seeInOrder("Urgent: evacuated", "About an earlier version", "evacuated, follow-up to victims", "About an earlier version")
	b.look("alone")
}

func TestAFollowUpWhoseNameIsTypedOutIsAboutTheRecordThatTheDeviceKnew(t *testing.T) {
	add := newCrew(t)
	ada, _, cy := add("ada", 0), add("bo", 0), add("cy", 0)
	ada.put("victims", "two people", client.WriteOptions{})
	b := cy.open("item?owner=ada&name=victims")
	b.see("two people")
	cy.MoveTo(1)
	ada.replace("victims", "a child, attic")
	time.Sleep(time.Second) // so that by age it would be about the new record
	b.write("victims/@ada/evacuated", "to the school")
	b.see("Follow-up to")
	cy.MoveTo(0)
	ada.seeNotHeaded()
}

func TestADraftWhoseNameIsTypedOutStaysAboutTheRecordOfThatTime(t *testing.T) {
	for _, how := range []string{"open", "restored"} {
		t.Run(how, func(t *testing.T) {
			ada, _ := newPair(t)
			ada.put("victims", "two people", client.WriteOptions{})
			b := ada.open("write")
			b.fill("#name", "victims/@ada/evacuated")
			b.fill("#text", "to the school")
			time.Sleep(time.Second) // for the page to look the record up
			if ada.replace("victims", "a child, attic"); how == "restored" {
				b.reload()
				b.seeValue("#text", "to the school")
			}
			b.tap("Save")
			b.see("Follow-up to")
			ada.seeNotHeaded()
		})
	}
}

func TestAFollowUpThatFellWithItsRecordHeadsNoOtherWhenSavedAgain(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "the Meyers", client.WriteOptions{})
	bo.MoveTo(1)
	queued := client.WriteOptions{Queue: true, Wait: client.NoWait}
	ada.put("victims", "the Schulzes", queued)
	ada.put("victims/@ada/evacuated", "", queued)
	must(ada.Withdraw(t.Context(), must(ada.Outbox(t.Context()))[0].ID))
	bo.MoveTo(0)
	b := ada.open("outbox")
	b.tap("Edit and save again")
	b.fill("#text", "to the school")
	b.tap("Save")
	b.see("Saved on two devices")
	if got := ada.get("victims/@ada/evacuated").Type; !strings.HasSuffix(got, "about=0") {
		t.Errorf("it is saved as %q", got)
	}
}
