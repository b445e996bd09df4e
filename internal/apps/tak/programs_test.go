package tak

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// Bugs 1300 and 1238.
func TestAProgramsWordOfAnyTypeReplacesJustWhatItsDeviceHad(t *testing.T) {
	s := newStations(t, "ada", "bo")
	put := func(remarks, contentType string) {
		must(s[1].api.Put(t.Context(), "tak/house", []byte(marker("house", remarks, time.Now().Add(time.Second))), client.WriteOptions{Type: contentType, Queue: true, Wait: client.NoWait}))
		merge(0, s...)
	}
	keptType := func() string { return must(s[1].api.Entry(t.Context(), "bo", "tak/house")).Type }
	crew := s[0].connectAs("Crew")
	crew.say(s, marker("house", "NEW", time.Now()))
	put("SEARCHING", "text/xml")
	s[0].draws("house", "SEARCHING")

	s[1].MoveTo(1)
	crew.send(marker("house", "GAS", time.Now()))
	crew.settle()
	put("CLEAR", keptType())
	s[0].draws("house", "CLEAR", "GAS")
	put("CLEAR", keptType()) // as a feed does by itself
	s[0].draws("house", "CLEAR", "GAS")
	put("AIRED", keptType())
	s[0].draws("house", "AIRED")

	must(s[1].api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
	merge(0, s...)
	s[0].draws("house")
	put("SHUT", "")
	s[0].draws("house", "SHUT")
}

func TestALateRepeatOfAProgramsWriteReplacesNothingThatMayHaveComeSince(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAs("Crew").say(s, marker("house", "GAS", time.Now()))
	text := marker("house", "CLEAR", time.Now())
	for range 2 {
		request := must(http.NewRequest("PUT", s[1].URL+"/v1/items/bo/tak/house?queue=ok", strings.NewReader(text)))
		request.Header = http.Header{"Content-Type": {schema.EventType}, schema.HeaderIdempotency: {"key"}, schema.HeaderRepeatAfter: {"60000"}}
		answer := must(http.DefaultClient.Do(request))
		if answer.Body.Close(); answer.StatusCode >= 300 || answer.Header.Get(schema.HeaderOtherLabels) != "" {
			t.Fatal(answer.Status, answer.Header)
		}
		merge(0, s...)
		s[0].draws("house", "CLEAR", "GAS")
	}
}

// Bug 1358.
func TestTheServerWritesOverNoPutThatItHasNotHeardOf(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].holdTurns()
	crew := s[0].connectAs("Crew")
	put := func(uid string) { // with the item's type, as "cairn put" does
		kept := must(s[0].api.Entry(t.Context(), "ada", "tak/"+uid)).Type
		must(s[0].api.Put(t.Context(), "tak/"+uid, []byte(marker(uid, "GAS", time.Now())), client.WriteOptions{Type: kept, Queue: true, Wait: client.NoWait}))
	}
	crew.say(s, marker("house", "CLEAR", time.Now()), marker("house", "CLEAR", time.Now()), marker("shed", "NEW", time.Now()))
	crew.send(marker("house", "CLEAR", time.Now()))
	crew.settle()
	put("house")
	must(0, s[0].server.writeNextPaced(t.Context()))
	merge(0, s...)
	s[1].draws("house", "GAS")

	s[0].MoveTo(1)
	put("shed")
	crew.say(s, marker("shed", "CLEAR", time.Now().Add(-time.Second)))
	s[1].draws("shed", "CLEAR", "GAS")
}

// Bug 1383.
func TestOneEventThatIsPutOnSeveralDevicesStands(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy", "dee")
	s[3].connectAs("Crew").say(s, emergency("sos", "TRAPPED", time.Now()))
	at := time.Now().Truncate(time.Millisecond)
	for _, station := range s[:3] {
		station.put("sos", cancellation("sos", at), at)
		merge(0, s...)
		s[3].draws("sos")
	}
}

// Bug 1385.
func TestAnUnchangedPutAtAnotherDeviceSettlesNoDispute(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[1].MoveTo(1)
	at := time.Now().Truncate(time.Millisecond)
	later := at.Add(time.Second)
	s[1].put("house", marker("house", "GAS", at), at)
	for _, station := range []*station{s[0], s[2]} {
		station.put("house", marker("house", "CLEAR", later), later)
		merge(0, s...)
		s[1].draws("house", "CLEAR", "GAS")
	}
}

// Bug 1402.
func TestAProgramsCancellationIsNoPointOnTheMap(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].connectAs("Crew").say(s, emergency("sos", "TRAPPED", time.Now()))
	at := time.Now().Truncate(time.Millisecond)
	s[0].put("sos", cancellation("sos", at), at)
	merge(0, s...)
	if shown := s[1].features("sos"); strings.Contains(shown, `"Point"`) {
		t.Errorf("the map has %s", shown)
	}
}

// Bug 1405.
func TestALateCopyOfAPutEventStaysReplaced(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	at := time.Now().Truncate(time.Millisecond)
	s[1].put("sos", emergency("sos", "TRAPPED", at), at)
	crew := s[0].connectAs("Crew")
	crew.see("sos", "TRAPPED")
	crew.say(s, cancellation("sos", time.Now()))
	s[2].put("sos", emergency("sos", "TRAPPED", at), at)
	merge(0, s...)
	s[0].draws("sos")
}

// Bug 1406.
func TestAnUnchangedPutOverTheOtherWordsItemSettlesNoDispute(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	at := time.Now().Truncate(time.Millisecond)
	later := at.Add(time.Second)
	s[1].put("house", marker("house", "GAS", at), at)
	s[0].put("house", marker("house", "CLEAR", later), later)
	merge(0, s...)
	s[0].draws("house", "CLEAR", "GAS")
	s[1].put("house", marker("house", "CLEAR", later), later)
	merge(0, s...)
	s[0].draws("house", "CLEAR", "GAS")
}

// Bug 1406.
func TestAWordThatAPutHasSetAsideStaysTheSameWord(t *testing.T) {
	for name, options := range map[string]client.WriteOptions{
		"direct": {Type: schema.EventType, Wait: time.Minute}, "queued": {Type: schema.EventType, Queue: true, Wait: client.NoWait}, "with its item's type": {Wait: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStations(t, "ada", "bo", "cy")
			crew, chief := s[1].connectAs("Crew"), s[2].connectAs("Chief")
			s[0].MoveTo(1)
			crew.send(marker("house", "GAS", time.Now()))
			crew.settle()
			later := time.Now().Add(time.Second).Truncate(time.Millisecond)
			clear := marker("house", "CLEAR", later)
			s[0].put("house", clear, later)
			merge(0, s...)
			if options.Type == "" {
				options.Type = must(s[1].api.Entry(t.Context(), "bo", "tak/house")).Type
			}
			for range 3 {
				must(s[1].api.Put(t.Context(), "tak/house", []byte(clear), options))
			}
			merge(0, s...)
			s[0].draws("house", "CLEAR", "GAS")
			if third := must(s[1].api.Entry(t.Context(), "bo", schema.SpareEventName("tak/house", 3))); third.Version != 0 {
				t.Error("it has been set aside twice")
			}
			eventually(t, "the chief has both words", func() bool { return len(chief.about("GeoChat.Cairn")) > 0 })
			chief.settle()
			chief.say(s, marker("house", "AIRED", time.Now()))
			s[0].draws("house", "AIRED")
		})
	}
}

// Bug 1406.
func TestAWordThatWasReplacedElsewhereDoesNotComeBackForBeingSetAside(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[0].MoveTo(1)
	s[1].connectAs("Crew").say(s[1:], marker("house", "GAS", time.Now()))
	later := time.Now().Add(time.Second).Truncate(time.Millisecond)
	s[0].put("house", marker("house", "CLEAR", later), later)
	s[2].MoveTo(2)
	s[2].put("house", marker("house", "AIRED", later), later)
	merge(0, s[:2]...)
	s[1].put("house", marker("house", "CLEAR", later), later)
	merge(0, s[:2]...)
	s[0].draws("house", "CLEAR", "GAS")
	merge(0, s...)
	s[0].draws("house", "AIRED", "CLEAR")
}

func TestRemovingAnEventThatWasPutOnTwoDevicesTakesItAway(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, at := s[0].connectAs("Crew"), time.Now().Truncate(time.Millisecond)
	for i, uid := range []string{"house", "shed"} {
		for _, gateway := range s {
			gateway.put(uid, marker(uid, "GAS", at), at)
			merge(0, s...)
		}
		crew.see(uid, "GAS")
		must(s[i].api.Delete(t.Context(), "tak/"+uid, client.WriteOptions{Queue: true}))
		merge(0, s...)
		s[0].draws(uid)
		crew.see(uid, "t-x-d-d")

		again := at.Add(time.Second)
		s[0].put(uid, marker(uid, "GAS", again), again)
		merge(0, s...)
		s[1].draws(uid, "GAS")
	}
}

// Bug 1406.
func TestAPutThatFailsItsConditionSetsNothingAside(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[1].connectAs("Crew")
	s[0].MoveTo(1)
	crew.send(marker("house", "GAS", time.Now()))
	crew.settle()
	later := time.Now().Add(time.Second).Truncate(time.Millisecond)
	clear := marker("house", "CLEAR", later)
	s[0].put("house", clear, later)
	merge(0, s...)
	listed := must(s[1].api.Entry(t.Context(), "bo", "tak/house"))
	for _, stale := range []client.WriteOptions{{IfVersion: listed.Version - 1}, {Seen: &client.Seen{Versions: []uint64{1}}}} {
		_, err := s[1].api.Put(t.Context(), "tak/house", []byte(clear), stale)
		if spare := must(s[1].api.Entry(t.Context(), "bo", schema.SpareEventName("tak/house", 2))); err == nil || spare.Version != 0 {
			t.Errorf("it ends in %v, and leaves version %d of a further item", err, spare.Version)
		}
	}

	// The removal of a put that has kept the other word's type leaves that word.
	must(s[1].api.Put(t.Context(), "tak/house", []byte(clear), client.WriteOptions{Type: listed.Type, Wait: time.Minute}))
	must(s[1].api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
	merge(0, s...)
	s[0].draws("house", "GAS") // the event that was put on both devices goes from both
}

// Bug 1478. The first put leaves the other word waiting in a further item, beside the item that it was copied from.
func TestAnUnchangedPutReplacesNoCopyOfTheOtherWordThatStillWaits(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	at := time.Now().Truncate(time.Millisecond)
	later := at.Add(time.Second)
	s[1].put("house", marker("house", "GAS", at), at)
	s[0].put("house", marker("house", "CLEAR", later), later)
	merge(0, s...)
	s[1].draws("house", "CLEAR", "GAS")
	s[1].MoveTo(1)
	s[1].put("house", marker("house", "CLEAR", later), later)
	queued := must(s[1].api.Outbox(t.Context()))
	if len(queued) != 2 {
		t.Errorf("more waits than the word and the put: %+v", queued)
	}
	must(0, s[1].api.Discard(t.Context(), queued[1].ID))
	s[1].put("house", marker("house", "CLEAR", later), later)
	merge(0, s...)
	s[0].draws("house", "CLEAR", "GAS")
}

// Bug 1490.
func TestAPutThatKeepsAClientsTypeReplacesWhatItsDeviceHad(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, chief := s[0].connectAs("Crew"), s[1].connectAs("Chief")
	crew.say(s, emergency("sos", "TRAPPED", time.Now()))
	chief.see("sos", "TRAPPED")
	chief.settle()
	chief.say(s, emergency("sos", "HURT", time.Now()))
	kept := must(s[0].api.Entry(t.Context(), "ada", "tak/sos")).Type
	must(s[0].api.Put(t.Context(), "tak/sos", []byte(cancellation("sos", time.Now().Add(time.Second))), client.WriteOptions{Type: kept, Wait: time.Minute}))
	merge(0, s...)
	s[1].draws("sos")
}

// Bug 1494.
func TestRemovingAnEditThatWasPutOnTwoDevicesApartTakesItAway(t *testing.T) {
	s := newStations(t, "ada", "bo")
	at := time.Now().Truncate(time.Millisecond)
	later := at.Add(time.Second)
	s[0].put("house", marker("house", "NEW", at), at)
	merge(0, s...)
	s[1].MoveTo(1)
	for _, gateway := range s {
		gateway.put("house", marker("house", "GAS", later), later)
	}
	merge(0, s...)
	must(s[0].api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
	merge(0, s...)
	s[1].draws("house")
}

// Bug 1494.
func TestAnEventThatIsPutAfterItsRemovalAtAnotherDeviceStands(t *testing.T) {
	s := newStations(t, "ada", "bo")
	at := time.Now().Truncate(time.Millisecond)
	for _, gateway := range []*station{s[0], s[1], s[0], s[1]} {
		gateway.put("house", marker("house", "GAS", at), at)
		merge(0, s...)
		s[0].draws("house", "GAS")
		must(gateway.api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
		merge(0, s...)
		s[0].draws("house")
	}
}

// Bug 1494.
func TestAnEventThatIsPutAfterItsRemovalStandsBesideACopyThatHasGone(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	at := time.Now().Truncate(time.Millisecond)
	for uid, last := range map[string]*station{"house": s[1], "shed": s[2]} {
		for _, gateway := range s[:2] {
			gateway.put(uid, marker(uid, "GAS", at), at)
			merge(0, s...)
		}
		must(s[0].api.Delete(t.Context(), "tak/"+uid, client.WriteOptions{Queue: true}))
		merge(0, s...)
		last.put(uid, marker(uid, "GAS", at), at)
		merge(0, s...)
		s[0].draws(uid, "GAS")
	}
}
