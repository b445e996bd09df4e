package overlay

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/testing/knownbug"
)

// drawGraph lets packets pass only along a random tree, with more or fewer hubs, and some further edges.
func (n *network) drawGraph() {
	edges := map[[2]*device]bool{}
	join := func(a, b int) {
		edges[[2]*device{n.devices[a], n.devices[b]}], edges[[2]*device{n.devices[b], n.devices[a]}] = true, true
	}
	count, hubs := len(n.devices), 1+n.rand.IntN(len(n.devices))>>n.rand.IntN(5)
	for i := 1; i < count; i++ {
		join(i, n.rand.IntN(min(i, hubs)))
	}
	for range n.rand.IntN(count) << n.rand.IntN(4) >> 1 {
		join(n.rand.IntN(count), n.rand.IntN(count))
	}
	n.reaches = func(a, b *device) bool { return edges[[2]*device{a, b}] }
}

// tells stands in for the cores. News crosses between two that have one key and have sent to each other for 2 s, and a new key between any such two.
// It returns how many lack the first device's news, or its key, after a time.
func (n *network) tells(within time.Duration) (lacking int) {
	const crossesIn = 2 * time.Second
	told, since := n.devices[:1:1], map[[2]*device]time.Duration{}
	for end := n.now + within; n.now < end && len(told) < len(n.devices); n.run(5 * StepEvery) {
		for _, from := range told {
			for _, to := range n.devices {
				pair := [2]*device{from, to}
				if slices.Contains(told, to) || !n.linked(from, to) {
					delete(since, pair)
				} else if began, known := since[pair]; !known {
					since[pair] = n.now
				} else if n.now >= began+crossesIn {
					told, to.Key = append(told, to), from.Key
				}
			}
		}
	}
	return len(n.devices) - len(told)
}

func TestAnEditAndARevocationReachEverybodyOnAnyConnectedGraph(t *testing.T) { // bug 3122
	for seed := range 5 * *seeds {
		n := newNetwork(seed, 2+int(seed*7%31))
		if seed%3 == 0 {
			n.nameCrews(6)
		}
		if seed%2 == 0 {
			n.run(joinWithin) // they have been one island
		}
		n.drawGraph()
		n.run(joinWithin + time.Duration(n.rand.IntN(60))*time.Second)
		if lacking := n.tells(45 * time.Second); lacking > 0 {
			t.Errorf("seed %d: %d of %d lack an edit", seed, lacking, len(n.devices))
		}
		n.devices[0].Key = [32]byte{3}
		if lacking := n.tells(time.Minute); lacking > 0 {
			t.Errorf("seed %d: %d of %d lack a revocation", seed, lacking, len(n.devices))
		}
	}
}

// touchAtFollowers returns two islands of which only two followers hear each other. They show no sign of that.
func touchAtFollowers(seed uint64, each int) *network {
	n := newNetwork(seed, 2*each)
	for i, d := range n.devices {
		d.island = i / each
	}
	n.run(2 * joinWithin)
	follower := func(crew []*device) *device {
		return crew[slices.IndexFunc(crew, func(d *device) bool { return !d.chooses() })]
	}
	west, east := follower(n.devices[:each]), follower(n.devices[each:])
	n.reaches = func(a, b *device) bool {
		return a.island == b.island || a == west && b == east || a == east && b == west
	}
	return n
}

func TestLargeIslandsMeetWhereOnlyTwoFollowersReachEachOther(t *testing.T) { // bug 3420
	for seed, each := range []int{16, 16, 16, 16, 16, 24, 2*crowd - 1} {
		if lacking := touchAtFollowers(uint64(seed), each).tells(time.Minute); lacking > 0 {
			t.Errorf("seed %d: %d of %d lack an edit", seed, lacking, 2*each)
		}
	}
}

// All of these announcing within the minute would jam a mesh that floods.
func TestCrowdsMeetWhereOnlyTwoFollowersReachEachOther(t *testing.T) {
	judge, n := knownbug.Always(t, 3420, "lack an edit$"), touchAtFollowers(0, 2*crowd)
	if lacking := n.tells(time.Minute); lacking > 0 {
		judge.Errorf("%d lack an edit", lacking)
	}
	if n.tells(8*time.Minute) > 0 {
		t.Error("they never meet")
	}
}

// Each crew's first addresses are in networks of its own. They share only a later IPv4 network, or only the link.
func TestCrewsAreJoinedByAnyAddressThatTheyShare(t *testing.T) { // bug 3124
	for seed := range 3 * *seeds {
		crews, sharesIPv4 := 2+int(seed%3), seed%2 == 0
		n := newNetwork(seed, crews*(1+int(seed%5)))
		for i, d := range n.devices {
			d.island = i % crews
			d.Networks = discovery.Networks{netip.MustParsePrefix(fmt.Sprintf("192.168.%d.%d/24", d.island, 1+i))}
			if sharesIPv4 {
				d.Networks = append(d.Networks, netip.MustParsePrefix(fmt.Sprintf("10.0.0.%d/24", 1+i)))
			} else {
				d.Networks = append(d.Networks, netip.MustParsePrefix(fmt.Sprintf("fd00:%d::%d/64", d.island, 1+i)), netip.MustParsePrefix(fmt.Sprintf("fe80::%d/64", 1+i)))
			}
			d.Address = d.Networks.First()
		}
		n.holder = func(from *device, to netip.Addr) []*device {
			return slices.DeleteFunc(slices.Clone(n.devices), func(d *device) bool { return !d.Networks.Has(to) || !from.Networks.Contain(to) })
		}
		n.run(joinWithin)
		if seed%4 < 2 {
			for _, d := range n.devices {
				d.Key[1] = byte(min(d.island, 1)) // the first crew lacks a revocation
			}
			n.run(joinWithin)
		}
		n.merge()
		n.run(30 * time.Second)
		reached := n.devices[:1:1]
		for next := 0; next < len(reached); next++ {
			n.tap = func(from *device, to netip.Addr, _ []byte) {
				for _, d := range n.holder(from, to) {
					if !slices.Contains(reached, d) && d.neighbour(from.self.id) != nil {
						reached = append(reached, d)
					}
				}
			}
			reached[next].Broadcast(n.now, []byte("frame"))
		}
		if len(reached) < len(n.devices) {
			t.Errorf("seed %d: frames reach %d of %d", seed, len(reached), len(n.devices))
		}
	}
}
