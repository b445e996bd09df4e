package tak

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// awaitDispute returns once the device's clients have so many words that disagree.
func (s *station) awaitDispute(uid string, words int) {
	s.t.Helper()
	eventually(s.t, uid+" is disputed", func() bool {
		standing := s.server.shared.view(keyOf(uid), anybody).standing
		return len(standing) == words && !slices.ContainsFunc(standing, record.isAwaited)
	})
}

// Bug 1701. The one device that has the old words runs no TAK server.
func TestWordsThatALostDiskHasWrittenOverAreDisputedUntilAClientSettlesThem(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connectAs("Crew").say(s[:2], emergency("sos", "TRAPPED", time.Now()), marker("shed", "GAS", time.Now()))
	s[0].connect().say(s[:2], marker("gate", "SHUT", time.Now()))
	s[0].put("well", marker("well", "FOUL", time.Now()), time.Now())
	merge(0, s[:2]...)
	s[1].stop()
	s[0].loseDiskAndMoveTo(1)
	apart, chief, feed := []*station{s[0], s[2]}, s[0].connectAs("Chief"), s[0].connect()
	chief.send(cancellation("sos", time.Now()), marker("shed", "CLEAR", time.Now()))
	feed.send(marker("gate", "OPEN", time.Now()), marker("well", "CLEAN", time.Now()))
	chief.settle()
	feed.settle()
	merge(1, apart...)
	must(s[0].api.Delete(t.Context(), "tak/shed", client.WriteOptions{Wait: time.Minute}))
	merge(0, apart...)
	for _, uid := range []string{"sos", "gate", "well"} {
		s[0].awaitDispute(uid, 2)
	}
	chief.see("shed", "GAS")
	chief.see("sos", "TRAPPED")
	chief.hear("TRAPPED", "cancelled")
	s[0].draws("gate", "OPEN", "SHUT")
	s[0].draws("well", "CLEAN", "FOUL")
	eventually(t, "cy has the alarm", func() bool {
		return slices.ContainsFunc(s[2].items(), func(item client.Item) bool {
			return item.Name != "tak/sos" && schema.FirstEventName(item.Name) == "tak/sos" && item.Urgent && !item.Ended
		})
	})

	s[1].serve(nil)
	merge(0, s...)
	chief.hear("SHUT", "OPEN")
	chief.settle()
	chief.say(s, cancellation("sos", time.Now()), marker("gate", "AJAR", time.Now()))
	s[1].restart()
	time.Sleep(longApart) // in which a holder would save them anew
	merge(0, s...)
	s[1].connect().see("sos", "b-a-o-can")
	s[1].draws("sos")
	s[1].draws("gate", "AJAR")
}

// Bug 1701.
func TestAWordThatAPutBackDiskHasWrittenOverStaysUntilItIsRemoved(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connectAs("Crew").say(s[:2], marker("shed", "EMPTY", time.Now()))
	old := t.TempDir()
	s[0].stop()
	s[0].Stop()
	must(0, os.CopyFS(old, os.DirFS(s[0].DataDir)))
	s[0].Start()
	s[0].serve(nil)
	s[0].connectAs("Crew").say(s[:2], marker("house", "GAS", time.Now()))
	s[0].stop()
	s[0].Stop()
	must(0, os.RemoveAll(s[0].DataDir))
	must(0, os.CopyFS(s[0].DataDir, os.DirFS(old)))
	s[0].MoveTo(1)
	s[0].Start()
	s[0].serve(nil)
	chief := s[0].connectAs("Chief")
	chief.send(marker("house", "CLEAR", time.Now()))
	chief.settle()
	merge(1, s[0], s[2])
	merge(0, s...)
	s[2].awaitDispute("house", 2)
	merge(0, s...)
	s[2].draws("house", "CLEAR", "GAS")
	must(s[1].api.Delete(t.Context(), s[1].awaitRescue("house"), client.WriteOptions{Wait: time.Minute}))
	time.Sleep(longApart) // in which a holder would save it anew
	merge(0, s...)
	s[2].draws("house", "CLEAR")
}

// Bug 1701. Its own phone has cancelled the one, and another device's client has edited the other.
func TestADisplacedWordThatHasBeenReplacedStaysSo(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connectAs("Crew").say(s[:2], emergency("sos", "TRAPPED", time.Now()), marker("house", "GAS", time.Now()))
	scout := s[1].connectAs("Scout")
	scout.see("house", "GAS")
	scout.settle()
	scout.say(s[:2], marker("house", "VENTED", time.Now()))
	s[0].loseDiskAndMoveTo(1)
	time.Sleep(longApart)
	crew, chief := s[0].connectAs("Crew"), s[0].connectAs("Chief")
	crew.send(cancellation("sos", time.Now()))
	chief.send(marker("house", "CLEAR", time.Now()))
	crew.settle()
	chief.settle()
	merge(1, s[0], s[2])
	merge(0, s...)
	s[1].awaitRescue("sos")
	s[1].awaitRescue("house")
	merge(0, s...)
	s[2].draws("sos")
	s[2].draws("house", "CLEAR", "VENTED")
}

// awaitRescue returns the name of the device's own copy of a displaced word. Each holder saves its own in its own time.
func (s *station) awaitRescue(uid string) (name string) {
	s.t.Helper()
	eventually(s.t, uid+" is rescued", func() bool {
		return slices.ContainsFunc(s.items(), func(item client.Item) bool {
			name = item.Name
			return item.Owner == s.name && strings.HasPrefix(name, "tak/"+uid+"%0D")
		}) && len(must(s.api.Outbox(s.t.Context()))) == 0 // a write is listed before it has left that
	})
	return name
}

// Bug 1701. Its holder's signature must not pass for that of its writer.
func TestARescuedWordOfALostDeviceStaysFlagged(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connectAs("Crew").say(s[:2], marker("house", "GAS", time.Now()))
	s[0].loseDiskAndMoveTo(1)
	chief := s[0].connectAs("Chief")
	chief.send(marker("house", "CLEAR", time.Now()))
	chief.settle()
	merge(1, s[0], s[2])
	s[0].MoveTo(2)
	revocation := s[0].ReportLost()
	for _, sound := range s[1:] {
		ask("POST", sound.URL+"/v1/import", string(revocation))
	}
	merge(0, s[1:]...)
	s[1].awaitRescue("house")
	merge(0, s[1:]...)
	s[2].draws("house", "CLEAR", "GAS")
	if shown := s[2].features("house"); strings.Count(shown, "cairn_revoked") != strings.Count(shown, "cairn_item") {
		t.Errorf("the map has %s", shown)
	}
}

// Bug 3221.
func TestACardThatALostDiskHasWrittenOverIsNoWarning(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connectAs("Medic").say(s[:2], marker("shed", "GAS", time.Now()))
	s[0].loseDiskAndMoveTo(1)
	medic := s[0].connectAs("Medic")
	medic.send(marker("shed", "CLEAR", time.Now()))
	medic.settle()
	merge(1, s[0], s[2])
	merge(0, s...)
	displacedAt := func(s *station, uid string) uint64 {
		return must(s.api.Entry(t.Context(), "ada", "tak/"+uid)).DisplacedVersion
	}
	eventually(t, "the marker has a displaced version", func() bool { return displacedAt(s[2], "shed") != 0 })
	time.Sleep(longApart) // so the card's has been found, too
	eventually(t, "the card has none", func() bool { return displacedAt(s[2], "phone-Medic") == 0 })
	if displacedAt(s[2], "shed") == 0 {
		t.Error("the marker's has been discarded")
	}
}
