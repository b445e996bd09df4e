package page_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/crewtest"
)

// Bug 3009.
func TestARetiredNoteIsNeitherDeletedNorCounted(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("notes/bridge", "bridge is open", client.WriteOptions{Wait: patience})
	ada.put("maps/block7", "a map", client.WriteOptions{Wait: patience})
	version := ada.get("notes/bridge").Version
	order := crewtest.OrderFor("ada", "notes/bridge", version)
	must(ada.Retire(t.Context(), ada.SignOrder(order)))

	b := ada.open("ready?prefix=")
	b.see("Older items may have been put away", "All that is not put away at the base")
	b.seeNo("The whole incident")
	b = ada.open("edit?name=notes/bridge")
	b.see("This item cannot be edited now", "If there is such an item, it has been put away")
	b.seeNo("This item is deleted")

	// The next order spares the note, which does what a base in reach would do for a read.
	order = order.Next(2)
	order.Spared[item.KeyOf("ada", "notes/bridge")] = item.Version(version)
	recall := sync.OnceFunc(func() { must(ada.Retire(t.Context(), ada.SignOrder(order))) })
	b = openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if strings.HasSuffix(r.URL.Path, "bridge") {
			recall()
		}
		device.ServeHTTP(w, r)
	})+"/#/edit?name=notes/bridge")
	b.await(`document.querySelector("#text")?.value === "bridge is open"`)
	b.seeNo("This item is deleted")
	b.fill("#text", "bridge is out")
	b.tap("Save")
	b.seeGone("#text")
	ada.awaitOutbox(func(writes []client.QueuedWrite) bool { return len(writes) == 0 })
	if got := ada.get("notes/bridge"); string(got.Body) != "bridge is out" {
		t.Errorf("it says %q", got.Body)
	}
}
