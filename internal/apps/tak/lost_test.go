package tak

import (
	"testing"
	"time"
)

// Bug 3225.
func TestALostDevicesWordsAreFlaggedAndWhatTheyReplacedIsTold(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	finder, chief := s[0].connectAs("Finder"), s[2].connectAs("Chief")
	s[1].connectAs("Medic").say(s, marker("gate", "GAS", time.Now()), emergency("sos", "TRAPPED", time.Now()), marker("shed", "SHUT", time.Now()))
	for _, uid := range []string{"gate", "sos"} {
		finder.see(uid, "")
	}
	finder.settle()
	finder.say(s, marker("gate", "CLEAR", time.Now()), deletion("sos", time.Now()), chatText(0, ""))
	chief.see("gate", "CLEAR")
	chief.hasChat(0, 1)
	s[0].MoveTo(1)
	revocation := s[0].ReportLost()
	for _, sound := range s[1:] {
		ask("POST", sound.URL+"/v1/import", string(revocation))
	}
	isTold := func(p *phone) {
		p.see("gate", fromLost.beforeRemarks+"CLEAR")
		p.hear(`"ada" has been reported lost`)
		p.hear(`"gate"`, "lost device", "GAS")
		p.hear(`"sos"`, "lost device", "TRAPPED")
		if text := remarksOf(p.see("shed", "")); text != "SHUT" {
			t.Errorf("a sound device's marker says %q", text)
		}
	}
	isTold(chief)
	late := s[2].connect()
	isTold(late)
	late.see("GeoChat.crew.000", fromLost.beforeRemarks+"hello")

	chief.settle()
	chief.say(s[1:], marker("gate", fromLost.beforeRemarks+"AIRED", time.Now()))
	late.see("gate", "<remarks>AIRED")
}

// Bug 3292.
func TestARevocationIsFollowedWhileNoClientIsThere(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connect().say(s, chatText(0, ""))
	s[0].MoveTo(1)
	ask("POST", s[1].URL+"/v1/import", string(s[0].ReportLost()))
	eventually(t, "the notice is ready", func() bool { return len(s[1].server.passing.all()) > 0 })
	s[1].connect().see("GeoChat.crew.000", fromLost.beforeRemarks)
}
