package core

import (
	"slices"

	"example.com/cairn/internal/core/transport/air"
)

// A backlog of news goes before all copies. A large catalog's would so have every read in earshot refused for a minute.
// It ranks as belowReads instead, just under a read that waits for the largest body.
const belowReads = air.Idle + 6*air.Octave

// backlogLabel says what gives way to a neighbour's backlog.
func (n *Node) backlogLabel() air.Label {
	if n.news.LongFill(n.now) {
		return air.Label{Grade: air.News, Next: belowReads, Ending: true}
	}
	return air.Label{Grade: air.News, Next: air.News, Ending: true}
}

// shareWithFill leaves half of each period to this device's worthier pieces, which cannot begin while its backlog fills the radio.
func (n *Node) shareWithFill() {
	if period := n.air.Period(); !n.news.LongFill(n.now) || n.now%period >= period/2 {
		return
	}
	if n.exchange.Offers(belowReads) || slices.ContainsFunc(n.radio.needs, func(need air.Need) bool { return need.Grade != air.News }) {
		n.news.HoldBacklog(n.now + n.air.FrameTime())
	}
}
