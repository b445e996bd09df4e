package page_test

import (
	"testing"

	"example.com/cairn/client"
)

// Bug 1338.
func TestEachDeletedVictimOfOneIDHasItsOwnRowAndMarker(t *testing.T) {
	ada, bo := newPair(t)
	picture := bo.open(atStart + "&only=picture")
	for _, north := range []int{100, -100} {
		ada.save("records/victim/7", "{}", at(0, float64(north)))
		picture.awaitAt(`[aria-label="Victim 7: reported"]`, 0, -north*4/5)
		b := bo.open("item?owner=ada&name=records/victim/7")
		b.see("Mark it as")
		b.tap("Found")
		b.see("This marks the")
		b.tap("Save")
		picture.awaitAt(`[aria-label="Victim 7: found"]`, 0, -north*4/5)
		must(ada.Delete(t.Context(), "records/victim/7", client.WriteOptions{Wait: patience}))
		picture.seeGone(`[aria-label="Victim 7: found"]`)
	}
	b := bo.open("board")
	b.await(`document.querySelectorAll('a[href^="#/deleted"]').length === 2`)
	b.look("two-deleted")
	b.await(`(document.querySelector('a[href$="after=0"]').click(), true)`)
	b.see("Deleted by its owner", "Mark it as")
	b.look("first-of-two-deleted")
	b.tap("Evacuated")
	b.see("This marks the")
	b.tap("Save")
	picture.awaitAt(`[aria-label="Victim 7: evacuated"]`, 0, -80)
	picture.awaitAt(`[aria-label="Victim 7: found?"]`, 0, 80)
}

// Bug 3062.
func TestADeletedVictimsMarkerStaysWhereItWasLastPut(t *testing.T) {
	ada, bo := newPair(t)
	picture := bo.open(atStart + "&only=picture")
	ada.save("records/victim/7", "{}", at(0, 100))
	b := bo.open("item?owner=ada&name=records/victim/7")
	b.see("Mark it as")
	b.tap("Found")
	b.see("This marks the")
	b.tap("Save")
	picture.awaitAt(`[aria-label="Victim 7: found"]`, 0, -80)
	ada.save("records/victim/7", "{}", at(0, -100))
	picture.awaitAt(`[aria-label="Victim 7: found"]`, 0, 80)
	must(ada.Delete(t.Context(), "records/victim/7", client.WriteOptions{Wait: patience}))
	for _, b := range []browser{picture, bo.open(atStart)} {
		b.awaitAt(`[aria-label="Victim 7: found?"]`, 0, 80)
		b.await(`document.querySelectorAll(".marker").length === 1`)
	}
}
