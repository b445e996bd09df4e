package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// A relay that is still filling its catalog cannot tell which of the versions that it gets are news to its other side.
// So a device that cannot explain its quotes sends it a filter of the latest versions, and the relay asks its other sides the same.

// probeEvery leaves time for an answer to come back over one hop.
const probeEvery = 4 * time.Second

// probes are such filters. They are no part of a comparison.
type probes struct {
	peers  []item.DeviceID // to send one to
	nextAt time.Duration
}

func (n *News) probe(now time.Duration, peers ...item.DeviceID) {
	if now >= n.probes.nextAt && n.jam == 0 {
		n.probes = probes{peers, now + probeEvery}
	}
}

// passProbe asks one neighbour on each side but the asker's.
func (n *News) passProbe(now time.Duration, asker item.DeviceID) {
	sides := []item.DeviceID{asker}
	for _, l := range n.Links.Neighbours() {
		if n.Links.Steady(l) && !slices.ContainsFunc(sides, func(id item.DeviceID) bool { return id == l.ID || n.Links.Linked(id, l.ID) }) {
			sides = append(sides, l.ID)
		}
	}
	n.probe(now, sides[1:min(len(sides), 1+maxQuoted)]...)
}

func (n *News) sendProbe(now time.Duration) {
	if p := &n.probes; len(p.peers) > 0 {
		n.sendFilter(now, p.peers[0], aboveAll, true)
		p.peers = p.peers[1:]
	}
}
