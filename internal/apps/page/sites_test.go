package page_test

import (
	"testing"

	"example.com/cairn/client"
)

func TestEveryViewSaysWhileItLacksOtherSitesNews(t *testing.T) { // bug 3048
	const warning = "No news of other sites"
	add := newCrew(t)
	base, ada, nora := add("base@all", 0), add("ada@south", 1), add("nora@north", 2)
	add("sam@south", 1)
	add("nils@north", 2)
	cut := base.Link(ada.Device, nora.Device)
	defer cut()
	ada.save("records/victim/7", `{"people": 6}`, at(0, 50))
	ada.save("records/victim/7/@ada@south/evacuated", "", client.WriteOptions{})
	ada.save("notes/bridge", "it holds", at(0, -50))

	b := nora.open("board")
	b.see("Evacuated")
	b.tap("Items")
	b.see("bridge")
	b.await("!" + showing(warning))

	cut()
	b.see(warning)
	for _, view := range []string{"map", "board", "item?owner=ada@south&name=records/victim/7", "ready?prefix=records/"} {
		fresh := nora.open(view)
		fresh.see(warning)
		fresh.look("no-link-" + view[:3])
		fresh.closeTab()
	}
}
