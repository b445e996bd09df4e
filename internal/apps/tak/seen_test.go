package tak

import (
	"crypto/tls"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// deafen has the phone's socket drop all that reaches it, as out of range.
func (p *phone) deafen() {
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	must(0, must(p.conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		must(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
}

// hangUpDeaf ends the stream of a deaf phone that has sent something. That phone gets no acknowledgement, so after
// the first timeout its kernel only repeats those bytes, and never sends the FIN. The session gets the same EOF here.
func (s *station) hangUpDeaf(p *phone) {
	sessions := s.server.sessions.Load()
	for open := range s.server.open.Range {
		if c := open.(*session); c.conn.RemoteAddr().String() == p.conn.LocalAddr().String() {
			must(0, c.socket().CloseRead())
		}
	}
	eventually(s.t, "the session has ended", func() bool { return s.server.sessions.Load() < sessions })
}

func cancellation(uid string, at time.Time) string { return eventText(uid, "b-a-o-can", at, "") }

// put writes an event as a program does, with only its time in the type.
func (s *station) put(uid, text string, at time.Time) {
	must(s.api.Put(s.t.Context(), "tak/"+uid, []byte(text), client.WriteOptions{Type: schema.EventTypeAt(at), Queue: true, Wait: client.NoWait}))
}

// Bug 1297.
func TestAWaitingDeletionEndsNoEmergencyThatWasRaisedAnew(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, chief := s[0].connectAs("Crew"), s[0].connectAs("Chief")
	crew.say(s, emergency("sos", "TRAPPED", time.Now()))
	chief.see("sos", "TRAPPED")
	s[0].hangUp(chief)
	waiting := deletion("sos", time.Now())
	crew.say(s, cancellation("sos", time.Now()))
	crew.say(s, emergency("sos", "TRAPPED", time.Now()))
	s[0].connect().say(s, report("phone-Chief", "Chief"), waiting)
	s[1].draws("sos", "TRAPPED")
}

// Bug 1297.
func TestAWaitingEditReplacesNothingThatAShortSessionHasShownSince(t *testing.T) {
	s := newStations(t, "ada", "bo")
	waiting := marker("house", "CLEAR", time.Now().Add(-10*time.Second))
	s[0].connectAs("Crew").say(s, marker("house", "GAS", time.Now()))
	chief := s[0].connectAs("Chief")
	chief.see("house", "GAS")
	s[0].hangUp(chief)
	s[0].connect().say(s, report("phone-Chief", "Chief"), waiting)
	s[1].draws("house", "CLEAR", "GAS")
}

// Bug 1297.
func TestAWordThatWasSentInVainIsNotTakenForSeen(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, chief := s[0].connectAs("Crew"), s[0].connectAs("Chief")
	crew.say(s, marker("house", "NEW", time.Now()), marker("shed", "NEW", time.Now()))
	chief.see("house", "NEW")
	chief.see("shed", "NEW")
	chief.settle()
	chief.deafen()
	crew.say(s, marker("house", "GAS", time.Now()), marker("shed", "GAS", time.Now()))
	chief.send(marker("shed", "CLEAR", time.Now()))
	crew.see("shed", "CLEAR")
	s[0].hangUpDeaf(chief)
	waiting := marker("house", "CLEAR", time.Now())
	s[0].connect().say(s, report("phone-Chief", "Chief"), waiting)
	s[1].draws("house", "CLEAR", "GAS")
	s[1].draws("shed", "CLEAR", "GAS")
}

// Bug 1297.
func TestAClientWithoutAReportReplacesNoWordThatCannotBeItsOwn(t *testing.T) {
	s := newStations(t, "ada", "bo")
	sensor := s[0].connect()
	sensor.say(s, marker("house", "GAS", time.Now()), marker("gate", "SHUT", time.Now().Add(-time.Hour)))
	s[0].connectAs("Crew").say(s, marker("shed", "GAS", time.Now()))
	waiting := marker("house", "CLEAR", time.Now())
	time.Sleep(clockSlack + ageError)
	fresh := marker("shed", "CLEAR", time.Now())
	s[0].connect().say(s, waiting, fresh, marker("gate", "OPEN", time.Now().Add(-time.Hour)))
	s[1].draws("house", "CLEAR", "GAS")
	s[1].draws("shed", "CLEAR", "GAS")
	s[1].draws("gate", "OPEN", "SHUT")
	s[1].connect().see("gate", "OPEN")
}

// Bugs 1297 and 1339.
func TestAPhoneWithAWrongClockIsToldSoAndCanDeleteOnceThatIsSet(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[0].connectAs("Crew")
	for uid, ahead := range map[string]time.Duration{"house": time.Hour, "barn": -time.Hour} {
		chief := s[0].connectAhead(uid, ahead)
		crew.say(s, marker(uid, "OPEN", time.Now()))
		chief.see(uid, "OPEN")
		for range 2 {
			chief.say(s, deletion(uid, time.Now().Add(ahead)))
			chief.hear(uid, "deleted", "Your clock and this device's differ by 1h0m0s")
			s[1].draws(uid, "OPEN")
		}
		chief.send(reportAt("phone-"+uid, uid, time.Now().Add(ahead)), report("phone-"+uid, uid))
		time.Sleep(promptAck)
		chief.say(s, deletion(uid, time.Now()))
		s[1].draws(uid)
	}
}

// Bug 1298.
func TestAPhonesHeldUpWordLeavesItsLaterOne(t *testing.T) {
	s := newStations(t, "ada", "bo")
	old := s[0].connectAs("Crew")
	heldUp := marker("house", "CLEAR", time.Now().Add(-6*time.Second))
	s[1].connectAs("Crew").say(s, marker("house", "GAS", time.Now()))
	old.say(s, heldUp)
	s[1].draws("house", "CLEAR", "GAS")
	s[0].connect().see("house", "GAS")
}

// Bug 1298. Its clock was put back between two words that both had to wait.
func TestAPhonesWaitingWordsDoNotGoByItsClockAlone(t *testing.T) {
	s := newStations(t, "ada", "bo")
	first, second := cancellation("sos", time.Now().Add(time.Hour)), emergency("sos", "TRAPPED", time.Now().Add(-time.Second))
	s[0].connectAs("Crew").say(s, first)
	s[1].connectAs("Crew").say(s, second)
	s[1].draws("sos", "TRAPPED")
}

// Bug 1642. The cancellation was made before the phone's clock was put back, and has waited until after the emergency.
func TestAWordThatItsPhonesClockPutsInTheFutureFollowsNothing(t *testing.T) {
	s := newStations(t, "ada", "bo")
	waiting := cancellation("sos", time.Now().Add(time.Hour))
	s[0].connectAs("Crew").say(s, emergency("sos", "TRAPPED", time.Now()))
	time.Sleep(longApart)
	for _, station := range s {
		station.connectAs("Crew").say(s, waiting)
		s[1].draws("sos", "TRAPPED")
	}
}

// Bug 1643. Ada's clock and the phone's are an hour ahead, as in TestTwoWrongClocksEndNoLaterEmergencyOnTheMapOrOnPhones.
func TestARemovalDoesNotMakeItsWordTheLater(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[1].MoveTo(1)
	ahead := time.Now().Add(time.Hour)
	e := must(cot.Parse([]byte(marker("house", "CLEAR", ahead))))
	word := cot.WordOf(e, "ada", "phone-Crew").MadeAt(ahead, ahead).AsLatest()
	must(s[0].api.Put(t.Context(), word.Name, e.Bytes(), client.WriteOptions{Type: word.Type(), Wait: time.Minute}))
	crew := s[1].connectAs("Crew")
	crew.send(marker("house", "GAS", time.Now()))
	crew.settle()
	time.Sleep(longApart)
	var first client.Written
	options := client.WriteOptions{Wait: time.Minute}
	options.Sending = func(key string) { options.IdempotencyKey = key }
	for range 2 { // the repeat finds the word older still
		written := must(s[0].api.Delete(t.Context(), word.Name, options))
		if first.Version == 0 {
			first = written
		} else if !reflect.DeepEqual(written, first) {
			t.Errorf("it is answered %+v, and then %+v", first, written)
		}
		time.Sleep(ageError)
	}
	merge(0, s...)
	s[0].draws("house", "GAS")
}

// Bug 1298.
func TestAPhonesWrongClockDoesNotOrderItsWordsAcrossASplit(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAhead("Slow", -time.Hour).say(s, marker("house", "NEW", time.Now().Add(-time.Hour)))
	s[1].MoveTo(1)
	fast, slow := s[0].connectAhead("Fast", time.Hour), s[0].connectAhead("Slow", -time.Hour)
	fast.send(cancellation("sos", time.Now().Add(time.Hour)))
	slow.see("house", "NEW")
	slow.send(marker("house", "SEARCHING", time.Now().Add(-time.Hour)), marker("house", "CLEAR", time.Now().Add(-time.Hour)))
	fast.settle()
	slow.settle()
	time.Sleep(longApart)
	fast, slow = s[1].connectAs("Fast"), s[1].connectAhead("Slow", -time.Hour)
	fast.send(emergency("sos", "TRAPPED", time.Now()))
	fast.settle()
	slow.see("house", "NEW")
	slow.say(s, marker("house", "GAS", time.Now().Add(-time.Hour)))
	s[0].draws("sos", "TRAPPED")
	s[0].draws("house", "GAS")
}

// Bugs 1299 and 1300.
func TestTwoProgramsWordsAcrossASplitAreDisputed(t *testing.T) {
	s := newStations(t, "ada", "bo")
	sayApart := func(uid string) {
		s[1].MoveTo(1)
		now := time.Now().Truncate(time.Millisecond)
		s[0].put(uid, marker(uid, "GAS", now), now)
		s[1].put(uid, marker(uid, "CLEAR", now.Add(time.Second)), now.Add(time.Second))
		s[1].connect().see(uid, "CLEAR")
		time.Sleep(2 * ageError)
	}
	sayApart("house")
	merge(0, s...)
	s[0].connect().hear("GAS", "CLEAR")

	sayApart("shed")
	s[1].stop()
	s[1].MoveTo(0)
	eventually(t, "bo has the news", func() bool { return len(s[1].items()) == 4 })
	s[1].serve(nil)
	if merge(0, s...); !strings.Contains(s[0].features("shed"), "GAS") {
		t.Error("a word that came while no server ran is erased")
	}
}

// Bug 1301.
func TestTwoClientsWithoutReportsAreToldApart(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connect().say(s, marker("house", "GAS", time.Now()))
	s[0].connect().say(s, marker("house", "CLEAR", time.Now()))
	s[1].draws("house", "CLEAR", "GAS")
	s[1].connect().hear("CLEAR", "GAS")
}

// Bug 1301.
func TestProgramsOnTwoDevicesAreToldApart(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].connect().say(s, marker("house", "GAS", time.Now()))
	fresh := marker("house", "CLEAR", time.Now())
	s[0].connect().say(s, fresh)
	s[1].draws("house", "CLEAR", "GAS")
}

// Bug 1301.
func TestClientsWithoutReportsAreToldApartByTheirCertificates(t *testing.T) {
	s, authority := newStations(t, "ada", "bo"), newAuthority(t)
	for _, station := range s {
		station.stop()
		station.serve(authority)
	}
	say := func(name string, at *station, uid, remarks string) {
		address, config := setUpAs(name, authority, at.address)
		newPhone(t, must(tls.Dial("tcp", address, config))).say(s, marker(uid, remarks, time.Now()))
	}
	say("sensor", s[0], "house", "GAS")
	say("drone", s[0], "house", "CLEAR")
	s[1].draws("house", "CLEAR", "GAS")
	say("drone", s[0], "gate", "SHUT")
	say("drone", s[1], "gate", "OPEN")
	s[0].draws("gate", "OPEN", "SHUT")
	if shown := remarksOf(s[0].server.shared.stands("gate").event); shown != "OPEN" {
		t.Errorf("the clients have %s", shown)
	}
}

// Bug 1298. Ada's clock and the phone's are an hour ahead as that cancels, so its word is stored here as ada's server would.
func TestTwoWrongClocksEndNoLaterEmergencyOnTheMapOrOnPhones(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	ahead := time.Now().Add(time.Hour)
	e := must(cot.Parse([]byte(cancellation("sos", ahead))))
	word := cot.WordOf(e, "ada", "phone-Crew").MadeAt(ahead, ahead).AsLatest()
	must(s[0].api.Put(t.Context(), word.Name, e.Bytes(), client.WriteOptions{Type: word.Type(), Queue: true, Wait: client.NoWait, NoPlace: true}))
	time.Sleep(4 * ageError)
	s[1].connectAs("Crew").say(s, emergency("sos", "TRAPPED", time.Now()))
	s[0].restart()
	for _, station := range s {
		station.draws("sos", "TRAPPED")
		station.connect().hear("TRAPPED", "cancelled")
	}

	// A server that has started on a wrong guess follows its device's better age. This guess passes for a measured age.
	server := s[0].server
	server.sharing.Lock()
	guessed := server.shared.item(itemID{"bo", word.Name})
	guessed.word = guessed.word.Aged(time.Hour, true)
	server.shared.put(guessed)
	own := server.shared.item(itemID{"ada", word.Name})
	own.word = own.word.Aged(time.Minute, true)
	server.shared.put(own)
	isEnded := server.shared.stands("sos").IsCancellation()
	if server.sharing.Unlock(); !isEnded {
		t.Fatal("the ages do not decide it")
	}
	eventually(t, "the emergency is back", func() bool { return !server.shared.stands("sos").IsCancellation() })
}

// Bug 1401.
func TestAnEditThatWasMadeOnTheSecondIsNotTakenForASecondLater(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, chief := s[0].connectAs("Crew"), s[0].connectAs("Chief")
	chief.say(s, marker("house", "NEW", time.Now()))
	crew.see("house", "NEW")
	made := time.Now().Add(time.Second).Truncate(time.Second).Add(time.Microsecond)
	time.Sleep(time.Until(made.Add(700 * time.Millisecond)))
	chief.send(marker("house", "GAS", time.Now()))
	crew.see("house", "GAS")
	crew.say(s, report("phone-Crew", "Crew"), marker("house", "CLEAR", made))
	s[1].draws("house", "CLEAR", "GAS")
}
