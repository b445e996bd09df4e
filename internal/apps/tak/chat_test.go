package tak

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
)

func chatText(number int, detail string) string {
	return eventText(fmt.Sprintf("GeoChat.crew.%03d", number), "b-t-f", time.Now().Add(time.Duration(number)*time.Millisecond), "<remarks>hello</remarks>"+detail)
}

func chatTexts(first, end int, detail string) (texts []string) {
	for number := first; number < end; number++ {
		texts = append(texts, chatText(number, detail))
	}
	return texts
}

func (s *station) chatLogs() (logs []client.Item) {
	for page, err := range s.api.List(s.t.Context(), client.Query{Filter: client.Filter{Prefix: chatPrefix}}) {
		logs = append(logs, must(page, err).Items...)
	}
	return logs
}

// hasChat waits for the messages below a number, and checks that a later one finds each of them there once, and no other.
func (p *phone) hasChat(first, end int) {
	p.t.Helper()
	eventually(p.t, "a client has all the chat", func() bool { return len(p.about("GeoChat.crew.")) >= end-first })
	time.Sleep(2 * firstWord)
	times := map[string]int{}
	for _, e := range p.about("GeoChat.crew.") {
		if isChat(e) {
			times[e.Get("uid")]++
		}
	}
	for number := first; number < end; number++ {
		if uid := fmt.Sprintf("GeoChat.crew.%03d", number); times[uid] != 1 {
			p.t.Errorf("it has %s %d times", uid, times[uid])
		}
	}
	if len(times) != end-first {
		p.t.Errorf("it has %d messages, and not %d", len(times), end-first)
	}
}

// storeSingly stores messages as items of their own, as 68afbae6 does beside a device that it takes for an earlier one.
func (s *station) storeSingly(texts ...string) {
	for _, text := range texts {
		must(0, s.server.share(s.t.Context(), nil, must(cot.Parse([]byte(text)))))
	}
}

// Bug 3226.
func TestChatGoesToALogBesideADeviceThatHasNotToldItsVitals(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].serveThrough(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/fleet" {
			io.WriteString(w, `{"devices": [{"name": "new", "state": "unknown", "heard_ms": 500, "vitals": null}]}`)
		}
		return r.URL.Path == "/v1/fleet"
	})
	s[0].connect().say(s, siren("block A", time.Now()), siren("block B", time.Now()))
	late := s[1].connect()
	if late.see(sirenUID, "block B"); len(late.about(sirenUID)) != 2 {
		t.Errorf("a later client gets %q", late.texts(sirenUID))
	}
}

func TestChatDoesNotTakeAnItemForEachMessage(t *testing.T) { // bug 1387
	const messages = 150
	s := newStations(t, "ada", "bo")
	sender, early := s[0].connect(), s[1].connect()
	sender.say(s, chatTexts(0, messages, strings.Repeat("<pad/>", 50))...)
	s[1].connect().hasChat(0, messages)
	early.hasChat(0, messages)
	sender.hasChat(0, 0)
	if logs, others := s[1].chatLogs(), s[1].items(); len(logs) < 2 || len(logs) > 3 || len(others) > 0 { // an hour may have ended
		t.Errorf("they take %d logs, and %d other items", len(logs), len(others))
	}
	for at, e := range early.about("GeoChat.crew.") {
		if e.Get("uid") != fmt.Sprintf("GeoChat.crew.%03d", at) {
			t.Fatalf("message %d is %s", at, e.Get("uid"))
		}
	}
}

func TestChatOutlastsBeingAloneARestartAndALostDisk(t *testing.T) {
	s := newStations(t, "ada", "bo")
	listener := s[1].connect()
	s[0].connect().say(s, chatTexts(0, 3, "")...)
	s[0].MoveTo(1)
	alone := s[0].connect()
	alone.send(chatTexts(3, 40, "")...)
	alone.settle()
	if queued := must(s[0].api.Outbox(t.Context())); len(queued) > 6 {
		t.Errorf("%d writes wait", len(queued))
	}
	s[0].restart()
	s[0].connect().hasChat(0, 40)
	s[0].connect().say(s, chatText(40, ""))

	s[0].stop()
	s[0].Stop()
	must(0, os.RemoveAll(s[0].DataDir))
	s[0].Start()
	s[0].serve(nil)
	s[0].connect().say(s, chatText(41, ""))
	for _, p := range []*phone{listener, s[0].connect(), s[1].connect()} {
		p.hasChat(0, 42)
	}
}

func TestChatIsShownOnceHoweverItWasStored(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	listener, texts := s[0].connect(), chatTexts(0, 4, "")
	s[0].connect().say(s, texts[0], texts[0], texts[1])
	s[1].connect().say(s, texts[1])
	s[2].storeSingly(texts[1], texts[2])
	merge(0, s...)
	s[1].connect().say(s, texts[2], texts[3])
	if singles := s[0].items(); len(singles) != 2 {
		t.Errorf("two single messages take %d items", len(singles))
	}
	listener.hasChat(0, 4)
	s[1].connect().hasChat(0, 4)
}

func TestChatForOneClientWaitsForItAndWhatIsDeletedStaysAway(t *testing.T) {
	s := newStations(t, "ada", "bo")
	sender := s[0].connect()
	sender.say(s, chatText(0, ""), chatText(1, ""), chatText(2, `<marti><dest callsign="Medic"/></marti>`))
	sender.say(s, deletion("GeoChat.crew.000", time.Now().Add(time.Second)))
	medic := s[1].connect()
	medic.see("GeoChat.crew.001", "hello")
	medic.hasChat(1, 2)
	medic.send(report("phone-7", "Medic"))
	medic.see("GeoChat.crew.002", "hello")
	medic.hasChat(1, 3)

	for _, log := range s[0].chatLogs() {
		must(s[0].api.Delete(t.Context(), log.Name, client.WriteOptions{}))
	}
	sender.say(s, chatText(3, ""))
	late := s[1].connect()
	late.see("GeoChat.crew.003", "hello")
	late.hasChat(3, 4)
}

// Bug 2190. A script may send all its messages under one uid.
func TestChatUnderAUidThatIsUsedAgainEndsWithItsLastText(t *testing.T) {
	s := newStations(t, "ada", "bo")
	const uid = "GeoChat.siren"
	script, listener := s[0].connect(), s[1].connect()
	listener.settle()
	say := func(text string) {
		t.Helper()
		script.say(s, eventText(uid, "b-t-f", time.Now(), "<remarks>"+text+"</remarks>"))
		listener.see(uid, text)
		late := s[1].connect()
		late.see(uid, text)
		if time.Sleep(2 * firstWord); remarksOf(late.see(uid, "")) != text {
			t.Errorf("a late client does not end with %q", text)
		}
	}
	for _, text := range []string{"all clear", "evacuate", "all clear", "evacuate"} {
		say(text)
	}
	if echoed := script.about(uid); len(echoed) > 0 {
		t.Errorf("its sender gets %d back", len(echoed))
	}
	script.say(s, deletion(uid, time.Now()))
	listener.see(uid, "t-x-d-d")
	say("evacuate")
	if got := s[1].connect(); got.see(uid, "evacuate").Element != nil && len(got.about(uid)) != 1 {
		t.Errorf("a late client gets %d messages, of which all but one are deleted", len(got.about(uid)))
	}
}

// Bug 2191. The old disk's outbox has an earlier body of the log, which is refused and stays there.
func TestAnOldDisksOutboxHidesNoLaterChat(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connect().say(s, chatText(0, ""))
	s[0].MoveTo(1)
	alone, image := s[0].connect(), t.TempDir()
	alone.send(chatTexts(1, 4, "")...)
	alone.settle()
	must(0, os.CopyFS(image, os.DirFS(s[0].DataDir)))
	alone.send(chatTexts(4, 8, "")...)
	alone.settle()
	merge(0, s...)

	s[0].stop()
	s[0].Stop()
	must(0, os.RemoveAll(s[0].DataDir))
	must(0, os.CopyFS(s[0].DataDir, os.DirFS(image)))
	s[0].MoveTo(1)
	s[0].Start()
	s[0].serve(nil)
	early := s[0].connect()
	early.hasChat(0, 4)
	s[0].MoveTo(0)
	early.hasChat(0, 8)
	s[0].connect().hasChat(0, 8)
}

// learnOf gives the device only the news of some items, as a courier with no room does.
func (s *station) learnOf(items ...client.Item) {
	s.stop()
	s.Stop()
	for _, it := range items {
		s.LearnAll(store.Listing{Owner: it.Owner, Name: it.Name, Version: item.Version(it.Version), Size: it.Bytes, Type: it.Type})
	}
	s.Start()
	s.hasty = true
	s.serve(nil)
}

// isToldOnce returns the uid of the one notice that the client gets.
func (p *phone) isToldOnce(words string) string {
	p.t.Helper()
	p.hear(words)
	time.Sleep(time.Second)
	notices := p.about(noticeMark)
	if len(notices) != 1 {
		p.t.Errorf("it has %d notices", len(notices))
	}
	return notices[0].Get("uid")
}

// Bug 2194.
func TestAClientIsToldOnceWhoseChatIsMissingAndGetsItWhenItComes(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy", "newcomer")
	ada, bo, cy, newcomer := s[0], s[1], s[2], s[3]
	newcomer.MoveTo(2)
	sender := ada.connect()
	sender.say(s[:3], chatTexts(0, 5, "")...)
	cy.connect().hasChat(0, 5)
	cy.MoveTo(1)
	sender.say(s[:2], chatTexts(5, 8, "")...)
	bo.connect().hasChat(0, 8)
	cy.learnOf(ada.chatLogs()...)
	newcomer.MoveTo(1)
	eventually(t, "the newcomer has the news", func() bool { return len(newcomer.chatLogs()) > 0 })
	newcomer.learnOf()

	const missing = `Chat from the device "ada" is missing`
	some, none := cy.connect(), newcomer.connect()
	some.hasChat(0, 5)
	some.isToldOnce(missing)
	if none.isToldOnce(missing) != newcomer.connect().isToldOnce(missing) {
		t.Error("a client that connects again gets a second notice")
	}
	if got := len(none.about("GeoChat.crew.")); got < 5 {
		knownbug.Expect(t, 2194, "^the newcomer has 0 of the 5 messages that its neighbour has$").Errorf("the newcomer has %d of the 5 messages that its neighbour has", got)
	}

	merge(0, s...)
	some.hasChat(0, 8)
	none.hasChat(0, 8)
	late := newcomer.connect()
	late.hasChat(0, 8)
	if notices := late.about(noticeMark); len(notices) > 0 {
		t.Errorf("with all the chat, a client is told %q", remarksOf(notices[0]))
	}
}

func TestAClientIsToldOfAMissingMessageThatIsAnItemOfItsOwn(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].storeSingly(chatTexts(0, 2, "")...)
	merge(0, s[:2]...)
	s[2].learnOf(s[0].items()...)
	away := s[2].connect()
	away.isToldOnce(`Chat from the device "ada" is missing`)
	s[2].MoveTo(0)
	away.hasChat(0, 2)
}

func TestOnlyAGapThatLastsIsToldAndEachDevicesOnceUntilItHasClosed(t *testing.T) {
	ada, adaLater, bo := gap{itemID{"ada", "log"}, 1}, gap{itemID{"ada", "log"}, 2}, gap{itemID{"bo", "log"}, 0}
	var g gaps
	for at, step := range []struct {
		open []gap
		told string
	}{
		{[]gap{ada}, ""},
		{[]gap{adaLater, bo}, ""}, // ada's is coming
		{[]gap{adaLater, bo}, `the devices "ada", "bo" is`},
		{[]gap{ada}, ""},
		{[]gap{ada, bo}, ""},
		{[]gap{ada, bo}, `the device "bo" is`},
	} {
		found := map[gap]bool{}
		for _, open := range step.open {
			found[open] = true
		}
		if notice, needed := g.look(found); needed != (step.told != "") || needed && !strings.Contains(remarksOf(notice), step.told) {
			t.Errorf("look %d does not tell %q", at, step.told)
		}
	}
}
