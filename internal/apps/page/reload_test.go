package page_test

import "testing"

// Bug 3068. A page that is being reloaded can no longer go on to the item.
func TestAReloadAsASaveEndsShowsWhatWasSaved(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("items")
	b.tap("Write")
	b.fill("#name", "victims")
	b.fill("#text", "two people")
	b.await(`(navigation.onnavigate = (event) => event.destination.url.includes("#/item?") && ((window.hasEnded = true), event.preventDefault()), true)`)
	b.tap("Save")
	b.await("window.hasEnded === true")
	b.reload()
	b.see("two people", "Owner")
	b.tap("Write")
	b.seeValue("#name", "")
	b.reload()
	b.see("Write an item")
}

// Bug 3068.
func TestTheBoardSaysThatARecordGivesNoNumberOfPeople(t *testing.T) {
	ada, _ := newPair(t)
	ada.save("records/victim/7", "{}", at(0, 100))
	ada.open("board").see("There may be more people", "number of people not given")
}
