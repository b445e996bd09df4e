package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/peers/fleet"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

func (s story) handOverWithin(limit time.Duration, leaves, stays int) {
	s.T.Helper()
	s.Within(limit, "it is safe to switch off", func() bool {
		return s.Node(leaves).Handover(s.Clock(leaves), []item.DeviceID{s.Identities[stays].DeviceID}).Left == 0
	})
}

func (s story) noNeighbourOf(device int) int {
	other := len(s.Identities) - 1
	for slices.ContainsFunc(s.Status(device).Neighbours, func(n core.Neighbour) bool { return n.Name == s.Identities[other].Device }) {
		other--
	}
	return other
}

func TestACrewHandsOverToTheBaseThatItNames(t *testing.T) { // bug 3128
	t.Parallel()
	sc, base := campOf(2, 100e6)
	work := addItems(sc, campFirst, "work/", 30, 20_000)
	s := begin(t, sc)
	s.plug(base, campFirst, campFirst+1)
	s.RunFor(20 * time.Second)
	s.handOverWithin(30*time.Second, campFirst, base)
	if pinned := s.Status(base).Backups; pinned < len(work) {
		t.Errorf("the base has %d backups", pinned)
	}
	s.End()
}

func TestADeviceOnAMeshHandsOverToOneThatIsNoNeighbour(t *testing.T) { // bug 3128
	t.Parallel()
	const devices = 24
	sc := crew(devices)
	sc.Radio.UnicastBitsPerS = 50_000_000
	work := addItems(sc, owner, "work/", 5, 5000)
	s := begin(t, sc)
	s.RunFor(time.Minute)
	stays := s.noNeighbourOf(owner)
	s.handOverWithin(time.Minute, owner, stays)
	for device := range devices {
		if device != stays {
			s.Play(device, scenario.Kill)
		}
	}
	for _, n := range work {
		s.Expect(s.ReadPatiently(stays, n), record.OK)
	}
}

func TestADeviceWithOnlyALinkSaysThatItIsSwitchedOff(t *testing.T) { // bug 3146
	t.Parallel()
	sc, base := campOf(0, 100e6)
	var posts []int
	for range 4 {
		posts = append(posts, addBase(sc))
	}
	s := begin(t, sc)
	s.plug(append(posts, base)...)
	s.RunFor(45 * time.Second)
	hub := slices.MaxFunc(append(posts, base), func(a, b int) int { return len(s.Status(a).Uplinks) - len(s.Status(b).Uplinks) })
	for _, post := range slices.DeleteFunc(posts, func(d int) bool { return d == hub }) {
		s.Node(post).SwitchOffIn(s.Clock(post), 5*time.Second)
		s.Within(5*time.Second, "it has done what it can", s.Node(post).HandedOver)
		s.Play(post, scenario.Kill)
		s.awaitState(5*time.Second, hub, fleet.Off, post)
		s.RunFor(200 * time.Millisecond)
	}
}

// Each crew has a tie to the one that leaves, and wants its notes pinned outside the crew.
func TestOtherCrewsDoNotHoldUpAHandoverWithTheirOffers(t *testing.T) { // bug 3422
	t.Parallel()
	const devices = 12
	sc := crew(devices)
	sc.Radio.UnicastBitsPerS = 100_000_000
	notes := inTurn(sc, devices, "notes/", devices, 5000)
	s := begin(t, unwritten(sc))
	s.RunFor(15 * time.Second)
	for first := 0; first < devices; first += 3 {
		s.nameCrew([]int{first, first + 1, first + 2})
	}
	s.RunFor(5 * time.Second)
	for _, n := range notes {
		s.Write(s.Items[n].Owner, s.Items[n].Owner, n, 5000)
	}
	s.RunFor(45 * time.Second)
	s.handOverWithin(20*time.Second, owner, s.noNeighbourOf(owner))
}
