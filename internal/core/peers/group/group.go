// Package group decides which of a device's neighbours are likely to stay with it.
//
// There is no leader and no agreement protocol. Each device wears a label, says
// so in its beacons, and takes the label of the neighbours that it has kept
// closest to. Its members are the neighbours that wear the same one.
package group

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// MaxMembers bounds a group, and so the work of everything that is shared within one.
const MaxMembers = 64

const (
	// A neighbour with the same label becomes a member when it is this near, and
	// stops being one when it has been further than the second for a while.
	admitNear, dropNear = 0.35, 0.12
	dropHold            = 10 * time.Second
)

// peer is what a neighbour's beacons say, and its standing here.
type peer struct {
	id      item.DeviceID
	label   uint32
	size    uint8
	member  bool
	counted bool          // it has been a member since the last change
	nearAt  time.Duration // when it was last near enough to stay
}

// Group is one device's view of its group. It is not safe for concurrent use.
type Group struct {
	self    item.DeviceID
	links   *link.Table
	label   uint32
	peers   []peer // by link slot
	members []item.DeviceID
	changes int

	assigned   bool   // see Assign
	relabelled bool   // by that, since the last tick
	wish       uint32 // the label that this device would rather wear
	wishedAt   time.Duration
	candidates []candidate
}

// New returns a group of self alone.
func New(self item.DeviceID, links *link.Table) *Group {
	return &Group{self: self, links: links, label: uint32(self), wish: uint32(self), members: []item.DeviceID{self}}
}

// Members returns the group's devices in order, this one included. A change makes a new slice.
func (g *Group) Members() []item.DeviceID { return g.members }

// Contains reports whether a device is a member.
func (g *Group) Contains(id item.DeviceID) bool {
	_, found := slices.BinarySearch(g.members, id)
	return found
}

// Of names a device's group. Those who wear this one's label without being members count as another.
func (g *Group) Of(id item.DeviceID) uint32 {
	l := g.links.Link(id)
	switch {
	case g.Contains(id):
		return g.label
	case l == nil || g.peer(l).size == 0:
		return ^uint32(id)
	case g.peer(l).label == g.label:
		return g.label + 1
	}
	return g.peer(l).label
}

// Changes counts the times that this device has changed group: it took another
// label, or lost more than half of the members that it had had since the last change.
func (g *Group) Changes() int { return g.changes }

// AppendBeacon writes the group part of a beacon.
func (g *Group) AppendBeacon(w *wire.Writer) {
	w.Fixed(uint64(g.label), 4)
	w.Byte(byte(len(g.members)))
}

// ReadBeacon takes the group part of a beacon. A bad one fails r and changes nothing.
func (g *Group) ReadBeacon(from item.DeviceID, r *wire.Reader) {
	label, size := uint32(r.Fixed(4)), r.Byte()
	if size == 0 || size > MaxMembers {
		r.Fail()
	}
	if l := g.links.Link(from); l != nil && r.OK() {
		p := g.peer(l)
		p.label, p.size = label, size
	}
}

func (g *Group) peer(l *link.Link) *peer {
	for len(g.peers) <= l.Slot {
		g.peers = append(g.peers, peer{})
	}
	p := &g.peers[l.Slot]
	if p.id != l.ID {
		*p = peer{id: l.ID}
	}
	return p
}

// Assign gives the label from outside, from now on. Over a virtual radio every link is as good as any other, so links say nothing of who stays.
func (g *Group) Assign(label uint32) {
	g.relabelled = g.relabelled || g.assigned && label != g.label
	g.assigned, g.label = true, label
}

// Tick reconsiders the label and the members. Call it about once a second, after the link table's.
func (g *Group) Tick(now time.Duration) {
	relabelled := g.relabelled || !g.assigned && g.reconsider(now)
	g.relabelled = false
	if g.review(now) || relabelled {
		g.countChange(relabelled)
	}
}

// review admits and drops members, and reports whether any came or went.
func (g *Group) review(now time.Duration) bool {
	var room [MaxMembers]item.DeviceID
	members := append(room[:0], g.self)
	arrived := false
	for _, l := range g.links.Neighbours() {
		p := g.peer(l)
		if l.Near >= dropNear {
			p.nearAt = now
		}
		was := p.member && g.Contains(l.ID)
		p.member = p.size > 0 && p.label == g.label && len(members) < MaxMembers && !l.OneWay() &&
			(g.assigned || l.Near >= admitNear || was && now-p.nearAt < dropHold)
		if p.member {
			members = append(members, l.ID)
			arrived = arrived || !was
		}
	}
	if !arrived && len(members) == len(g.members) {
		return false
	}
	g.members = slices.Clone(members)
	slices.Sort(g.members)
	return true
}

func (g *Group) countChange(relabelled bool) {
	had := 1
	for i := range g.peers {
		p := &g.peers[i]
		p.member = p.member && g.Contains(p.id)
		if p.counted = p.counted || p.member; p.counted {
			had++
		}
	}
	if !relabelled && 2*len(g.members) >= had {
		return
	}
	g.changes++
	for i := range g.peers {
		g.peers[i].counted = g.peers[i].member
	}
}
