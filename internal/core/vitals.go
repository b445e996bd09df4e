package core

import (
	"time"

	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// countPinsEvery is how often the vitals go through all that is pinned.
	countPinsEvery = 15 * time.Second
	// stuckAfter is longer than a queued write waits where it can be saved.
	stuckAfter = 10 * time.Second
)

// vitals is what the device keeps in order to tell its own.
type vitals struct {
	queued      int
	queuedSince time.Duration // without a break
	countDue    time.Duration
}

// TellOutbox says how many writes are in the outbox, whether they wait or are refused. A driver calls it every few seconds.
func (n *Node) TellOutbox(writes int) {
	if n.vitals.queued == 0 {
		n.vitals.queuedSince = n.now
	}
	n.vitals.queued = writes
}

// isClose reports whether a neighbour cannot just slip out of reach, or be drowned by a hidden sender.
func (n *Node) isClose(id item.DeviceID) bool {
	l := n.links.Link(id)
	return l != nil && n.member(id) && n.links.Beside(l)
}

// takeVitals brings up to date what the device tells of itself. Beacons are made even where there is no radio.
func (n *Node) takeVitals() {
	v, was := &n.presence.OwnVitals, n.presence.OwnVitals
	if n.now >= n.vitals.countDue || !v.Known() {
		onlyHere, room := n.keeper.Vitals()
		v.OnlyHere, n.vitals.countDue = uint32(onlyHere+n.retirements.bases.OnlyHere().Items), n.now+countPinsEvery
		v.SetRoom(room)
	}
	v.At, v.Release, v.Queued = n.now, wire.Release, uint32(n.vitals.queued)
	sign := func(sign presence.Signs, shows bool) presence.Signs {
		if shows {
			return sign
		}
		return 0
	}
	battery := n.power
	battery.offAt = wire.Never // a shutdown is a sign of its own
	v.Signs = sign(presence.LowBattery, battery.isLow(n.now)) | sign(presence.Stopping, n.power.offAt != wire.Never) |
		sign(presence.Charging, n.power.Charging) | sign(presence.Twinned, n.presence.HasTwin(n.now)) |
		sign(presence.BadDisk, n.config.InMemory || n.store.Trouble() != "") |
		sign(presence.Stuck, n.vitals.queued > 0 && n.now >= n.vitals.queuedSince+stuckAfter)
	if v.Dismissed = n.retirements.stoodDown; v.Alarms() == presence.Stopping && n.now < n.retirements.stoodDownAt+packUpFor {
		v.Dismissed = 0 // to be switched off is to obey
	}
	if n.retirements.stoodDown != 0 && (v.Dismissed != was.Dismissed || v.Alarms() != was.Alarms()) { // it may be gone before the next words
		n.uplinks.TellVitalsNow()
	}
}
