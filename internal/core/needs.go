package core

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/exchange"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// newsWithin is the time for one hop of news, of which the promised minute must hold several.
	newsWithin = 8 * time.Second
	// A neighbour within atHandMetres cannot walk out of reach between two beacons.
	atHandMetres = 80
	// Among more neighbours than mostWatched so many beacons are lost that it takes crowdedBeacons in a row to show anything.
	mostWatched, crowdedBeacons = 64, 3
)

// stateNeeds tells the scheduler what this device's writes, repairs and news need of the air.
func (n *Node) stateNeeds() {
	r := &n.radio
	r.placings = r.placings[:0]
	for p := range n.keeper.Placings() {
		r.placings = append(r.placings, exchange.Placing(p))
	}
	r.needs = n.exchange.Needs(n.now, r.placings, n.keeper.Backlog(), r.needs[:0])
	if frames, since := n.news.Owed(n.now); frames > 0 {
		r.needs = append(r.needs, air.Need{Grade: air.News, Frames: frames, Since: since, By: since + newsWithin})
	}
	n.air.State(r.needs)
}

// overdue returns when the silence of a neighbour whose beacon has just come would be a sign of trouble.
func (n *Node) overdue(id item.DeviceID) time.Duration {
	if l := n.links.Link(id); l == nil || !l.Good() || l.Distance > atHandMetres {
		return wire.Never
	} else if len(n.links.Neighbours()) > mostWatched {
		return n.now + n.beaconInterval()*(4*crowdedBeacons+1)/4
	}
	return n.now + n.beaconInterval()*5/4
}
