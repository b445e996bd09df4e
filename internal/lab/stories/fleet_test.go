package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/peers/fleet"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// enroll gives a device the names of all, and some further ones.
func (s story) enroll(post int, further ...string) {
	for _, id := range s.Identities {
		further = append(further, id.Device)
	}
	if err := s.Node(post).SetEnrolled(further); err != nil {
		s.T.Fatal(err)
	}
}

func (s story) fleetAt(post int) core.Fleet {
	f := s.Node(post).Fleet(s.Clock(post))
	f.Judge()
	return f
}

func (s story) inFleet(post, device int) core.FleetDevice {
	devices := s.fleetAt(post).Devices
	return devices[slices.IndexFunc(devices, func(d core.FleetDevice) bool { return d.Name == s.Identities[device].Device })]
}

func (s story) awaitState(limit time.Duration, post int, want fleet.State, devices ...int) {
	s.T.Helper()
	var got core.FleetDevice
	differs := func(device int) bool { got = s.inFleet(post, device); return got.State != want }
	if !s.RunUntil(limit, func() bool { return s.Now()%time.Second == 0 && !slices.ContainsFunc(devices, differs) }) {
		s.T.Fatalf("at %v, after %v, a device is not %v: %+v", s.Now(), limit, want, got)
	}
}

func TestTheFleetTellsTroubleFromACrewThatHasWalkedOffAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	const post, dead, low, waiting = 0, 4, 5, 6
	sc := crew(4, 100)
	for device := range 8 { // two crews beyond it, of which it hears only the first
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: 100 * float64(1+device/4), Y: 3 * float64(device%4)})...)
	}
	s := begin(t, sc)
	s.enroll(post, "in-its-box")
	s.awaitState(time.Minute, post, fleet.Well, upTo(0, 12)...)
	s.RunFor(time.Minute)
	s.Play(dead, scenario.Kill)
	s.Node(low).SetBattery(s.Clock(low), core.Battery{Percent: 4, Left: -1})
	s.Node(waiting).TellOutbox(2)
	s.walk(simtest.Away, upTo(8, 12)...)
	s.awaitState(75*time.Second, post, fleet.Silent, dead)
	s.awaitState(3*time.Minute, post, fleet.Away, upTo(8, 12)...)
	expect := func(when string) {
		t.Helper()
		want := []fleet.State{fleet.Silent, fleet.Low, fleet.Waiting}
		for rank, device := range []int{dead, low, waiting} {
			if got := s.fleetAt(post).Devices[rank]; got.Name != s.Identities[device].Device || got.State != want[rank] {
				t.Errorf("%s, place %d has %+v", when, rank+1, got)
			}
		}
		if got := s.inFleet(post, 8); got.State != fleet.Away || got.Ago < time.Minute || !got.Place.Known {
			t.Errorf("%s, one of the crew that has left is %+v", when, got)
		}
		if !slices.ContainsFunc(s.fleetAt(post).Devices, func(d core.FleetDevice) bool {
			return d.Name == "in-its-box" && d.State == fleet.Unheard && !d.EverHeard
		}) {
			t.Errorf("%s, the device that was never heard of is not missed", when)
		}
	}
	expect("at first")

	s.Node(post).NoteDevices(s.Clock(post), false)
	s.Flush(post)
	s.Play(post, scenario.Kill, scenario.Start)
	if expect("after a restart"); s.inFleet(post, 7).State != fleet.Unheard {
		t.Errorf("what was heard before the restart passes for good news: %+v", s.inFleet(post, 7))
	}
	s.awaitState(30*time.Second, post, fleet.Well, 1, 7)
	s.End()
}

func TestTheBaseSeesTheFleetOfNamedSitesAndNothingWellBeyondADeadLink(t *testing.T) {
	t.Parallel()
	const base, dead, low = 8, eastReader, eastMate
	s := beginFed(t, namedSites(simtest.Together, 100))
	s.enroll(base)
	s.enroll(westVan)
	s.awaitState(time.Minute, base, fleet.Well, upTo(0, 9)...)
	s.Node(low).SetBattery(s.Clock(low), core.Battery{Percent: 4, Left: -1})
	s.Play(dead, scenario.Kill)
	for _, post := range []int{base, westVan} {
		s.awaitState(15*time.Second, post, fleet.Low, low)
	}
	for _, post := range []int{base, westVan} {
		s.awaitState(90*time.Second, post, fleet.Silent, dead)
	}
	s.Play(eastVan, scenario.Unlink)
	for _, post := range []int{base, westVan} {
		s.awaitState(75*time.Second, post, fleet.Unheard, 6)
	}
	s.Play(eastVan, scenario.Relink)
	s.Play(dead, scenario.Start)
	for _, post := range []int{base, westVan} {
		s.awaitState(time.Minute, post, fleet.Well, dead, 6, eastVan)
	}
	s.End()
}

func TestTheFleetShowsTwinsAndTheRevoked(t *testing.T) {
	t.Parallel()
	const post, original, twin, lost = 0, 2, 3, 4
	s := begin(t, crew(6, 100))
	s.enroll(post)
	s.become(twin, original)
	s.awaitState(30*time.Second, post, fleet.Twin, original)
	s.Play(twin, scenario.Kill)
	office := s.withBase()
	office.revoke(lost, post)
	s.awaitState(time.Second, post, fleet.Revoked, lost)
	if s.RunFor(time.Minute); s.inFleet(post, original).State < fleet.Watch { // the twin's disk may pass for one that it has lost
		t.Errorf("without its twin it is %+v", s.inFleet(post, original))
	}
	office.replace(lost, lost)
	s.RunFor(30 * time.Second)
	if got := s.inFleet(post, lost); got.Revoked {
		t.Errorf("the replacement is %+v", got)
	}
}

func TestADeviceWhoseVitalsDoNotArriveNeverLooksWell(t *testing.T) {
	t.Parallel()
	const post, earlier = 0, 2
	s := begin(t, crew(3, 100))
	s.enroll(post)
	s.awaitState(30*time.Second, post, fleet.Well, earlier)
	s.speakAsLater(func(m wire.Message, _ bool) []wire.Message {
		if m.Kind == wire.Presence {
			m.Fields = m.Fields.Without(2)
		}
		return []wire.Message{m}
	}, earlier)
	s.awaitState(3*time.Minute, post, fleet.Unknown, earlier)
	if got := s.inFleet(post, earlier); got.Ago > 10*time.Second || got.VitalsAgo < 2*time.Minute {
		t.Errorf("its old vitals pass for fresh: %+v", got)
	}
}

func TestStatusCountsTheDevicesOfAnotherIncidentAndShowsALowNeighbour(t *testing.T) { // bug 1629
	t.Parallel()
	s := begin(t, crew(2, 100))
	for id := range item.DeviceID(43) {
		stranger := wire.NewCipher([32]byte{1}, id, 0)
		if s.Overhear(0, stranger.Seal(0, nil)); id < 40 { // a sender that is named once may be noise
			s.Overhear(0, stranger.Seal(0, nil))
		}
	}
	s.Node(1).SetBattery(s.Clock(1), core.Battery{Percent: -1, Left: 5 * time.Minute})
	s.RunFor(5 * time.Second)
	if got, others := s.Status(0).Strangers, s.Node(0).OtherDevices(s.Clock(0)); got != 40 || !others[0].BatteryLow() {
		t.Errorf("it counts %d strangers, and knows its neighbour as %+v", got, others[0])
	}
	if s.RunFor(time.Minute); s.Status(0).Strangers != 0 {
		t.Error("strangers that have gone are still counted")
	}
}

// Bug 2193. Only its own site can tell that a device has fallen silent, and after a change of shift nobody there knows of it.
func TestADeviceThatItsSiteHasForgottenDoesNotLookWellBeyondALink(t *testing.T) {
	t.Parallel()
	const base, dead = 8, eastReader
	s := beginFed(t, namedSites(simtest.Together, 100))
	posts, others := []int{base, westVan}, slices.DeleteFunc(upTo(4, 8), func(device int) bool { return device == dead })
	for _, post := range posts {
		s.enroll(post)
		s.awaitState(6*time.Minute, post, fleet.Well, upTo(0, 9)...)
	}
	s.Play(dead, scenario.Kill)
	for _, action := range []scenario.FaultKind{scenario.Kill, scenario.Start} {
		for _, device := range others {
			s.Play(device, action)
		}
	}
	s.RunFor(75 * time.Second)
	for _, post := range posts {
		s.awaitState(time.Second, post, fleet.Unheard, dead)
		s.awaitState(time.Second, post, fleet.Well, others...)
	}
	s.Play(base, scenario.Kill, scenario.Start)
	s.RunFor(75 * time.Second)
	s.awaitState(time.Second, westVan, fleet.Well, others...)
	if got := s.inFleet(westVan, dead); got.State == fleet.Well {
		t.Errorf("after a restart of the base it is %+v", got)
	}
	s.End()
}
