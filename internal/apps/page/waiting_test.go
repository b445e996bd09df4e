package page_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

func nothingWaits(writes []client.QueuedWrite) bool {
	return !slices.ContainsFunc(writes, func(w client.QueuedWrite) bool { return w.State == schema.StateWaiting })
}

// changesOfAWaitingNote are made on its screen, and end with the request.
var changesOfAWaitingNote = map[string]func(browser){
	"an edit": func(b browser) {
		b.tap("Edit")
		b.fill("#text", "the cellar is empty")
		b.tap("Save")
	},
	"a deletion": func(b browser) { b.tap("Delete") },
}

func TestAChangeFallsWithTheWaitingWriteThatItWasMadeOver(t *testing.T) {
	needLong(t)
	for name, change := range changesOfAWaitingNote {
		t.Run(name, func(t *testing.T) {
			ada, bo := newPair(t)
			ada.put("victims", "two trapped", client.WriteOptions{})
			ada.MoveTo(1)
			ada.wipe()
			b := ada.open("items")
			b.write("victims", "not searched")
			b.see("On this device only", "not searched")
			change(b)
			ada.awaitOutbox(func(writes []client.QueuedWrite) bool {
				return slices.ContainsFunc(writes, func(w client.QueuedWrite) bool { return w.Bytes != len("not searched") })
			})
			ada.MoveTo(0)
			ada.awaitOutbox(nothingWaits)
			if got, err := bo.Get(t.Context(), "ada", "victims", client.ReadOptions{}); err != nil || string(got.Body) != "two trapped" {
				t.Errorf("the old record is %q, %v", got.Body, err)
			}
		})
	}
}

func TestAChangeOfAWaitingWriteGivesWayToALaterEdit(t *testing.T) {
	needLong(t)
	for name, change := range changesOfAWaitingNote {
		t.Run(name, func(t *testing.T) {
			ada, bo := newPair(t)
			bo.MoveTo(1)
			must(ada.Put(t.Context(), "victims", []byte("not searched"), client.WriteOptions{Queue: true, Wait: client.NoWait}))
			var meanwhile sync.Once
			b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
				if r.Method == http.MethodPut || r.Method == http.MethodDelete {
					meanwhile.Do(func() {
						bo.MoveTo(0)
						ada.awaitOutbox(nothingWaits)
						ada.put("victims", "two trapped", client.WriteOptions{Wait: patience})
					})
				}
				device.ServeHTTP(w, r)
			})+"/#/item?owner=ada&name=victims")
			b.see("On this device only", "not searched")
			change(b)
			b.see("two trapped", "changed in the meantime")
			if got, err := ada.Get(t.Context(), "ada", "victims", client.ReadOptions{}); err != nil || string(got.Body) != "two trapped" {
				t.Errorf("the later edit is %q, %v", got.Body, err)
			}
		})
	}
}
