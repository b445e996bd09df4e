package tak

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// Bug 1100.
func TestALaterRepeatStandsAfterASplit(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo, now := s[0].connect(), s[1].connect(), time.Now()
	markers := func(remarks string, at time.Time) (all []string) {
		for i := range repeatsAtOnce + 2 { // so that the last wait for their turn
			all = append(all, marker(fmt.Sprintf("gate%02d", i), remarks, at))
		}
		return all
	}
	ada.send(append(markers("blocked", now), emergency("sos", "trapped", now))...)
	ada.settle()
	merge(0, s...)
	s[1].MoveTo(1)
	bo.send(append(markers("open", now.Add(time.Second)), eventText("sos", "b-a-o-can", now.Add(time.Second), ""))...)
	bo.settle()
	ada.send(append(markers("blocked", now.Add(2*time.Second)), emergency("sos", "trapped", now.Add(2*time.Second)))...)
	ada.settle()
	s[0].restart()
	merge(0, s...)
	for _, p := range []*phone{bo, s[0].connect()} {
		p.see("sos", "trapped")
		for i := range repeatsAtOnce + 2 {
			p.see(fmt.Sprintf("gate%02d", i), "blocked")
		}
	}
}

func TestAWaitingRepeatGoesAheadOfAnEarlierDeletionOnly(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].holdTurns()
	ada, bo := s[0].connect(), s[1].connect()
	const apart = 5 * time.Second // more than two ages can be wrong by
	ada.send(marker("early", "blocked", time.Now()), marker("late", "blocked", time.Now()))
	ada.settle()
	merge(0, s...)
	s[1].MoveTo(1)
	bo.send(deletion("early", time.Now()))
	bo.settle()
	time.Sleep(apart)
	s[0].server.sharing.Lock()
	s[0].server.repeatsAhead = repeatsAtOnce
	s[0].server.sharing.Unlock()
	ada.send(marker("early", "blocked", time.Now()), marker("late", "blocked", time.Now()))
	ada.settle()
	time.Sleep(apart)
	bo.send(deletion("late", time.Now()))
	bo.settle()
	s[1].MoveTo(0)
	ada.see("late", "t-x-d-d")
	bo.hear(`"early"`, "blocked", "deleted")
}

// Bug 1103.
func TestWordsThatKnewNothingOfEachOtherAreBothShown(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo, now := s[0].connect(), s[1].connect(), time.Now()
	ada.send(marker("house", "unsearched", now), marker("shed", "empty", now), emergency("sos", "hurt", now))
	ada.settle()
	merge(0, s...)
	for _, uid := range []string{"house", "shed", "sos"} {
		bo.see(uid, "")
	}
	s[1].MoveTo(1)
	later, slow := now.Add(time.Second), now.Add(-time.Minute)
	ada.send(marker("house", "all clear", later), deletion("shed", later), eventText("sos", "b-a-o-can", later, ""))
	bo.send(marker("house", "GAS LEAK", slow), marker("shed", "a child", slow), emergency("sos", "trapped", slow))
	ada.settle()
	bo.settle()
	merge(0, s...)
	for _, p := range []*phone{ada, bo, s[0].connect()} {
		p.hear("all clear", "GAS LEAK")
		p.hear("a child", "deleted")
		p.hear("trapped", "cancelled")
	}
	if at := ada.see("sos", "trapped").Moment("time"); !at.After(later) {
		t.Errorf("a client that has cancelled it at %v would ignore it at %v", later, at)
	}
	ada.see("shed", "a child")
	if shown := s[0].features(""); strings.Count(shown, `"cairn_disputed":true`) != 4 || !strings.Contains(shown, "GAS LEAK") {
		t.Errorf("the map has %s", shown)
	}

	now = time.Now()
	ada.send(marker("house", "aired", now), deletion("shed", now), cancellation("sos", now))
	ada.settle()
	merge(0, s...)
	bo.see("house", "aired")
	bo.see("shed", "t-x-d-d")
	bo.see("sos", "b-a-o-can")
	if shown := s[1].features(""); strings.Contains(shown, "cairn_disputed") || strings.Count(shown, `"Point"`) != 1 {
		t.Errorf("once that is settled, the map has %s", shown)
	}
}

func TestADisputedMarkerSaysSoUntilItIsEdited(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	ada, bo, now := s[0].connect(), s[1].connect(), time.Now()
	ada.send(eventText("house", "a-u-G", now, `<contact callsign="Clear"/>`))
	bo.send(eventText("house", "a-u-G", now.Add(-time.Minute), `<contact callsign="Gas"/>`))
	ada.settle()
	bo.settle()
	merge(0, s...)
	ada.see("house", `"Clear (Cairn: disputed)"`)
	edit := bo.see("house", `"Clear (Cairn: disputed)"`).Clone()
	bo.hear("Gas")
	edit.SetMoment("time", time.Now())
	edit.Detail("remarks").SetText("aired")
	bo.send(string(edit.Bytes()))
	ada.see("house", `"Clear"`)
	bo.see("house", `"Clear"`)
}

func TestAPhoneCancelsItsEmergencyAtAnotherDevice(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	for i, word := range []func(uid string, at time.Time) string{func(uid string, at time.Time) string { return emergency(uid, "hurt", at) }, cancellation} {
		time.Sleep(time.Duration(i) * longApart)
		medic := s[i].connect()
		medic.send(report("medic", "Medic"), word("sos", time.Now()))
		medic.settle()
	}
	merge(0, s...)
	s[0].connect().see("sos", "b-a-o-can")
}

// As b5f928ba wrote them, with only the time in their types. Only a write that repeats a version still gets such a type.
// They meet long after both servers have started (bug 1299).
func TestItemsOfTheLastReleaseKeepTheirMeaning(t *testing.T) {
	s := newStations(t, "ada", "bo")
	now := time.Now().Truncate(time.Millisecond)
	store := func(s *station, uid, text string, at time.Time) {
		must(s.api.Put(t.Context(), "tak/"+uid, []byte(text), client.WriteOptions{
			Type: schema.EventTypeAt(at), SameAs: &client.SameAs{Version: 1}, Queue: true, Wait: client.NoWait, NoPlace: strings.Contains(text, "b-a-o-can"),
		}))
	}
	s[1].MoveTo(1)
	later := now.Add(time.Second)
	store(s[0], "gate", marker("gate", "open", later), later)
	store(s[1], "gate", marker("gate", "blocked", now), now)
	store(s[0], "sos", emergency("sos", "trapped", now), now)
	store(s[1], "sos", eventText("sos", "b-a-o-can", later, ""), later)
	store(s[1], "heli", track("heli", "", now, time.Millisecond), now)
	time.Sleep(2 * ageError)
	merge(0, s...)
	for _, it := range s[0].items() {
		if it.Type != schema.EventTypeAt(now) && it.Type != schema.EventTypeAt(later) {
			t.Fatalf("%s has the type %q", it.Name, it.Type)
		}
	}
	p := s[1].connect()
	p.see("gate", "open")
	p.see("sos", "b-a-o-can")
	if shown := s[1].features(""); strings.Count(shown, `"Point"`) != 1 || !strings.Contains(shown, `"open"`) || strings.Contains(shown, "cairn_disputed") {
		t.Errorf("the map has %s", shown)
	}
	p.send(deletion("gate", time.Now()))
	s[0].connect().see("gate", "t-x-d-d")
}

// Bug 1105.
func TestAnItemsVersionsGoByTheirNumbers(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo, now := s[0].connect(), s[1].connect(), time.Now()
	correct := func(from, to string) {
		merge(0, s...)
		got := must(s[0].api.Get(t.Context(), "ada", "tak/house", client.ReadOptions{}))
		must(s[0].api.Put(t.Context(), "tak/house", bytes.ReplaceAll(got.Body, []byte(from), []byte(to)), client.WriteOptions{Type: got.Type, Queue: true}))
	}
	ada.send(marker("house", "open", now))
	first := bo.see("house", "open")
	correct("open", "shut")
	if !bo.see("house", "shut").Moment("time").After(first.Moment("time")) {
		t.Error("a client would ignore the correction")
	}
	ada.see("house", "shut")

	// The edit has not seen a correction that comes after it.
	bo.send(marker("house", "searched", now))
	bo.settle()
	correct("shut", "fire")
	bo.hear("searched", "fire")
}

// Bug 1106.
func TestASupersededEventIsMarked(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada := s[0].connect()
	ada.send(marker("zone", "safe", time.Now()), marker("way", "free", time.Now()))
	ada.settle()
	merge(0, s...)
	s[1].MoveTo(1)
	connected := s[1].connect()
	connected.see("zone", "safe")
	news := must(s[1].api.Entry(t.Context(), "ada", "tak/zone"))
	news.Version++
	must(0, s[1].server.hear(t.Context(), news))
	edit := must(cot.Parse([]byte(emergency("way", "blocked", time.Now()))))
	must(0, s[1].server.hear(t.Context(), client.Item{Owner: "cy", Name: "tak/way", Version: 1, Type: cot.WordOf(edit, "cy", "").Type()}))
	for _, p := range []*phone{connected, s[1].connect()} {
		p.see("zone", "OUTDATED")
		p.see("way", "OUTDATED")
	}
	// One who has only been told of a word can clear the map, but does not replace that (bug 1359).
	connected.hear("emergency", `"cy"`)
	connected.send(deletion("way", time.Now()))
	connected.settle()
	next := s[1].connect()
	next.see("way", "t-x-d-d")
	if !s[1].server.shared.view(keyOf("way"), nil).isOutdated() {
		t.Fatal("a word that nobody was shown is replaced")
	}
	next.hear("emergency", `"cy"`)

	s[1].stop()
	s[1].Stop()
	s[1].Learn("ada", "tak/zone", news.Version, 400)
	s[1].Start()
	s[1].serve(nil)
	late := s[1].connect()
	if late.see("zone", "OUTDATED"); len(late.about("zone")) != 1 {
		t.Errorf("it was first sent %s", late.about("zone")[0].Bytes())
	}
}

// Bug 1107.
func TestARemovedItemLeavesTheClientsAndBringsBackNoOlderWord(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo := s[0].connect(), s[1].connect()
	bo.send(marker("house", "all clear", time.Now()))
	ada.see("house", "all clear")
	ada.send(marker("house", "gas", time.Now()), marker("way", "safe", time.Now()), marker("van", "parked", time.Now()))
	ada.settle()
	merge(0, s...)
	for _, uid := range []string{"house", "way"} {
		must(s[0].api.Delete(t.Context(), "tak/"+uid, client.WriteOptions{Queue: true}))
		ada.see(uid, "t-x-d-d")
		bo.see(uid, "t-x-d-d")
	}
	eventually(t, "the map has only the van", func() bool { return strings.Count(s[1].features(""), `"Point"`) == 1 })
	s[1].restart()
	back := s[1].connect()
	back.see("house", "t-x-d-d")
	back.see("way", "t-x-d-d")

	s[0].MoveTo(1)
	must(s[0].api.Delete(t.Context(), "tak/van", client.WriteOptions{Queue: true, Wait: client.NoWait}))
	ada.see("van", "t-x-d-d")
	s[0].restart()
	s[0].connect().see("van", "t-x-d-d")
}

func TestAnEditThatIsRemovedWithoutItsServerBringsBackNoOlderWord(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada := s[0].connect()
	s[1].connect().send(marker("house", "all clear", time.Now()))
	ada.see("house", "all clear")
	ada.send(marker("house", "gas", time.Now()))
	ada.settle()
	merge(0, s...)
	s[0].stop()
	must(s[0].api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
	eventually(t, "bo has the news", func() bool { return must(s[1].api.Entry(t.Context(), "ada", "tak/house")).Deleted })
	eventually(t, "the older word is off the map", func() bool { return !strings.Contains(s[1].features(""), "all clear") })
	s[1].restart()
	s[1].connect().see("house", "t-x-d-d")
}

// Bug 1238.
func TestAnEditThatIsRemovedWhileNoServerRunsBringsBackNoOlderWord(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada := s[0].connect()
	s[1].connect().send(marker("house", "all clear", time.Now()))
	ada.see("house", "all clear")
	ada.send(marker("house", "gas", time.Now()))
	ada.settle()
	merge(0, s...)
	s[0].stop()
	s[1].stop()
	must(s[0].api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
	eventually(t, "bo has the news", func() bool { return must(s[1].api.Entry(t.Context(), "ada", "tak/house")).Deleted })
	if strings.Contains(s[1].features(""), "all clear") {
		t.Error("the older word is back")
	}
	s[1].restart()
	s[1].connect().see("house", "t-x-d-d")
}

// Bug 1113.
func TestAnEventOfTheFarFutureCanBeDeleted(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada, bo := s[0].connect(), s[1].connect()
	for _, year := range []int{9000, 9999} {
		uid, e := fmt.Sprint("way", year), must(cot.Parse([]byte(marker(fmt.Sprint("way", year), "safe", time.Now()))))
		end := time.Date(year, 12, 31, 23, 59, 59, 999e6, time.UTC)
		e.SetTimes(end, end)
		ada.send(string(e.Bytes()))
		bo.see(uid, "safe")
		bo.send(deletion(uid, time.Now()))
		ada.see(uid, "t-x-d-d")
	}
}

// Bug 1110.
func TestTheMapHasOnlyWhatStands(t *testing.T) {
	s := newStations(t, "ada", "bo")
	ada := s[0].connect()
	to := func(remarks string, names ...string) string {
		return eventText("rally", "b-m-p-w", time.Now(), "<remarks>"+remarks+`</remarks><marti><dest callsign="`+strings.Join(names, `"/><dest callsign="`)+`"/></marti>`)
	}
	ada.send(marker("rally", "first", time.Now()), to("second", "one"), to("third", "one", "two"),
		eventText("gone", "t-x-d-d", time.Now(), `<link uid="rally"/><marti><dest callsign="one"/></marti>`))
	ada.settle()
	merge(0, s...)
	if shown := s[1].features(""); strings.Count(shown, `"Point"`) != 1 || !strings.Contains(shown, "third") {
		t.Errorf("the map has %s", shown)
	}
	ada.send(track("heli", "", time.Now(), 2*time.Second))
	ada.settle()
	must(0, s[0].server.writeNextPaced(t.Context()))
	merge(0, s...)
	eventually(t, "the track has lapsed", func() bool { return !strings.Contains(s[1].features(""), "tak/heli") })
}
