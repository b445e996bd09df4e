package tak

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

// Bug 1108.
func TestAContactThatGoesOnReportingOutlastsItsDeletion(t *testing.T) {
	s := newStations(t, "ada", "bo")
	medic, desk := s[0].connect(), s[1].connect()
	medic.send(report("phone-7", "Medic"))
	desk.see("phone-7", "Medic")
	desk.send(deletion("phone-7", time.Now()))
	medic.see("phone-7", "t-x-d-d")
	medic.send(report("phone-7", "Medic"))
	medic.settle()
	merge(0, s...)
	if stands := s[1].server.shared.stands("phone-7"); !stands.isCard {
		t.Errorf("there stands %s", stands.Bytes())
	}
	s[1].connect().see("phone-7", "Medic")
}

// Bug 1109.
func TestATrackLapsesAsItsSenderSaidThoughItHasWaited(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].holdTurns()
	feed, far := s[0].connect(), s[1].connect()
	feed.send(track("dog", "", time.Now(), time.Hour))
	feed.settle()
	taken := time.Now()
	const waits = 15 * time.Second // far more than a busy machine delays it by
	time.Sleep(waits)
	must(0, s[0].server.writeNextPaced(t.Context()))
	if over := far.see("dog", "a-f-A").Moment("stale").Sub(taken.Add(time.Hour)); over > waits-3*time.Second {
		t.Errorf("it holds %v too long", over)
	}
}

func TestPositionsGoByEachClientsClock(t *testing.T) {
	s := newStations(t, "ada", "bo")
	join := func(s *station, uid string, ahead time.Duration) *phone {
		p := s.connect()
		p.send(track(uid, `<contact callsign="`+uid+`" endpoint="*:-1:stcp"/>`, time.Now().Add(ahead), positionHolds))
		p.settle()
		return p
	}
	aheads := map[*phone]time.Duration{join(s[0], "near", time.Hour): time.Hour, join(s[1], "far", time.Hour): time.Hour, join(s[1], "slow", -time.Hour): -time.Hour}
	join(s[0], "medic", time.Hour).send(track("drone", "", time.Now().Add(time.Hour), positionHolds))
	for p, ahead := range aheads {
		for _, uid := range []string{"drone", "medic"} {
			eventually(t, uid+" holds for its five minutes", func() bool {
				must(0, s[0].server.writeNextPaced(t.Context()))
				left := p.see(uid, "a-f-A").Moment("stale").Sub(time.Now().Add(ahead))
				return left > 0 && left < positionHolds+2*clockSlack
			})
		}
	}
}

func TestAClientThatStaysIsSentAMarkerAgainBeforeItGoesStale(t *testing.T) {
	p := newPicture()
	p.put(recordOf(newEntry(must(cot.Parse([]byte(marker("gate", "open", time.Now())))), "ada", 0)))
	var was shown
	v := p.view(keyOf("gate"), nil)
	first, _ := was.update(v, nil, clock{}, false)
	if _, again := was.update(v, nil, clock{}, false); again || was.renew.IsZero() || !was.renew.Before(first.Moment("stale")) {
		t.Fatalf("it is sent again: %v, and renewed at %v", again, was.renew)
	}
	was.renew = time.Now().Add(-time.Second)
	if _, again := was.update(v, nil, clock{}, false); !again {
		t.Error("it is not renewed")
	}
}

func TestClientsAreToldWhileTheirDeviceLacksNews(t *testing.T) {
	s := NewServer(nil, "ada", t.Output())
	isTold := func(status client.Status) bool {
		s.tellIfBehind(status)
		return slices.ContainsFunc(s.passing.all(), func(e *entry) bool { return strings.Contains(remarksOf(e.event), "may be outdated") })
	}
	behind := client.Status{Behind: true}
	behind.Neighbours = slices.Grow(behind.Neighbours, 1)[:1]
	if isTold(behind) {
		t.Error("they are told at once")
	}
	if s.behindSince = time.Now().Add(-2 * behindFor); !isTold(behind) || isTold(client.Status{}) {
		t.Error("they are not told for just as long as it lasts")
	}
}

// Bug 3227.
func TestAGatewayDoesNotMoveItsDevice(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].LoseFix()
	isAt := func(lat float64) func() bool {
		return func() bool {
			place := must(s[0].api.Status(t.Context())).Place
			return place != nil && place.Lat == lat
		}
	}
	afar := func(uid string) string { return strings.Replace(report(uid, uid), "53.55", "53.75", 1) }
	medic, gateway := s[0].connect(), s[0].connect()
	eventually(t, "the phone gives the position", func() bool { medic.send(report("medic", "Medic")); return isAt(53.55)() })
	medic.settle()
	gateway.send(afar("boat"))
	gateway.settle()
	for _, uid := range []string{"helicopter", "boat"} {
		gateway.send(afar(uid))
		if gateway.settle(); !isAt(53.55)() {
			t.Errorf("after the %s, the device is not where its phone is", uid)
		}
	}
	s[1].connect().see("boat", `lat="53.75"`)
}

// Bug 3288.
func TestAGatewayGetsWhatIsForItsFirstReport(t *testing.T) {
	s := newStations(t, "ada")
	post := s[0].connect()
	post.send(report("post", "Post"), report("dog", "Dog"))
	s[0].connect().send(chatText(0, `<marti><dest callsign="Post"/></marti>`))
	post.hasChat(0, 1)
}
