package tak

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// holdingNothing passes on listings and watches as those of a device that has no room for any body.
type holdingNothing struct{ http.ResponseWriter }

func (w holdingNothing) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w holdingNothing) Write(p []byte) (int, error) {
	return w.ResponseWriter.Write(bytes.ReplaceAll(p, []byte(`"held_version"`), []byte(`"lost_version"`)))
}

// Bug 3060.
func TestAClientGetsChatAndMarkersThatNoKeepBrings(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	cy := s[2]
	device := httputil.NewSingleHostReverseProxy(must(url.Parse(cy.URL)))
	cy.serveThrough(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Del("Cairn-Incident")
		r.Header.Del("Accept-Encoding")
		device.ServeHTTP(holdingNothing{w}, r)
		return true
	})
	listener := cy.connect()
	listener.settle()
	s[0].connect().say(s[:2], chatText(0, ""), marker("gas", "leak", time.Now()))
	for _, p := range []*phone{listener, cy.connect()} {
		p.see("gas", "leak")
		p.hasChat(0, 1)
	}
}

// Bug 3060.
func TestAClientIsToldOfAMarkerThatIsOutOfReach(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connect().say(s[:2], marker("gas", "leak", time.Now()))
	s[2].learnOf(s[0].items()...)
	away := s[2].connect()
	away.isToldOnce(`Markers from the device "ada" are missing`)
	s[2].MoveTo(0)
	away.see("gas", "leak")
}

func TestWhatIsOutOfReachIsSeldomTriedAndHoldsUpNothingNew(t *testing.T) {
	var wants []want
	for n := range 3 * firstTriesAtOnce {
		wants = append(wants, want{itemID{"ada", fmt.Sprint(n)}, 1, cot.Marker, time.Unix(int64(n), 0)})
	}
	wants[0].kind = cot.Emergency
	tries := map[itemID]tried{}
	if due := nextTries(wants, tries); due[0] != wants[0] || due[1] != wants[len(wants)-1] {
		t.Errorf("it begins with %v", due[:2])
	}
	nextTries(wants, tries)
	nextTries(wants, tries)
	for id, last := range tries {
		last.again = time.Time{}
		tries[id] = last
	}
	wants[5].version++
	if due := nextTries(wants, tries); len(due) != 1+retriesAtOnce || due[0] != wants[5] || !slices.Contains(due, wants[0]) {
		t.Errorf("it goes on with %v", due)
	}
}

// Bug 3065.
func TestEmergenciesAndChatPassBeforeAllItemsHaveBeenGoneThrough(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAs("Crew").say(s, emergency("sos", "TRAPPED", time.Now()))
	s[0].serveThrough(func(w http.ResponseWriter, r *http.Request) bool {
		listsAll := r.URL.Path == "/v1/items" && r.URL.Query().Get("prefix") == cot.Prefix && r.URL.Query().Get("urgent") != "true"
		if listsAll {
			time.Sleep(50 * time.Millisecond)
			io.WriteString(w, `{"items": [], "next": "and so on for ever"}`)
		}
		return listsAll
	})
	crew := s[0].connect()
	crew.send(report("phone-Crew", "Crew"), chatText(0, ""), emergency("sos", "HURT", time.Now()))
	s[1].connect().see("sos", "HURT")
	s[1].draws("sos", "HURT")

	s[1].connect().send(emergency("fire", "SMOKE", time.Now()), chatText(1, ""))
	crew.see("fire", "SMOKE")
	crew.hasChat(1, 2)
}
