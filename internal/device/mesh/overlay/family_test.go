package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

// framesJoin reports whether a frame of the first device reaches all others, if each that hears it sends it on.
func (n *network) framesJoin() bool {
	reached := n.devices[:1:1]
	for next := 0; next < len(reached); next++ {
		n.tap = func(from *device, to netip.Addr, _ []byte) {
			for _, d := range n.devices {
				if d.Address.Has(to) && (to.Is6() || slices.Contains(n.answersAt(from, to), d)) && !slices.Contains(reached, d) {
					reached = append(reached, d)
				}
			}
		}
		reached[next].Broadcast(n.now, []byte("frame"))
	}
	n.tap = nil
	return len(reached) == len(n.devices)
}

// Each crew has had its IPv4 addresses from a hotspot of its own, and those reach only its members.
func TestCrewsWithTheSameIPv4AddressesAreJoined(t *testing.T) {
	for seed := range *seeds {
		const crew = 4
		n := newNetwork(seed, crew*(2+int(seed%4)))
		n.nameCrews(crew)
		n.answersAt = func(from *device, to netip.Addr) []*device {
			return n.devices[slices.Index(n.devices, from)/crew*crew+int(to.As4()[3]):][:1]
		}
		for i, d := range n.devices {
			d.island, d.Address.V4 = i/crew, addressOf(i%crew).V4
			if seed%8 == 4 && d.island == 1 {
				d.Key = [32]byte{3} // the other crew lacks a revocation
			}
		}
		n.mustJoin(t, "the start")
		n.merge()
		for n.run(joinWithin); n.now < 2*time.Minute; n.run(time.Second) {
			if !n.framesJoin() {
				t.Fatalf("with seed %d frames do not reach all at %v", seed, n.now)
			}
		}
	}
}

func TestASettledNetworkSendsNothingOnBothFamilies(t *testing.T) {
	n := newNetwork(1, 18)
	n.run(joinWithin)
	families := map[[2]*device]bool{}
	n.tap = func(from *device, to netip.Addr, _ []byte) {
		if at := slices.IndexFunc(n.devices, func(d *device) bool { return d.Address.Has(to) }); at >= 0 && from.neighbour(n.devices[at].self.id) != nil {
			pair := [2]*device{from, n.devices[at]}
			if was, known := families[pair]; known && was != to.Is6() {
				t.Fatalf("a packet goes to %v at %v", to, n.now)
			}
			families[pair] = to.Is6()
		}
	}
	n.run(time.Minute)
}
