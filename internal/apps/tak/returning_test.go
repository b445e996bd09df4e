package tak

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/knownbug"
)

// correctApart has a phone call markers SAFE at one device, and FALLEN at the other beyond a split.
func correctApart(s []*station, uids ...string) {
	s[1].MoveTo(1)
	for i, remarks := range []string{"SAFE", "FALLEN"} {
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
	if judge := knownbug.Always(t, 1499, "^the first word is back$"); strings.Contains(s[0].features("route"), "SAFE") {
		judge.Error("the first word is back")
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
	time.Sleep(time.Second) // which a trace counts in
	must(s[0].api.Put(t.Context(), "tak/house", []byte(marker("house", "GAS", at)), client.WriteOptions{Type: schema.EventTypeAt(at), Urgent: true, Wait: time.Minute}))
	if listed := must(s[0].api.Entry(t.Context(), "ada", "tak/house")); listed.SameAs == nil {
		t.Errorf("it is a new version, of type %s", listed.Type)
	}
}

func TestRemovingAnEarlierCopyOfAnEventThatWasPutAgainTakesItAway(t *testing.T) {
	s := newStations(t, "ada", "bo")
	at := time.Now().Truncate(time.Millisecond)
	s[1].put("house", marker("house", "GAS", at), at)
	for _, remover := range s {
		s[0].put("house", marker("house", "GAS", at), at)
		merge(0, s...)
		must(remover.api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
		merge(0, s...)
	}
	if judge := knownbug.Always(t, 1494, "^it outlasts rm$"); strings.Contains(s[0].features("house"), "GAS") {
		judge.Error("it outlasts rm")
	}
}
