package tak

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/apps/cot"
)

const sirenUID = "GeoChat.siren"

func siren(text string, at time.Time) string {
	return eventText(sirenUID, "b-t-f", at, "<remarks>"+text+"</remarks>")
}

// store has the device store events, whoever is in reach.
func (s *station) store(texts ...string) {
	p := s.connect()
	p.send(texts...)
	p.settle()
	s.hangUp(p)
}

// texts returns what a client has been sent under a uid. A deletion is "".
func (p *phone) texts(uid string) (texts []string) {
	for _, e := range p.about(uid) {
		texts = append(texts, remarksOf(e))
	}
	return texts
}

func (p *phone) hasChatInOrder(end int) {
	p.t.Helper()
	p.hasChat(0, end)
	for at, e := range p.about("GeoChat.crew.") {
		if e.Get("uid") != fmt.Sprintf("GeoChat.crew.%03d", at) {
			p.t.Fatalf("message %d is %s", at, e.Get("uid"))
		}
	}
}

// withholdLog keeps one log's body from the server until the result is called.
func (s *station) withholdLog(name string) (release func()) {
	var isReleased atomic.Bool
	s.serveThrough(func(w http.ResponseWriter, r *http.Request) bool {
		isWithheld := strings.HasSuffix(r.URL.Path, name) && !isReleased.Load()
		if isWithheld {
			http.Error(w, "it has not come yet", http.StatusInternalServerError)
		}
		return isWithheld
	})
	return func() { isReleased.Store(true) }
}

// Bug 3300.
func TestChatWaitsForTheEndOfTheLogBeforeUntilItsClientHasBeenTold(t *testing.T) {
	for name, next := range map[string]func(*station) string{
		"full":      func(*station) string { return strings.Repeat("<pad/>", maxLogBytes/6) },
		"restarted": func(s *station) string { s.restart(); s.connect().hasChat(0, 2); return "" },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStations(t, "ada", "bo", "cy")
			s[0].connect().say(s, chatTexts(0, 2, "")...)
			first := s[0].chatLogs()[0].Name
			detail := next(s[0])
			s[0].connect().say(s, chatText(2, detail))
			s[1].gapPatience, s[2].hasty = time.Hour, true
			release := s[1].withholdLog(first)
			s[2].withholdLog(first)

			patient, told := s[1].connect(), s[2].connect()
			told.hear(`Chat from the device "ada" is missing`)
			told.hasChat(2, 3)
			release()
			patient.hasChatInOrder(3)
		})
	}
}

// Bug 3300.
func TestOneClientsChatKeepsItsOrderThoughItsClockIsPutBack(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connect().say(s, eventText("GeoChat.crew.000", "b-t-f", time.Now().Add(time.Hour), ""), chatText(1, ""))
	s[1].connect().hasChatInOrder(2)
}

// Bug 3061.
func TestAClientEndsWithTheLastTextOfAUidInWhateverOrderTheLogsCome(t *testing.T) {
	for name, bosClock := range map[string]time.Duration{"right clocks": 0, "a slow clock": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			s := newStations(t, "ada", "bo", "cy")
			listener := s[2].connect()
			s[0].connect().say(s, siren("evacuate", time.Now()))
			listener.see(sirenUID, "evacuate")
			s[0].MoveTo(1)
			s[0].store(siren("all clear", time.Now()))
			time.Sleep(longApart)
			s[1].connect().say(s[1:], siren("evacuate", time.Now().Add(bosClock)))
			eventually(t, "it has the second alarm", func() bool { return len(listener.about(sirenUID)) == 2 })
			merge(0, s...)
			listener.hear("has come late", "all clear")
			if got := listener.texts(sirenUID); !slices.Equal(got, []string{"evacuate", "evacuate"}) {
				t.Errorf("it has %q", got)
			}
		})
	}
}

// Bug 2190.
func TestADeletionEndsNoMessageThatWasSentBeyondASplit(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[0].connect().say(s, siren("drill", time.Now()))
	atAda, atBo := s[0].connect(), s[1].connect()
	atAda.see(sirenUID, "drill")
	atBo.see(sirenUID, "drill")
	s[0].MoveTo(1)
	s[0].store(siren("evacuate", time.Now()))
	atAda.see(sirenUID, "evacuate")
	s[1].connect().say(s[1:], deletion(sirenUID, time.Now()))
	atBo.see(sirenUID, "t-x-d-d")
	merge(0, s...)
	late := s[2].connect()
	for _, p := range []*phone{atAda, atBo, late} {
		p.see(sirenUID, "evacuate")
	}
	time.Sleep(2 * firstWord)
	for _, p := range []*phone{atAda, atBo, late} {
		if got := p.texts(sirenUID); got[len(got)-1] != "evacuate" || p == late && slices.Contains(got, "drill") {
			t.Errorf("a client has %q", got)
		}
	}
}

// Bug 3067.
func TestAReceiptIsStoredOnceWhereverAndWheneverItIsRepeated(t *testing.T) {
	s := newStations(t, "ada", "bo")
	receipt := func(kind, lat string) string {
		return strings.Replace(eventText("m1", kind, time.Now(), `<__chatreceipt messageId="m1"/>`), "53.55", lat, 1)
	}
	stored := func() (bytes int) {
		for _, log := range s[0].chatLogs() {
			bytes += log.Bytes
		}
		return bytes
	}
	s[0].connect().say(s, receipt("b-t-f-d", "53.1"), chatText(0, ""))
	s[1].connect().hasChat(0, 1)
	before := stored()
	for i, station := range s {
		station.connect().say(s, receipt("b-t-f-d", fmt.Sprint("53.", 2+i)))
	}
	if after := stored(); after != before {
		t.Errorf("the logs have grown from %d bytes to %d", before, after)
	}
	s[1].connect().say(s, receipt("b-t-f-r", "53.4"))
	s[0].connect().see("m1", "b-t-f-r")
}

// Bug 3289.
func TestNoTextIsLostUnderAUidThatHasBeenDeleted(t *testing.T) {
	s := newStations(t, "ada", "bo")
	script := s[0].connectAs("Siren")
	script.say(s, siren("drill", time.Now()))
	script.say(s, deletion(sirenUID, time.Now()))
	texts := []string{"block A", "block B", "block C"}
	for _, text := range texts {
		script.say(s, siren(text, time.Now()))
	}
	late := s[1].connect()
	all := func() string { return strings.Join(late.texts("GeoChat."), "/") }
	for _, text := range texts {
		eventually(t, "a later client has "+text, func() bool { return strings.Contains(all(), text) })
	}
	if late.see(sirenUID, "block C"); strings.Contains(all(), "drill") {
		t.Errorf("it has %s", all())
	}
}

// Bug 3290.
func TestWhatAStopHasLeftGoesAheadOfNewChatAndIsStillItsClients(t *testing.T) {
	s := newStations(t, "ada", "bo")
	post := s[0].connectAs("Post")
	post.say(s, emergency("sos", "TRAPPED", time.Now()))
	s[0].stop()
	var left []event
	for n := range 30 {
		left = append(left, must(cot.Parse([]byte(marker(fmt.Sprint("house", n), "", time.Now())))))
	}
	left = append(left, must(cot.Parse([]byte(siren("all clear", time.Now())))), must(cot.Parse([]byte(cancellation("sos", time.Now())))))
	must(0, s[0].server.keepUnstored((&session{names: []string{"phone-Post", "Post"}}).withWriter(left)))
	s[0].serve(nil)
	s[0].connect().send(siren("evacuate", time.Now()))
	eventually(t, "no file is left", func() bool { return len(s[0].server.unstoredFiles(t.Context())) == 0 })
	merge(0, s...)
	s[1].draws("sos")
	late := s[1].connect()
	eventually(t, "a later client has both texts", func() bool { return len(late.about(sirenUID)) == 2 })
	if got := late.texts(sirenUID); got[1] != "evacuate" {
		t.Errorf("it has %q", got)
	}
}
