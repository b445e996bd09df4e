package tak

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

const toMedic = `<marti><dest callsign="Medic"/></marti>`

func markerForMedic(uid, remarks string) string {
	return eventText(uid, "b-m-p-s-m", time.Now(), "<remarks>"+remarks+"</remarks>"+toMedic)
}

// connectAs connects a client that reports itself.
func (s *station) connectAs(name string) *phone { return s.connectAhead(name, 0) }

func (s *station) connectAhead(name string, ahead time.Duration) *phone {
	p := s.connect()
	p.send(reportAt("phone-"+name, name, time.Now().Add(ahead)))
	p.settle()
	return p
}

// say returns once all devices have what the phone sends.
func (p *phone) say(stations []*station, texts ...string) {
	p.send(texts...)
	p.settle()
	merge(0, stations...)
}

func (s *station) hangUp(p *phone) {
	sessions := s.server.sessions.Load()
	p.conn.(interface{ CloseWrite() error }).CloseWrite()
	eventually(s.t, "the session has ended", func() bool { return s.server.sessions.Load() < sessions })
}

// draws checks the remarks that the map has for a uid. They are in capitals, and sorted.
func (s *station) draws(uid string, want ...string) {
	s.t.Helper()
	shown := s.features(uid)
	var got []string
	for _, match := range regexp.MustCompile(`"([A-Z]{3,})"`).FindAllStringSubmatch(shown, -1) {
		got = append(got, match[1])
	}
	if got = slices.Compact(slices.Sorted(slices.Values(got))); !slices.Equal(got, want) || len(want) > 1 && !strings.Contains(shown, "cairn_disputed") {
		s.t.Errorf("%s draws %q as %v, not %v", s.name, uid, got, want)
	}
}

// Bugs 1261 and 1268.
func TestARepeatOrAForwardSettlesNoDispute(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	ada, bo := s[0].connectAs("Ada"), s[1].connectAs("Bo")
	ada.send(marker("house", "GAS", time.Now()))
	ada.settle()
	bo.say(s, marker("house", "CLEAR", time.Now().Add(time.Millisecond)))
	ada.hear("GAS", "CLEAR")
	bo.hear("GAS", "CLEAR")
	ada.say(s, marker("house", "CLEAR", time.Now()))
	s[1].draws("house", "CLEAR", "GAS")
	bo.say(s, markerForMedic("house", "CLEAR"))
	s[1].draws("house", "CLEAR", "GAS")
	ada.say(s, marker("house", "AIRED", time.Now()))
	s[1].draws("house", "AIRED")
}

// Bug 1262.
func TestAnEditThatHasWaitedForANewConnectionReplacesNobodyElsesWord(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo, beside := s[0].connectAs("Ada"), s[1].connectAs("Bo"), s[0].connectAs("Beside")
	for _, uid := range []string{"house", "shed", "barn", "yard"} {
		bo.send(marker(uid, "NEW", time.Now()))
		ada.see(uid, "NEW")
		beside.see(uid, "NEW")
	}
	s[0].hangUp(ada)
	waiting := []string{marker("house", "CLEAR", time.Now()), deletion("shed", time.Now()), marker("barn", "CLEAR", time.Now())}
	time.Sleep(10 * time.Millisecond)
	bo.say(s, marker("house", "GAS", time.Now()), marker("shed", "GAS", time.Now()))
	beside.say(s, marker("yard", "GAS", time.Now()))
	waiting = append(waiting, marker("yard", "CLEAR", time.Now()))
	time.Sleep(10 * time.Millisecond)
	back := s[0].connect()
	back.say(s, report("phone-Ada", "Ada")+strings.Join(waiting, ""))
	s[1].draws("house", "CLEAR", "GAS")
	s[1].draws("shed", "GAS")
	s[1].draws("barn", "CLEAR", "NEW")
	s[1].draws("yard", "CLEAR", "GAS")
	back.see("house", "GAS")
	back.hear(`"barn"`, "CLEAR", "NEW")
	back.say(s, marker("barn", "EMPTY", time.Now()))
	s[1].draws("barn", "EMPTY")
}

// Its connection has stalled: it reads nothing, and what it has sent comes late.
func TestAnEditThatWasHeldUpReplacesNoLaterWord(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo := s[0].connectAs("Ada"), s[1].connectAs("Bo")
	heldUp := marker("house", "CLEAR", time.Now().Add(-time.Minute))
	bo.send(marker("house", "GAS", time.Now()))
	ada.see("house", "GAS")
	ada.say(s, heldUp)
	s[1].draws("house", "CLEAR", "GAS")
}

// Bug 1263.
func TestAWordForOneIsReplacedOnlyByOneWhoHadIt(t *testing.T) {
	s := newStations(t, "ada", "bo")
	clerk, scout, medic := s[0].connectAs("Clerk"), s[0].connectAs("Scout"), s[1].connectAs("Medic")
	for uid, again := range map[string]string{"house": "SAFE", "shed": "SOUND"} {
		clerk.send(marker(uid, "SAFE", time.Now()))
		scout.see(uid, "SAFE")
		scout.say(s, markerForMedic(uid, "GAS"))
		clerk.say(s, marker(uid, again, time.Now()))
		s[1].draws(uid, "GAS", again)
		medic.hear(uid, "GAS", again)
		medic.say(s, marker(uid, "AIRED", time.Now()))
		s[0].draws(uid, "AIRED")
	}
}

// Bug 1264.
func TestARestoredCopyOfAReplacedWordStaysReplaced(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	ada, bo := s[0].connect(), s[1].connect()
	export := func(uid string) client.Version {
		return must(s[0].api.Get(t.Context(), "ada", "tak/"+uid, client.ReadOptions{}))
	}
	ada.say(s, emergency("sos", "HURT", time.Now()), marker("house", "SAFE", time.Now()))
	copies := []client.Version{export("sos"), export("house")}
	ada.say(s, emergency("sos", "TRAPPED", time.Now()))
	bo.see("sos", "TRAPPED") // or its words rightly replace nothing
	bo.see("house", "SAFE")
	bo.settle()
	bo.say(s, deletion("sos", time.Now()), marker("house", "GAS", time.Now()))
	for _, c := range copies {
		must(s[2].api.Put(t.Context(), c.Name, c.Body, client.WriteOptions{Type: c.Type, Queue: true}))
	}
	merge(0, s...)
	s[1].draws("sos")
	s[1].draws("house", "GAS")
}

// Bugs 1265 and 1270.
func TestAProgramsEditReplacesTheEarlierWordsThatItsDeviceHad(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada := s[0].connect()
	ada.say(s, emergency("sos", "HURT", time.Now()), marker("house", "SAFE", time.Now()))
	s[1].MoveTo(1)
	ada.send(marker("shed", "GAS", time.Now()))
	at := time.Now().Add(time.Minute).Truncate(time.Millisecond)
	for name, text := range map[string]string{"sos%0AAll%20Streaming": deletion("sos", at), "house": marker("house", "FIRE", at), "shed": marker("shed", "CLEAR", at)} {
		must(s[1].api.Put(t.Context(), "tak/"+name, []byte(text), client.WriteOptions{Type: schema.EventTypeAt(at), Queue: true, Wait: client.NoWait}))
	}
	s[1].connect().see("shed", "CLEAR")
	time.Sleep(2 * ageError)
	merge(0, s...)
	ada.hear("GAS", "CLEAR")
	s[0].draws("sos")
	s[0].draws("house", "FIRE")
}

// Bugs 1266 and 1298. Only ages order a phone's words across a split, so its quick edit there is disputed.
func TestAPhoneDisputesItselfOnlyWhereTheAgesShowNoOrder(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	first, second, now := s[0].connectAs("Medic"), s[1].connectAs("Medic"), time.Now()
	first.send(marker("house", "NEW", now), marker("shed", "NEW", now), marker("shed", "REDATED", now))
	first.settle()
	time.Sleep(longApart)
	first.send(marker("barn", "NEW", time.Now()))
	first.settle()
	now = time.Now()
	second.say(s, marker("barn", "SEARCHED", now), marker("house", "SEARCHED", now), marker("shed", "SEARCHED", now))
	s[0].draws("house", "SEARCHED")
	s[0].draws("shed", "SEARCHED")
	s[0].draws("barn", "NEW", "SEARCHED")
}

// Bug 1267.
func TestAWaitingReportBringsBackNoDeletedTrack(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].holdTurns()
	feed, bo := s[0].connect(), s[1].connect()
	feed.say(s, track("van", "<remarks>FIRST</remarks>", time.Now(), time.Hour))
	must(0, s[0].server.writeNextPaced(t.Context()))
	merge(0, s...)
	bo.see("van", "FIRST")
	feed.say(s, track("van", "<remarks>SECOND</remarks>", time.Now(), time.Hour))
	bo.say(s, deletion("van", time.Now().Add(time.Millisecond)))
	must(0, s[0].server.writeNextPaced(t.Context()))
	merge(0, s...)
	s[1].draws("van")
	feed.send(track("van", "<remarks>THIRD</remarks>", time.Now(), time.Hour))
	feed.settle()
	must(0, s[0].server.writeNextPaced(t.Context()))
	bo.see("van", "THIRD")
}
