package tak

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

// Bug 1101.
func TestAnEmergencysUpdatesAreOnTheDiskAndDoNotFillTheOutbox(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].MoveTo(1)
	ada := s[0].connect()
	for i := range 30 {
		ada.send(emergency("sos", fmt.Sprint("step ", i), time.Now()))
	}
	ada.settle()
	if queued := must(s[0].api.Outbox(t.Context())); len(queued) > 3 {
		t.Errorf("%d writes wait", len(queued))
	}
	s[0].Stop() // as in a crash, the server can store no more
	s[0].restart()
	s[0].MoveTo(0)
	s[1].connect().see("sos", "step 29")
}

// pileUp sends 40 markers to a server that is busy, so that most are still in its socket while it meets a fault.
func pileUp(s *station, conn net.Conn, fault func()) {
	<-s.server.loaded
	s.server.sharing.Lock()
	defer s.server.sharing.Unlock()
	for i := range 40 {
		must(io.WriteString(conn, marker(fmt.Sprint("new", i), "victim", time.Now())))
		time.Sleep(5 * time.Millisecond)
	}
	fault()
	time.Sleep(time.Second)
}

// Bug 1102.
func TestWhatHasArrivedIsStoredThoughItsSenderHasGone(t *testing.T) {
	s := newStations(t, "ada")[0]
	conn := must(net.Dial("tcp", s.address))
	pileUp(s, conn, func() {
		conn.Close()
		for i := range 5 {
			s.server.showPosition(devicesEntry(notice(fmt.Sprint(i), "something to send to it"), 0))
			time.Sleep(20 * time.Millisecond)
		}
	})
	s.connect().see("new39", "victim")
}

func TestWhatHasArrivedIsStoredThoughTheDeviceStops(t *testing.T) {
	s := newStations(t, "ada")[0]
	s.holdTurns()
	ada := s.connect()
	ada.send(track("dog", "", time.Now(), time.Hour))
	ada.settle()
	pileUp(s, ada.conn, func() { go s.stop() })
	s.restart()
	if queued := must(s.api.Outbox(t.Context())); len(queued) != 41 {
		t.Errorf("%d of 41 are stored", len(queued))
	}
}

// Bug 2001. The feed goes on sending, faster than its events are stored.
func TestWhatAStopHasNoTimeForIsStoredAfterTheNextStart(t *testing.T) {
	s := newStations(t, "ada")[0]
	const events, storingTakes = 40, time.Second
	var isSlow atomic.Bool
	isSlow.Store(true)
	s.stopPatience = 3 * storingTakes
	s.serveThrough(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && isSlow.Load() {
			time.Sleep(storingTakes)
		}
		return false
	})
	feed := s.connect()
	feed.settle()
	pileUp(s, feed.conn, func() {
		feed.send(marker("long", strings.Repeat("x", 70_000), time.Now()), chatText(0, ""), emergency("sos", "TRAPPED", time.Now()))
		go s.stop()
	})
	go func() {
		for n, err := 0, error(nil); err == nil; n++ {
			_, err = io.WriteString(feed.conn, marker(fmt.Sprint("later", n), "victim", time.Now()))
			time.Sleep(storingTakes / 2)
		}
	}()
	s.stop()
	if queued := must(s.api.Outbox(t.Context())); len(queued) >= events {
		t.Error("the stop has waited for them all, and would have been killed")
	}
	s.serve(nil) // and is stopped before it has caught up
	s.stop()
	isSlow.Store(false)
	s.serve(nil)
	late := s.connect()
	for i := range events {
		late.see(fmt.Sprint("new", i), "victim")
	}
	late.see("sos", "TRAPPED")
	late.hasChat(0, 1)
	eventually(t, "no file is left", func() bool { return len(s.server.unstoredFiles(t.Context())) == 0 })
}

// Bug 1104.
func TestAPlacedMarkerIsNoTrack(t *testing.T) {
	s := newStations(t, "ada")[0]
	ada := s.connect()
	details := []string{"<archive/>", `<archive/><contact endpoint="*:-1:stcp"/>`, `<creator uid="medic"/>`, `<link uid="medic" relation="p-p" production_time="2027-01-08T12:00:00Z"/>`}
	for i, detail := range details {
		ada.send(track(fmt.Sprint("victim", i), detail, time.Now(), time.Millisecond))
	}
	ada.send(track("hut", "", time.Now(), cot.StandsFor))
	ada.settle()
	s.Stop()
	s.restart()
	late := s.connect()
	late.see("hut", "a-f-A")
	for i := range details {
		late.see(fmt.Sprint("victim", i), "a-f-A")
	}
}

// Bug 1111.
func TestAnEventForAllStreamingIsForEverybody(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connect().send(eventText("gas", "a-h-G", time.Now(), `<marti><dest callsign="All Streaming"/></marti>`))
	if got := s[1].connect().see("gas", "a-h-G"); got.FindElement("detail/marti") != nil {
		t.Errorf("it comes with its addressees: %s", got.Bytes())
	}
}

func TestAnEventThatGrowsPastTheLimitStillCrosses(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada := s[0].connect()
	ada.send(marker("plan", "first", time.Now().Add(time.Hour)))
	short := must(cot.Parse([]byte(marker("plan", "second", time.Now().Truncate(time.Second))))) // its new date is longer
	short.Detail("remarks").SetText("second" + strings.Repeat("x", cot.MaxBytes-len(short.Bytes())))
	ada.conn.SetReadDeadline(time.Now()) // what comes back is too long for it
	ada.send(string(short.Bytes()))
	eventually(t, "bo has it", func() bool {
		e := s[1].server.shared.stands("plan")
		return e != nil && len(e.Bytes()) > cot.MaxBytes
	})
}

func TestAnEventThatTheOutboxLosesIsTakenBack(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].MoveTo(1)
	ada, beside := s[0].connect(), s[0].connect()
	ada.send(marker("way", "safe", time.Now()))
	beside.see("way", "safe")
	must(0, s[0].api.Discard(t.Context(), must(s[0].api.Outbox(t.Context()))[0].ID))
	beside.see("way", "t-x-d-d")

	first := must(s[0].api.Put(t.Context(), "tak/gate", []byte(marker("gate", "open", time.Now())), client.WriteOptions{Queue: true, Wait: client.NoWait}))
	must(s[0].api.Put(t.Context(), "tak/gate", []byte(marker("gate", "shut", time.Now())), client.WriteOptions{Queue: true, Wait: client.NoWait, After: first.Queued.IdempotencyKey}))
	beside.see("gate", "shut")
	must(0, s[0].api.Discard(t.Context(), first.Queued.ID))
	s[0].MoveTo(0)
	beside.hear("tak/gate", "was not shared")
	beside.see("gate", "t-x-d-d")
}
