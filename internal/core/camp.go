package core

import (
	"example.com/cairn/internal/core/cache/camp"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func (n *Node) startCamp() {
	n.camp = camp.New(camp.Config{
		Self: n.self, Store: n.store, Demand: n.demand, Mates: func() []item.DeviceID { return n.plans.book.Mates() }, Tell: n.uplinks.TellCamp,
	}, n.now)
}

// members returns the radio's group, as the policy would have it.
func (n *Node) members() []item.DeviceID {
	if n.ungrouped {
		return []item.DeviceID{n.self}
	}
	return n.group.Members()
}

func (n *Node) tickCamp() {
	base, link := n.uplinks.StockedBy()
	members := n.camp.Tick(n.now, camp.State{
		Base: base, Link: uint64(link), Group: n.members(), Place: n.presence.Own.Place(), Stays: n.config.NoRadio,
	})
	if !n.ungrouped {
		n.view.Members = members
	}
}

func (n uplinkHost) HearCamp(from item.DeviceID, isBase bool, message []byte) {
	if base, _ := n.uplinks.StockedBy(); !isBase {
		n.camp.HearGuest(n.now, from, message)
	} else if from == base {
		n.camp.HearBase(message)
	}
}

func (n uplinkHost) Stock(yield func(store.Index) bool) {
	if n.provident && n.camp.Ready(n.now) {
		n.noteNewItems()
		n.uplinks.stock.Each(n.cache, yield)
	}
}

// HasDiskRoom reports whether the disk would take any usual version.
func (n *Node) HasDiskRoom() bool { return n.store.RoomSoon() >= item.MaxBodyBytes }
