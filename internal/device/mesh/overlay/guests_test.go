package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/device/mesh/choice"
	"example.com/cairn/internal/testing/knownbug"
)

// passesFrames is how long two devices send to each other without a break, at most, within a time.
func (n *network) passesFrames(within time.Duration, hub *device, others ...*device) (longest []time.Duration) {
	longest = make([]time.Duration, len(others))
	spells := slices.Clone(longest)
	for end := n.now + within; n.now < end; n.run(StepEvery) {
		for at, d := range others {
			if spells[at] += StepEvery; !sendsToAddress(hub, d) || !sendsToAddress(d, hub) {
				spells[at] = 0
			}
			longest[at] = max(longest[at], spells[at])
		}
	}
	return longest
}

func sendsToAddress(from, to *device) bool {
	n := from.neighbour(to.self.id)
	return n != nil && n.Address == to.Address
}

func TestEveryDeviceThatReachesOnlyAHubGetsItsTurn(t *testing.T) { // bug 3122
	for _, count := range []int{7, 10, 30} {
		for seed := range uint64(10) {
			n := newNetwork(seed, count)
			n.run(joinWithin)
			hub := n.devices[0]
			n.reaches = func(a, b *device) bool { return a == hub || b == hub }
			n.run(joinWithin)
			if longest := n.passesFrames(time.Minute, hub, n.devices[1:]...); slices.Min(longest) < 5*time.Second {
				t.Errorf("seed %d: in a minute they pass frames for %v", seed, longest)
			}
		}
	}
}

func TestDeafDevicesKeepNobodyFromARevocation(t *testing.T) { // bug 3122
	for seed := range uint64(10) {
		n := newNetwork(seed, 5)
		sound, late := n.devices[0], n.devices[1]
		sound.Key, late.island = [32]byte{3}, 1
		n.reaches = func(a, b *device) bool { return a.island == b.island && (b == sound || b == late) }
		n.run(joinWithin)
		n.merge()
		if longest := n.passesFrames(time.Minute, sound, late); longest[0] < 5*time.Second {
			t.Errorf("seed %d: in a minute they pass frames for %v", seed, longest)
		}
	}
}

func TestAGuestIsFollowedToItsNewAddress(t *testing.T) { // bug 3122
	n := newNetwork(1, 2)
	sound, late := n.devices[0], n.devices[1]
	sound.Key, late.Address = [32]byte{3}, addressOf(99)
	n.run(joinWithin)
	late.Address = addressOf(1)
	if longest := n.passesFrames(joinWithin, sound, late); longest[0] < 5*time.Second {
		t.Errorf("they pass frames for %v", longest)
	}
}

func TestASeedWithANewAddressFindsTheOthers(t *testing.T) { // bug 3124
	for seed := range uint64(10) {
		n := newNetwork(seed, 4)
		van, moved := n.devices[0], n.devices[3]
		moved.Overlay, n.noMulticast = nil, true
		for _, d := range n.devices[1:] {
			d.Seeds = []netip.Addr{van.Address.V4}
		}
		n.run(joinWithin)
		van.island = 1
		n.run(20 * time.Second)
		van.Address, van.island = moved.Address, 0
		n.devices[0], n.devices[3] = moved, van
		n.mustJoin(t, "the van's return")
	}
}

func TestMadeUpDevicesKeepNobodyFromARevocation(t *testing.T) {
	n := newNetwork(1, 2)
	sound, late := n.devices[0], n.devices[1]
	sound.Key, late.island = [32]byte{3}, 1
	passed := false
	for step := 0; n.now < time.Minute && !passed; step++ {
		for i := range 20 {
			c := contact{choice.ID(1 + 20*step + i), addressOf(100 + i)}
			sound.Hear(n.now, sound.first.Close((&message{kind: announce, from: c, chooser: c}).encode()))
		}
		n.merge()
		n.run(StepEvery)
		passed = sendsToAddress(sound, late)
	}
	if judge := knownbug.Always(t, 1721, "no place"); !passed {
		judge.Error("in a minute it gets no place")
	}
}

// Bug 3640. The chooser tells its followers that it hears the other island, so none of them visits that.
func TestARevocationReachesAnIslandWhoseChooserIsNotHeard(t *testing.T) {
	for seed := range *seeds / 2 {
		n := newNetwork(seed, 5)
		sound := n.devices[0]
		sound.Key, sound.island = [32]byte{3}, 1
		n.run(2 * joinWithin)
		chooser := n.devices[1+slices.IndexFunc(n.devices[1:], (*device).chooses)]
		n.reaches = func(from, to *device) bool { return from != chooser || to != sound }
		if lacking := n.tells(time.Minute); lacking > 0 {
			t.Errorf("seed %d: %d lack it", seed, lacking)
		}
	}
}
