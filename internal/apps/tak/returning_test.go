package tak

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// correctApart has a phone call markers SAFE at one device, and FALLEN at the other beyond a split.
func correctApart(s []*station, uids ...string) {
	s[1].MoveTo(1)
	for i, remarks := range []string{"SAFE", "FALLEN"} {
		time.Sleep(time.Duration(i) * longApart)
		medic := s[i].connectAs("Medic")
		for _, uid := range uids {
			if s[i].server.shared.stands(uid) != nil {
				medic.see(uid, "")
				medic.settle()
			}
			medic.send(marker(uid, remarks, time.Now()))
		}
		medic.settle()
		s[i].hangUp(medic)
	}
}

// Bug 1499.
func TestAWordThatItsClientHasReplacedStaysSoWhateverFollows(t *testing.T) {
	s := newStations(t, "ada", "bo")
	uids := []string{"deleted", "edited", "resent", "put"}
	s[1].connectAs("Fast").say(s, marker("deleted", "NEW", time.Now().Add(time.Minute)))
	correctApart(s, uids...)
	chief := s[1].connectAs("Chief")
	for _, uid := range uids {
		chief.see(uid, "FALLEN")
	}
	chief.settle()
	chief.send(deletion("deleted", time.Now()), marker("resent", "FALLEN", time.Now()))
	for _, remarks := range []string{"EAST", "WEST"} {
		chief.send(marker("edited", remarks, time.Now()))
		s[1].put("put", marker("put", remarks, time.Now()), time.Now())
		chief.settle()
	}
	merge(0, s...)
	s[0].draws("deleted")
	s[0].draws("resent", "FALLEN")
	s[0].draws("edited", "WEST")
	s[0].draws("put", "WEST")
	if e := s[0].server.shared.stands("deleted"); e != nil && !e.IsDeletion() {
		t.Errorf("the clients have %s", e.Bytes())
	}
}

// Bug 1499.
func TestAWordThatItsClientHasReplacedStaysSoAfterManyOtherClients(t *testing.T) {
	s := newStations(t, "ada", "bo")
	correctApart(s, "route")
	last := "FALLEN"
	for n, remarks := range []string{"EAST", "WEST", "NORTH"} {
		other := s[1].connectAs(fmt.Sprint("Other", n))
		other.see("route", last)
		other.settle()
		other.send(marker("route", remarks, time.Now()))
		other.settle()
		last = remarks
	}
	merge(0, s...)
	s[0].draws("route", "NORTH")
}

// Bug 1499. The put goes over the deletion that has the medic's correction in its type.
func TestAWordThatItsClientHasReplacedStaysSoAfterARemovalAndAPut(t *testing.T) {
	s := newStations(t, "ada", "bo")
	correctApart(s, "route")
	remove := func() {
		must(s[1].api.Delete(t.Context(), "tak/route", client.WriteOptions{Queue: true, Wait: client.NoWait}))
	}
	remove()
	s[1].put("route", marker("route", "EAST", time.Now()), time.Now())
	merge(0, s...)
	s[0].draws("route", "EAST")
	remove()
	merge(0, s...)
	s[0].draws("route")
}

// Bug 1499.
func TestEachClientTakesOneItemHoweverOftenTheyTakeTurns(t *testing.T) {
	s := newStations(t, "ada", "bo")
	phones, last := []*phone{s[0].connectAs("Crew"), s[0].connectAs("Chief")}, "NEW"
	s[1].connectAs("Scout").say(s, marker("house", last, time.Now()))
	for turn := range 12 {
		next := fmt.Sprintf("TURN%c", 'A'+turn)
		if at := time.Now().Add(time.Second).Truncate(time.Millisecond); turn%3 == 2 {
			must(s[0].api.Put(t.Context(), "tak/house", []byte(marker("house", next, at)), client.WriteOptions{Type: schema.EventTypeAt(at), Wait: time.Minute}))
			merge(0, s...)
		} else {
			phones[turn%3].see("house", last)
			phones[turn%3].say(s, marker("house", next, time.Now()))
		}
		s[1].draws("house", next)
		last = next
	}
	if fourth := must(s[0].api.Entry(t.Context(), "ada", schema.SpareEventName("tak/house", 4))); fourth.Version != 0 {
		t.Error("two phones and a program have taken four items")
	}
}

// Bug 1500. The request is sent again unchanged, as by curl --retry.
func TestAnUndatedRepeatOfAProgramsWriteReplacesNothingThatMayHaveComeSince(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	at := time.Now().Truncate(time.Millisecond)
	s[0].put("house", marker("house", "GAS", at), at)
	try := func(wait string, want int) {
		request := must(http.NewRequest("PUT", s[1].URL+"/v1/items/bo/tak/house?wait="+wait, strings.NewReader(marker("house", "CLEAR", at.Add(time.Second)))))
		request.Header = http.Header{"Content-Type": {schema.EventType}, schema.HeaderIdempotency: {"key"}, "If-None-Match": {"*"}}
		answer := must(http.DefaultClient.Do(request))
		if answer.Body.Close(); answer.StatusCode != want {
			t.Fatal(answer.Status)
		}
	}
	try("0", http.StatusGatewayTimeout)
	time.Sleep(ageError + time.Second)
	merge(0, s...)
	try("1m", http.StatusCreated)
	merge(0, s...)
	s[0].draws("house", "CLEAR", "GAS")
}

// Bug 1499.
func TestAPutOverAClientsWordStaysTheSameVersionWhenItIsMadeUrgent(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAs("Crew").say(s, marker("house", "NEW", time.Now()))
	at := time.Now().Add(time.Second).Truncate(time.Millisecond)
	s[0].put("house", marker("house", "GAS", at), at)
	merge(0, s...)
	time.Sleep(time.Second) // beyond which a type tells how long its word has waited
	must(s[0].api.Put(t.Context(), "tak/house", []byte(marker("house", "GAS", at)), client.WriteOptions{Type: schema.EventTypeAt(at), Urgent: true, Wait: time.Minute}))
	if listed := must(s[0].api.Entry(t.Context(), "ada", "tak/house")); listed.SameAs == nil {
		t.Errorf("it is a new version, of type %s", listed.Type)
	}
}

// Bug 1494.
func TestRemovingAnEarlierCopyOfAnEventThatWasPutAgainIsRefused(t *testing.T) {
	s := newStations(t, "ada", "bo")
	at := time.Now().Truncate(time.Millisecond)
	s[1].put("house", marker("house", "GAS", at), at)
	s[0].put("house", marker("house", "GAS", at), at)
	s[0].removes(s, "tak/house")
	s[0].put("house", marker("house", "GAS", at), at)
	s[1].failsToRemove(s, "tak/house", `"tak/house" on the device ada`)
	s[0].draws("house", "GAS")
	s[0].removes(s, "tak/house")
	s[1].draws("house")
}

// Bug 1494.
func TestRemovingAWordThatAnEditHasReplacedNamesTheItemThatStands(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, chief, scout := s[0].connectAs("Crew"), s[0].connectAs("Chief"), s[1].connectAs("Scout")
	crew.say(s, marker("house", "NEW", time.Now()), marker("shed", "NEW", time.Now()))
	for uid, editor := range map[string]*phone{"house": chief, "shed": scout} {
		editor.see(uid, "NEW")
		editor.say(s, marker(uid, "GAS", time.Now()))
	}
	s[0].failsToRemove(s, "tak/house", `"tak/house%0D2" on the device ada`)
	s[0].failsToRemove(s, "tak/shed", `"tak/shed" on the device bo`)
	s[0].removes(s, "tak/house%0D2")
	s[1].removes(s, "tak/shed")
	for _, uid := range []string{"house", "shed"} {
		s[0].removes(s, "tak/"+uid) // its bytes can go once nothing stands
		s[1].draws(uid)
	}
}

func (s *station) removes(all []*station, name string) {
	merge(0, all...)
	must(s.api.Delete(s.t.Context(), name, client.WriteOptions{Queue: true}))
	merge(0, all...)
}

func (s *station) failsToRemove(all []*station, name, because string) {
	s.t.Helper()
	merge(0, all...)
	if _, err := s.api.Delete(s.t.Context(), name, client.WriteOptions{Queue: true}); err == nil || !strings.Contains(err.Error(), because) {
		s.t.Errorf("the removal of %s ends in %v", name, err)
	}
	if merge(0, all...); must(s.api.Entry(s.t.Context(), s.name, name)).Deleted {
		s.t.Errorf("%s is deleted", name)
	}
}

// Bug 1603. The endings were made before the phone was sent the old words, and cross them.
func TestAPhoneIsLastSentWhatStandsThoughItsWordHasCrossedTheOldOne(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[0].connectAs("Crew")
	crew.say(s, marker("leak", "GAS", time.Now()), marker("gate", "SHUT", time.Now()), emergency("sos", "TRAPPED", time.Now()))
	s[0].hangUp(crew)
	waiting := []string{deletion("leak", time.Now()), marker("gate", "OPEN", time.Now()), cancellation("sos", time.Now())}
	crew = s[0].connectAs("Crew")
	old := map[string]event{"leak": crew.see("leak", "GAS"), "gate": crew.see("gate", "SHUT"), "sos": crew.see("sos", "TRAPPED")}
	crew.say(s, waiting...)
	for uid, stands := range map[string]string{"leak": "t-x-d-d", "gate": "OPEN", "sos": "b-a-o-can"} {
		if last := crew.see(uid, stands); !last.Moment("time").After(old[uid].Moment("time")) {
			t.Errorf("the phone would ignore %s", last.Bytes())
		}
	}
}

// Bug 1701. The words take the items that the lost disk had, and only a single write over each would be a conflict.
func TestClientsAreToldOfAWordThatALostDiskHasWrittenOver(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connectAs("Crew").say(s[:2], emergency("sos", "TRAPPED", time.Now()), marker("house", "GAS", time.Now()), marker("shed", "GAS", time.Now()))
	s[0].loseDiskAndMoveTo(1)
	apart, chief := []*station{s[0], s[2]}, s[0].connectAs("Chief")
	settle := func() { chief.settle(); merge(1, apart...) }
	chief.send(cancellation("sos", time.Now()), marker("house", "SEARCHING", time.Now()), marker("shed", "SEARCHING", time.Now()))
	settle()
	chief.send(marker("house", "CLEAR", time.Now()))
	settle()
	must(s[0].api.Delete(t.Context(), "tak/shed", client.WriteOptions{Wait: time.Minute}))
	merge(0, s...)
	crew := s[1].connect()
	for _, uid := range []string{"sos", "house", "shed"} {
		crew.hear("wrote over a word on", uid)
	}
	if listed := must(s[1].api.Entry(t.Context(), "ada", "tak/sos")); listed.Ended || !strings.Contains(s[1].features("house"), "cairn_disputed") {
		t.Errorf("the emergency is listed as %+v, and the map has %s", listed, s[1].features("house"))
	}
}

// In a dispute an emergency stands against a cancellation that had not seen it.
func TestAnEmergencyThatALostDiskHasWrittenOverStands(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connectAs("Crew").say(s[:2], emergency("sos", "TRAPPED", time.Now()))
	s[0].loseDiskAndMoveTo(1)
	chief := s[0].connectAs("Chief")
	chief.send(cancellation("sos", time.Now()))
	chief.settle()
	merge(1, s[0], s[2])
	merge(0, s...)
	crew := s[1].connect()
	crew.hear("wrote over a word on", "sos")
	eventually(t, "the emergency stands", func() bool {
		all := crew.about("sos")
		return len(all) > 0 && remarksOf(all[len(all)-1]) == "TRAPPED"
	})
}

func (s *station) loseDiskAndMoveTo(island int) {
	s.stop()
	s.Stop()
	must(0, os.RemoveAll(s.DataDir))
	s.MoveTo(island)
	s.Start()
	s.serve(nil)
}
