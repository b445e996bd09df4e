package tak

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
)

// sayOnce is what a script does: it connects, sends one event, and hangs up.
func (s *station) sayOnce(text string) {
	script := s.connect()
	script.send(text)
	script.settle()
	s.hangUp(script)
}

// Bug 1301.
func TestAFeedThatConnectsForEachEventLeadsInBoundedRoomAndErasesNoWarning(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[1].connectAs("Crew")
	for level := range 5 * maxFeedWords {
		switch level {
		case 3:
			s[0].sayOnce(emergency("river", "FLOOD", time.Now()))
		case 2 * maxFeedWords:
			s[0].sayOnce(marker("gauge", "GAS", time.Now()))
		}
		for _, uid := range []string{"gauge", "river"} { // with whole seconds, so many have one time
			s[0].sayOnce(marker(uid, fmt.Sprint("level ", level, "."), time.Now().Truncate(time.Second)))
		}
		crew.see("gauge", fmt.Sprint("level ", level, "."))
	}
	merge(0, s...)
	if items := len(s[1].items()); items > 2*maxFeedWords+1 { // with the crew's card
		t.Errorf("the feeds have taken %d items", items)
	}
	s[1].draws("gauge", "GAS")
	s[1].draws("river", "FLOOD")
	crew.see("river", "FLOOD")
	s[1].connect().hear(`"gauge"`, "GAS")
}

// Bug 1301.
func TestAFeedsUpdatesDoNotFillTheChat(t *testing.T) {
	s := newStations(t, "ada")[0]
	crew := s.connectAs("Crew")
	s.sayOnce(marker("gate", "SHUT", time.Now()))
	s.sayOnce(marker("gate", "AJAR", time.Now()))
	crew.hear("AJAR", "SHUT")
	for _, remarks := range []string{"OPEN", "SHUT", "WIDE"} {
		s.sayOnce(marker("gate", remarks, time.Now()))
		crew.see("gate", remarks)
	}
	if crew.settle(); len(crew.about(noticeMark)) != 1 {
		t.Errorf("the crew has %d notices", len(crew.about(noticeMark)))
	}
	s.sayOnce(emergency("gate", "FIRE", time.Now()))
	crew.hear("FIRE", "WIDE")
}

// Bug 1301.
func TestAnUnnamedScriptTakesAMarkerOffThePhonesButEndsNoEmergency(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[1].connectAs("Crew")
	for _, text := range []string{marker("road", "SHUT", time.Now()), emergency("sos", "TRAPPED", time.Now()), deletion("road", time.Now()), cancellation("sos", time.Now())} {
		s[0].sayOnce(text)
	}
	merge(0, s...)
	crew.see("road", "t-x-d-d")
	crew.hear(`"road"`, "Shown: from \"ada\", deleted", "SHUT")
	crew.hear(`"sos"`, "TRAPPED", "cancelled")
	crew.see("sos", "TRAPPED")
	if shown := s[1].features(""); !strings.Contains(shown, "SHUT") || strings.Count(shown, `"cairn_disputed":true`) != 2 {
		t.Errorf("the map has %s", shown)
	}

	// One that waits to be sent them names them.
	script := s[0].connect()
	script.hear(`"road"`)
	script.hear(`"sos"`)
	script.say(s, deletion("road", time.Now()), cancellation("sos", time.Now()))
	s[1].draws("road")
	s[1].draws("sos")
}

// Bug 1640.
func TestTheTextsOfAnUnnamedScriptStayAndOneTooManyPutsTheOldestInALog(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[1].connectAs("Crew")
	var texts []string
	for n := range maxFeedTexts {
		texts = append(texts, fmt.Sprintf("WORD%c%c", 'A'+n/26, 'A'+n%26))
		if s[0].sayOnce(marker("house", texts[n], time.Now())); n == 1 {
			crew.hear(texts...) // so the next such notice is not due for long
		}
	}
	merge(0, s...)
	if s[1].draws("house", texts...); t.Failed() {
		return
	}
	crew.hear(`"house"`, "may have given way", `"ada"`, replacedPrefix)

	s[0].sayOnce(marker("house", "SMOKE", time.Now().Add(-time.Second))) // so it has been sent nothing by then
	s[1].hasLogged("ada", texts[0])
	texts = append([]string{"SMOKE"}, texts[1:]...)
	s[0].sayOnce(emergency("house", "FIRE", time.Now()))
	merge(0, s...)
	s[1].draws("house", append([]string{"FIRE"}, texts...)...)

	crew.hear("FIRE", texts[0])
	crew.settle()
	crew.say(s, marker("house", "OUT", time.Now()))
	s[0].sayOnce(marker("house", "GAS", time.Now()))
	merge(0, s...)
	s[1].draws("house", "GAS", "OUT")
}

// hasLogged waits until the device can read the words in another's logs of what has been replaced.
func (s *station) hasLogged(owner, words string) {
	s.t.Helper()
	eventually(s.t, words+" is in a log", func() bool { return strings.Contains(s.replacedAt(owner), words) })
}

func (s *station) replacedAt(owner string) (logs string) {
	for page, err := range s.api.List(s.t.Context(), client.Query{Filter: client.Filter{Owner: owner, Prefix: replacedPrefix}}) {
		for _, log := range must(page, err).Items {
			got, _ := s.api.Get(s.t.Context(), owner, log.Name, client.ReadOptions{}) // it is asked again
			logs += string(got.Body)
		}
	}
	return logs
}

// Bug 1640. Nothing tells these from a gauge's readings.
func TestAWordThatGivesWayToOthersWithOtherNumbersIsLogged(t *testing.T) {
	s := newStations(t, "ada", "bo")
	for n := range maxFeedWords + 1 {
		s[0].sayOnce(marker("house", fmt.Sprint(2+n, " trapped"), time.Now().Add(-time.Second)))
	}
	merge(0, s...)
	s[1].hasLogged("ada", "2 trapped")
	s[1].connect().hear(`"house"`, "may have given way")
	if shown := ask("GET", s[1].URL+"/v1/features?min=0", ""); strings.Contains(shown, "2 trapped") {
		t.Errorf("the map has %s", shown)
	}
}

// Bug 1640. Only clocks say that the chief has seen it, and a fast one behind a backlog says the same.
func TestAWordThatAnotherClientReplacesIsLoggedAndOnesOwnIsNot(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, chief := s[0].connectAs("Crew"), s[0].connectAs("Chief")
	crew.say(s, marker("house", "SMELL", time.Now()))
	crew.say(s, marker("house", "GAS", time.Now()))
	chief.see("house", "GAS")
	chief.settle()
	chief.say(s, marker("house", "CLEAR", time.Now()))
	s[1].draws("house", "CLEAR")
	if s[1].hasLogged("ada", "GAS"); strings.Contains(s[1].replacedAt("ada"), "SMELL") {
		t.Error("a client's own edit is logged")
	}
}
