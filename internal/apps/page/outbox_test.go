package page_test

import (
	"testing"

	"example.com/cairn/client"
)

// savePhotoAsTheLinkIsCut leaves a photo in ada's outbox, part of which a neighbour has heard.
func savePhotoAsTheLinkIsCut(ada member) browser {
	b := ada.open("write")
	b.fill("#name", "photo")
	b.choosePhoto()
	ada.MoveWhileSending(1)
	b.tap("Save")
	b.see("Discard", "Alone")
	return b
}

func TestADiscardedWriteThatMayHaveLeftIsSaidToAndCanBeCorrected(t *testing.T) {
	for _, when := range []string{"alone", "once it is listed"} {
		t.Run(when, func(t *testing.T) {
			ada, bo := newPair(t)
			b := savePhotoAsTheLinkIsCut(ada)
			ada.Stop()
			ada.Start()
			b.reload()
			b.see("Others may have it already")
			b.seeNo("Nobody else")
			b.look("may-have-left")
			b.tap("Discard")
			b.see("Discarded, but others may have it")
			b.seeNo("Nobody else")
			b.look("discarded-too-late")

			if when != "alone" {
				ada.MoveTo(0)
				b.see("Version", "1 device in reach")
			}
			b.write("photo", "wrong house")
			b.await(`document.querySelector("#item")`)
			ada.MoveTo(0)
			b.see("Saved on two devices", "wrong house")
			bo.open("item?owner=ada&name=photo").see("wrong house")
		})
	}
}

func TestDeletingAWriteThatMayHaveLeftNeverSaysThatNobodySawIt(t *testing.T) {
	ada, bo := newPair(t)
	b := savePhotoAsTheLinkIsCut(ada)
	b.tap("Delete")
	b.see("What you wrote may have left this device")
	b.reload()
	b.see("What you wrote may have left this device")
	b.seeNo("Nobody else")
	ada.MoveTo(0)
	bo.open("item?owner=ada&name=photo").see("Deleted by its owner")
}

func TestDiscardGoesByWhatTheDeviceSaysNotByTheScreen(t *testing.T) {
	add := newCrew(t)
	ada := add("ada", 0)
	b := ada.open("write")
	b.fill("#name", "photo")
	b.choosePhoto()
	b.tap("Save")
	b.see("Nobody else has this yet")
	b.stopRefreshing()
	ada.MoveWhileSending(1)
	add("bo", 0)
	ada.awaitOutbox(func(writes []client.QueuedWrite) bool { return writes[0].MayBeSaved })
	b.tap("Discard")
	b.see("Discarded")
	b.seeNo("Nobody else saw it")
}

func TestDiscardSaysWhichChangeItDropped(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	ada.put("route", "by the canal", client.WriteOptions{})
	bo.MoveTo(1)
	b := ada.open("item?owner=ada&name=route")
	b.see("Alone")
	b.tap("Delete")
	b.tap("Discard")
	b.see("The deletion of route", "by the canal")
	b.seeNo("What you wrote")

	for _, edit := range []string{"three people", "four people"} {
		must(ada.Put(t.Context(), "victims", []byte(edit), client.WriteOptions{Queue: true}))
	}
	b.tap("Outbox")
	b.await(`document.querySelector("h1").innerText === "Outbox"`)
	b.seeInOrder("three people", "four people")
	b.tap("Discard")
	b.seeInOrder("Discarded", "What you wrote under victims", "Nobody else saw it", "three people")
	b.look("which-change")
}

func TestDiscardWarnsOfWhatFallsWithTheWrite(t *testing.T) {
	b := newCrew(t)("ada", 0).open("items")
	b.write("victims", "two people")
	b.followUp("searched", "the attic too")
	b.tap("victims")
	b.tap("Edit")
	b.fill("#text", "three people")
	b.tap("Save")
	b.tap("Outbox 3")
	b.seeInOrder("two people", "the attic too", "three people")
	b.await(`window.confirm = (question) => (window.asked = question, true)`)
	b.tap("Discard")
	if b.see("Discarded"); !b.holds(`asked.includes("1 later change and 1 follow-up to it will then not be saved")`) {
		t.Error("the question did not name them")
	}
	b.await(`document.querySelectorAll(".not-saved .button").length === 2`)
}

func TestALateAnswerToADiscardedWriteDoesNotCallItUnconfirmed(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("route", "by the canal", client.WriteOptions{})
	bo.MoveTo(1)
	b := ada.open("item?owner=ada&name=route")
	b.see("Alone")
	b.await(`(real => window.fetch = async (url, init) => {
		const answer = await real(url, init);
		if (init?.method !== "DELETE" || !String(url).includes("/items/")) return answer;
		await new Promise((resolve) => window.lose = resolve);
		setTimeout(() => window.lost = true, 100);
		throw new TypeError("the answer is lost");
	})(fetch)`)
	b.tap("Delete")
	b.await("window.lose")
	b.tap("Discard")
	b.see("The deletion of route")
	b.await("(lose(), window.lost)")
	b.seeNo("Unconfirmed")
}
