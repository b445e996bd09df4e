package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/mesh/choice"
)

// Guests are neighbours that no chooser has given. They stay while they have another chooser, or are asked again.
const (
	// There is room for maxGuests of each island, and for maxIslands unless the network is jammed. Beyond that they take turns.
	maxGuests, maxIslands, guestFor = 2, 64, 3*announceEvery + time.Second
	// maxHinted bounds those with another key, who cannot prove that they are there.
	maxHinted = 16
)

// guest is a neighbour's standing as one.
type guest struct {
	guestUntil time.Duration
	guestFrom  choice.ID     // its chooser, or itself if that is this device's
	turnUntil  time.Duration // after that it gives way to another guest
	hinted     bool
}

func (o *Overlay) isGuest(id choice.ID) bool {
	n := o.neighbour(id)
	return n != nil && o.now < n.guestUntil
}

// entertain takes a message's sender as a guest, or keeps it longer, and reports whether there was room.
func (o *Overlay) entertain(m *message) bool {
	c, from := o.sender(m), m.chooser.id
	if from == o.following.chooser.id {
		from = c.id
	}
	if !o.isGuest(c.id) {
		if !o.makeRoomForGuest(from, m.kind.isHint()) {
			return false
		}
		o.meet(c).turnUntil = o.now + guestFor
	}
	n := o.neighbour(c.id)
	if n.guestUntil, n.guestFrom, n.hinted = o.now+guestFor, from, m.kind.isHint(); !n.seated {
		n.contact = c // it may have a new address
	}
	return true
}

func (o *Overlay) makeRoomForGuest(from choice.ID, hinted bool) bool {
	var all, allHinted []*neighbour
	alike := 0
	for _, n := range o.neighbours {
		if o.now >= n.guestUntil {
			continue
		}
		if all = append(all, n); n.hinted {
			allHinted = append(allHinted, n)
		}
		if n.guestFrom == from {
			alike++
		}
	}
	switch {
	case alike >= maxGuests: // those join the two islands already
		return false
	case o.jammed():
		return len(all) < maxGuests
	case hinted && len(allHinted) >= maxHinted:
		all = allHinted
	case len(all) < maxGuests*maxIslands:
		return true
	}
	longest := slices.MinFunc(all, func(a, b *neighbour) int { return cmp.Compare(a.turnUntil, b.turnUntil) })
	if o.now < longest.turnUntil+o.spread(announceEvery) { // or the same one could always be next to ask
		return false
	}
	longest.guestUntil = o.now
	return true
}

// sender returns who has sent a message, at those of its addresses that lie in this device's networks.
// Only guests go by those. A chooser hands out first addresses, so devices that need others stay two islands.
func (o *Overlay) sender(m *message) contact {
	if m.kind == knock && m.check == o.present.Check {
		return m.from
	}
	return contact{m.from.id, o.standing.Networks.Nearest(m.from.Address, m.further)}
}

// furtherFor returns the device's other addresses, if a message may make or keep a guest. Beyond a router they would mislead.
func (o *Overlay) furtherFor(lane Lane, to netip.Addr, k kind) []netip.Addr {
	n := o.neighbour(choice.ID(lane))
	if (k.isHint() || k == visit || k == host || n != nil && !n.seated) && (to.IsMulticast() || o.standing.Networks.Contain(to)) {
		return o.standing.Networks.Further(o.self.Address)
	}
	return nil
}

// hearOtherKey lets frames pass between two devices of which one lacks a revocation, so that their cores can hand it over.
func (o *Overlay) hearOtherKey(m *message) {
	if m.kind == announce {
		o.noteIsland(m.chooser.id)
	}
	switch isNew := m.kind != knock && len(o.standing.Seeds) == 0 && !o.isGuest(m.from.id); {
	case isNew && !o.chooses():
		o.planVisit(m, o.now+rivalAfter)
	case isNew && m.from != m.chooser: // a follower leaves this island to its chooser, which may not be heard here
		o.planVisit(m, o.now)
	case o.entertainHinted(m) && m.kind == knock:
		o.reply(talk, m, message{kind: announce})
	}
}

func (o *Overlay) entertainHinted(m *message) bool {
	if !o.entertain(m) {
		return false
	}
	at := o.sender(m)
	o.open(at.V4, guestFor) // it cannot answer
	o.open(at.V6, guestFor)
	return true
}
