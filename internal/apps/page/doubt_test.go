package page_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// refusal is an answer that a test gives in the device's place.
type refusal struct {
	status int
	reason string
}

// refusingAfterSaving returns an address at which every write reaches the device, but the first few get these answers.
func (m member) refusingAfterSaving(answers ...refusal) (address string, tries chan http.Header) {
	tries = make(chan http.Header, 100)
	return m.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.Method == http.MethodPut {
			tries <- r.Header
		}
		if r.Method != http.MethodPut || len(tries) > len(answers) {
			device.ServeHTTP(w, r)
			return
		}
		real, answer := httptest.NewRecorder(), answers[len(tries)-1]
		device.ServeHTTP(real, r)
		w.Header().Set(schema.HeaderIncident, real.Header().Get(schema.HeaderIncident))
		w.WriteHeader(answer.status)
		json.NewEncoder(w).Encode(schema.Error{Error: "refused", Reason: answer.reason, Detail: "Refused."})
	}), tries
}

// tapSaveUntilSaved is an impatient person, who taps whenever the form lets them.
func (b browser) tapSaveUntilSaved() {
	b.t.Helper()
	b.await(`(window.denied ||= ` + showing("Not saved") + `) || (document.querySelector("form .primary")?.click(), ` + showing("Saved on two devices") + `)`)
	if b.holds("window.denied") {
		b.t.Error("a write that others can read was called not saved")
	}
}

func TestADraftKeepsItsKeyUntilItsOutcomeIsKnown(t *testing.T) {
	needLong(t)
	for name, c := range map[string]struct {
		view    string
		answers []refusal
	}{
		"a follow-up after a pause":     {"follow-up?owner=ada&name=victims", []refusal{{429, ""}, {504, "in-progress"}}},
		"a new item after a pause":      {"write", []refusal{{504, "in-progress"}, {429, ""}}},
		"a repeat that meets a fault":   {"write", []refusal{{500, ""}, {507, ""}, {503, "catching-up"}}},
		"a repeat that is not known":    {"follow-up?owner=ada&name=victims", []refusal{{500, ""}, {504, "order-unknown"}}},
		"a repeat that fails on itself": {"write", []refusal{{500, ""}, {412, ""}}},
	} {
		t.Run(name, func(t *testing.T) {
			ada, _ := newPair(t)
			ada.put("victims", "two people", client.WriteOptions{})
			address, _ := ada.refusingAfterSaving(c.answers...)
			b := openBrowser(t, address+"/#/"+c.view)
			b.fill("#name", "evacuated")
			b.fill("#text", "to the school")
			b.tapSaveUntilSaved()
			if items := must(ada.Status(t.Context())).Storage.Items; items != 2 {
				t.Errorf("there are %d items", items)
			}
		})
	}
}

func TestEveryTryNamesTheTipFromBeforeTheFirst(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	tip := fmt.Sprint(must(ada.Delete(t.Context(), "victims", client.WriteOptions{})).Version)
	address, tries := ada.refusingAfterSaving(refusal{500, ""})
	b := openBrowser(t, address)
	b.write("victims", "a child")
	b.see("Saved on two devices")
	for _, first := range []bool{true, false} {
		if try := <-tries; try.Get("Cairn-Sent-Over") != tip || (try.Get("Cairn-Repeat-After-Ms") == "0") != first {
			t.Errorf("over version %s, a try had %v", tip, try)
		}
	}
}

func TestSaveOnAPausedDeviceShowsAtOnceThatItWaits(t *testing.T) {
	ada, _ := newPair(t)
	var paused atomic.Bool
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if paused.Load() {
			<-resumed
		}
		device.ServeHTTP(w, r)
	})+"/#/write")
	b.fill("#name", "gas")
	paused.Store(true)
	if b.tap("Save"); !b.holds(showing("Saving…")) {
		t.Error("the screen says nothing")
	}
	b.look("paused")
	resume()
	b.see("Saved on two devices")
}
