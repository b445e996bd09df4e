package tak

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

func TestEditsOnBothSidesOfASplitEndAsOne(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy", "dee")
	ada, cy, now := s[0].connect(), s[2].connect(), time.Now()
	ada.send(marker("gate", "blocked", now), marker("van", "parked", now))
	cy.see("gate", "blocked")
	cy.see("van", "parked")

	s[2].MoveTo(1)
	s[3].MoveTo(1)
	ada.send(marker("gate", "half open", now.Add(time.Second)), eventText("any", "t-x-d-d", now, `<link uid="van"/>`))
	cy.send(marker("gate", "open", now.Add(2*time.Second)))
	ada.settle()
	cy.settle()
	s[2].MoveTo(0)
	s[3].MoveTo(0)
	ada.see("gate", ">open<")
	cy.see("van", "t-x-d-d")

	late := s[1].connect()
	late.see("gate", ">open<")
	late.see("van", "t-x-d-d")
	cy.see("gate", ">open<")
	if got := cy.about("gate"); len(got) != 2 {
		t.Errorf("the later writer was sent %d events, and not only the first and its own", len(got))
	}
}

func TestAnEditOfAFastClocksWordGoesOnTop(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo := s[0].connect(), s[1].connect()
	ada.send(marker("gate", "blocked", time.Now().Add(time.Hour)))
	first := bo.see("gate", "blocked")
	bo.send(marker("gate", "open", time.Now()))
	edit := ada.see("gate", "open")
	if !edit.Moment("time").After(first.Moment("time")) || edit.Moment("stale").Before(time.Now().Add(time.Hour)) {
		t.Errorf("a client would ignore %s", edit.Bytes())
	}
}

func TestWhatIsMadeAloneOutlastsARestartAndArrivesLater(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].MoveTo(1)
	ada := s[0].connect()
	ada.send(marker("cellar", "two people &amp; a dog\n&lt;alive&gt;", time.Now()), eventText("ada-911", "b-a-o-tbl", time.Now(), "<emergency/>"))
	ada.settle()
	s[0].restart()
	s[0].connect().see("cellar", "two people")

	s[0].MoveTo(0)
	bo := s[1].connect()
	if text := bo.see("cellar", "dog").FindElement("detail/remarks").Text(); text != "two people & a dog\n<alive>" {
		t.Errorf("the remarks are %q", text)
	}
	bo.see("ada-911", "b-a-o-tbl")
	for _, item := range s[1].items() {
		if item.Urgent != (item.Name == "tak/ada-911") || item.Place == nil {
			t.Errorf("it is listed as %+v", item)
		}
	}
	ada = s[0].connect()
	ada.see("ada-911", "b-a-o-tbl")
	ada.send(eventText("other", "b-a-o-can", time.Now(), `<link uid="ada" type="a-f-G"/><link uid="ada-911" type="b-a-o-tbl"/>`))
	bo.see("ada-911", "b-a-o-can")
}

func TestEchoesWriteNothingAndRepeatsTakeTurns(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, gateway, now := s[0].connect(), s[1].connect(), time.Now()
	ada.send(marker("gate", "blocked", now))
	old := gateway.see("gate", "blocked")
	ada.send(marker("gate", "open", now.Add(time.Second)))
	gateway.see("gate", "open")
	gateway.send(string(old.Bytes()))
	gateway.settle()
	if queued := must(s[1].api.Outbox(t.Context())); len(queued) > 0 || len(s[1].items()) != 1 {
		t.Errorf("there are %+v and %+v", queued, s[1].items())
	}
	// A repeat has to be stored (see TestALaterRepeatStandsAfterASplit), but is not passed on, and a feed of them takes little air.
	versions := map[string]bool{}
	for i := range 50 {
		gateway.send(marker("gate", "open", now.Add(time.Minute+time.Duration(i)*time.Second)))
		gateway.settle()
		for _, w := range must(s[1].api.Outbox(t.Context())) {
			versions[w.Type] = true
		}
		if own := must(s[1].api.Entry(t.Context(), "bo", "tak/gate")); own.Version != 0 {
			versions[own.Type] = true
		}
	}
	gateway.send(marker("after", "it", now))
	ada.see("after", "it")
	if len(versions) > 2*int(time.Since(now)/pace)+2 || len(ada.about("gate")) > 0 {
		t.Errorf("the repeats made %d versions, and ada was sent %d", len(versions), len(ada.about("gate")))
	}
	old.SetMoment("time", now.Add(2*time.Minute)) // a person's edit, by a client that keeps the mark
	gateway.send(string(old.Bytes()))
	ada.see("gate", "blocked")
}

func TestAPhoneIsSeenWhereItIsAndGetsWhatWaitedForIt(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bystander := s[0].connect(), s[1].connect()
	ada.send(eventText("whisper", "b-t-f", time.Now(), `<marti><dest callsign="Medic"/></marti>`), marker("after", "it", time.Now()))
	bystander.see("after", "it")
	ada.see("cairn-bo", `callsign="bo"`)

	medic := s[1].connect()
	medic.see("after", "it")
	for range 5 {
		medic.send(report("phone-7", "Medic"))
	}
	medic.see("whisper", "b-t-f")
	bystander.see("phone-7", `speed="1"`)
	seen, bo := ada.see("phone-7", `callsign="Medic"`), must(s[1].api.Status(t.Context()))
	if place := must(seen.Point()); math.Abs(place.Lat-bo.Place.Lat) > 1e-4 && math.Abs(place.Lat-53.55) > 1e-4 || !seen.IsContact() {
		t.Errorf("bo's phone is shown as %s", seen.Bytes())
	}
	ada.see("cairn-bo", "t-x-d-d")
	if len(bystander.about("whisper")) > 0 || len(medic.about("phone-7")) > 0 {
		t.Error("a client got what was not for it")
	}
}

func TestAFeedOfTracksTakesLittleAir(t *testing.T) {
	s := newStations(t, "ada", "bo")
	feed, beside, began := s[0].connect(), s[0].connect(), time.Now()
	for i := range 100 {
		track := eventText(fmt.Sprint("plane-", i%20), "a-n-A", time.Now(), fmt.Sprintf("<remarks>report %d</remarks>", i))
		feed.send(strings.Replace(track, `how="h-e"`, `how="m-g"`, 1))
	}
	beside.see("plane-19", "report 99")
	s[1].connect().see("plane-0", "report 80")
	if written := len(s[1].items()); written > int(time.Since(began)/pace)+1 {
		t.Errorf("%d tracks were written in %v", written, time.Since(began))
	}
}

func TestABadEventIsExplainedAndSpoilsNoOther(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, good := s[0].connect(), marker("bad", "text", time.Now())
	must(s[1].api.Put(t.Context(), cot.Prefix+"junk", []byte("no XML"), client.WriteOptions{Queue: true}))
	for _, c := range [][2]string{
		{strings.Replace(good, "</remarks>", "", 1), "not XML"},
		{strings.Replace(good, "text", "Stra\xdfe", 1), "UTF-8"},
		{strings.Replace(good, `uid="bad"`, "", 1), "no uid"},
		{strings.Replace(good, "53.55", "95", 1), "degrees"},
		{strings.Replace(good, ` time="2`, ` time="x`, 1), "its time"},
		{marker("bad", strings.Repeat("long ", cot.MaxBytes), time.Now()), "over 200000 bytes"},
	} {
		ada.send(c[0])
		ada.see("GeoChat.Cairn", c[1])
	}
	odd := strings.Repeat("ü/@", 100)
	ada.send(marker(odd, "arrives", time.Now()))
	s[1].connect().see(odd, "arrives")
	if slices.ContainsFunc(s[1].items(), func(item client.Item) bool { return item.Name == cot.Prefix+"bad" }) {
		t.Error("a bad event was shared")
	}
}

func TestABrowsersRequestIsNoStream(t *testing.T) {
	request := "POST / HTTP/1.1\r\n\r\n</event>" + marker("forged", "text", time.Now())
	for e, err := range cot.Events(strings.NewReader(request)) {
		if err == nil {
			t.Errorf("it gave %s", e.Bytes())
		}
	}
}

func TestAnEditThatAwaitsAStartGoesOnTop(t *testing.T) {
	s := newStations(t, "ada", "bo")
	bo := s[1].connect()
	s[0].connect().send(marker("gate", "blocked", time.Now().Add(time.Hour)))
	bo.see("gate", "blocked")
	s[0].stop()
	listener := must(Listen("127.0.0.1:0", nil))
	ada := newPhone(t, must(net.Dial("tcp", listener.Addr().String())))
	ada.send(marker("gate", "open", time.Now()))
	s[0].serveOn(listener)
	ada.see("gate", "open")
	bo.see("gate", "open")
}

func TestADeletionForAllEndsWhatWasSentToSome(t *testing.T) {
	s := newStations(t, "ada")[0]
	ada, medic, now := s.connect(), s.connect(), time.Now()
	ada.send(eventText("gate", "b-m-p-s-m", now.Add(time.Hour), `<marti><dest callsign="Medic"/></marti>`), eventText("any", "t-x-d-d", now, `<link uid="gate"/>`))
	if at := medic.see("gate", "t-x-d-d").Moment("time"); !at.After(now.Add(time.Hour)) {
		t.Errorf("the deletion is dated %v, below its marker", at)
	}
	medic.send(report("phone-7", "Medic"))
	medic.settle()
	ada.send(marker("after", "it", now))
	medic.see("after", "it")
	if got := medic.about("gate"); len(got) != 1 {
		t.Errorf("the marker came back as %s", got[1].Bytes())
	}
}

func TestEmergenciesOnTheMoveWaitForNoTurnAndTheirRepeatsForOne(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].holdTurns()
	ada, bo, uids := s[0].connect(), s[1].connect(), []string{"first", "second"}
	for _, remarks := range []string{"here", "moved", "moved on"} {
		ada.send(emergency(uids[0], remarks, time.Now()), emergency(uids[1], remarks, time.Now()))
		bo.see(uids[0], remarks)
		bo.see(uids[1], remarks)
	}
	stored := func(uid string) (at time.Time) {
		listed := must(s[0].api.Entry(t.Context(), "ada", "tak/"+uid))
		for _, w := range must(s[0].api.Outbox(t.Context())) {
			if w.Name == listed.Name {
				listed.Type = w.Type
			}
		}
		return cot.Listed("ada", listed.Name, listed.Type, 0, 0).At
	}
	merge(0, s...)
	s[0].MoveTo(1)
	began, writes := time.Now(), 0
	var at time.Time
	for i := range 100 {
		at = began.Add(time.Duration(i+1) * time.Second).Truncate(time.Millisecond)
		ada.send(emergency(uids[i%2], "moved on", at))
		if ada.settle(); stored(uids[i%2]).Equal(at) {
			writes++
		}
	}
	if writes < repeatsAtOnce || writes > repeatsAtOnce+2*int(time.Since(began)/pace+1) {
		t.Errorf("100 repeats made %d writes", writes)
	}
	must(0, s[0].server.writeNextPaced(t.Context()))
	if !stored(uids[0]).Equal(at.Add(-time.Second)) || !stored(uids[1]).Equal(at) {
		t.Error("one turn has not stored the last repeats of both")
	}
}

func TestAPhoneThatHasLeftIsNotShownWithItsDevice(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, medic := s[0].connect(), s[1].connect()
	ada.see("cairn-bo", `callsign="bo"`)
	medic.send(report("phone-7", "Medic"))
	ada.see("cairn-bo", "t-x-d-d")

	medic.conn.Close()
	eventually(t, "the phone is missed", func() bool { return s[1].server.sessions.Load() == 0 })
	if err := s[1].server.markDeparted(t.Context()); err != nil {
		t.Fatal(err)
	}
	ada.see("cairn-bo", `callsign="bo"`)
	s[1].connect().send(report("phone-7", "Medic"))
	ada.see("cairn-bo", "t-x-d-d")
}

func TestTheMapHasARouteUntilAnotherDeviceDeletesIt(t *testing.T) {
	stations := newStations(t, "ada", "bo")
	ada, scout, medic := stations[0], stations[0].connect(), stations[1].connect()
	isShown := func() (feature, layer bool) {
		return strings.Contains(ask("GET", ada.URL+"/v1/features", ""), `"LineString"`), strings.Contains(ask("GET", ada.URL+"/v1/layers?near=53.5,9.9", ""), "tak/way")
	}
	// ATAK gives a route no point of its own.
	scout.send(strings.Replace(eventText("way", "b-m-r", time.Now(), `<link point="53.5,9.9"/><link point="53.6,9.9"/>`), `lat="53.55" lon="9.99"`, `lat="0" lon="0"`, 1))
	medic.see("way", "b-m-r")
	eventually(t, "it is shown", func() bool { feature, layer := isShown(); return feature && layer })
	medic.send(eventText("gone", "t-x-d-d", time.Now(), `<link uid="way"/>`))
	eventually(t, "it is gone", func() bool { feature, layer := isShown(); return !feature && !layer })
}

func TestTheMapLosesACancelledEmergencyAndADeletedMarkerThatWasSentToOne(t *testing.T) {
	stations := newStations(t, "ada", "bo")
	scout := stations[0].connect()
	points := func() int { return strings.Count(ask("GET", stations[0].URL+"/v1/features", ""), `"Point"`) }
	long := strings.Repeat("x", 300)
	scout.send(eventText("help", "b-a-o-tbl", time.Now(), ""), eventText("gas", "b-m-p-s-m", time.Now(), `<marti><dest callsign="Medic"/></marti>`),
		eventText(long, "b-m-p-s-m", time.Now(), `<marti><dest callsign="`+long+`"/></marti>`))
	eventually(t, "they are shown", func() bool { return points() == 3 })
	scout.send(eventText("help", "b-a-o-can", time.Now(), ""), eventText("gone", "t-x-d-d", time.Now(), `<link uid="gas"/>`), eventText("gone", "t-x-d-d", time.Now(), `<link uid="`+long+`"/>`))
	eventually(t, "they are gone", func() bool { return points() == 0 })
}
