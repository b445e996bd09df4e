package core

import (
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
)

// Holdup says what keeps a handover from its end.
type Holdup = holding.Holdup

// Handover has devices of other groups and crews, or the given devices, pin all that this one holds.
// It is called repeatedly, until nothing is left.
func (n *Node) Handover(clock Clock, to []item.DeviceID) HandoverProgress {
	n.cache.Spared = n.keeper.Spares
	crew, _ := n.plans.book.Crew(n.at(clock))
	for _, member := range crew {
		n.keeper.GoesWith(n.now, item.IDOf(member.Name))
	}
	n.keeper.Now = n.now
	resting := n.retirements.bases.HandOver(n.now, to)
	p := n.keeper.Handover(n.now, to...)
	p.Items, p.Left, p.BytesLeft = p.Items+resting.Items, p.Left+resting.Items, p.BytesLeft+resting.Bytes
	return p
}

// Holdup explains the last HandoverProgress.
func (n *Node) Holdup() Holdup { return n.keeper.Holdup() }
