package page_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
)

// holdingFirstAnswer returns an address at which the first write is saved, and answered only once release is closed.
func (m member) holdingFirstAnswer() (address string, saved, release chan struct{}) {
	saved, release = make(chan struct{}), make(chan struct{})
	var writes atomic.Int32
	return m.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.Method != http.MethodPut || writes.Add(1) > 1 {
			device.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		device.ServeHTTP(answer, r)
		close(saved)
		select {
		case <-release:
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			w.Write(answer.Body.Bytes())
		case <-r.Context().Done():
		}
	}), saved, release
}

func TestAReloadDuringSaveSettlesThatWrite(t *testing.T) {
	needLong(t)
	for name, c := range map[string]struct {
		view, name string
		photo      bool
	}{
		"a follow-up": {"follow-up?owner=ada&name=victims", "evacuated", false},
		"a photo":     {"write", "wall", true},
	} {
		t.Run(name, func(t *testing.T) {
			ada, _ := newPair(t)
			ada.put("victims", "two people", client.WriteOptions{})
			address, saved, _ := ada.holdingFirstAnswer()
			b := openBrowser(t, address+"/#/"+c.view)
			b.fill("#name", c.name)
			if b.fill("#text", "to the school"); c.photo {
				b.choosePhoto()
			}
			b.tap("Save")
			<-saved
			b.reload()
			b.see("Saved on two devices", "to the school")
			b.tap("Items")
			b.see("Held here")
			b.seeNo("still to save")
			if items := must(ada.Status(t.Context())).Storage.Items; items != 2 {
				t.Errorf("there are %d items", items)
			}
		})
	}
}

func TestASaveThatEndsLateLeavesTheNextDraft(t *testing.T) {
	ada, _ := newPair(t)
	address, saved, release := ada.holdingFirstAnswer()
	b := openBrowser(t, address)
	b.write("gas", "a smell")
	<-saved
	b.tap("Items")
	b.see("Held here")
	b.tap("Write")
	b.fill("#name", "wires")
	b.fill("#text", "live")
	close(release)
	b.await(`!Object.values(localStorage).some((stored) => stored.includes("a smell")) && Object.keys(localStorage).some((key) => key.startsWith("floor/"))`)
	b.reload()
	b.await(`document.querySelector("#name")`)
	if !b.holds(`document.querySelector("#name").value === "wires" && document.querySelector("#text").value === "live"`) {
		t.Error("the second draft is gone")
	}
}
