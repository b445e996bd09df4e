package overlay

import (
	"slices"
	"time"

	"example.com/cairn/internal/device/mesh/choice"
	"example.com/cairn/internal/device/mesh/pace"
)

// A pair that has failed is avoided for so long.
const maxUnreached, unreachedFor = 48, 5 * time.Minute

type neighbour struct {
	contact
	guest
	path       *pace.Path
	seated     bool
	apartSince time.Duration // when it last named this device's chooser, or came
	answeredAt time.Duration // or when it came
	reviewedAt time.Duration
	triedFor   time.Duration // since its last answer, while its address was open
	silent     bool
	answers    bool   // it has, at least once
	heard      uint32 // frames
	width      width
}

type failure struct {
	id choice.ID
	at time.Duration
}

func (o *Overlay) neighbour(id choice.ID) *neighbour {
	if at := slices.IndexFunc(o.neighbours, func(n *neighbour) bool { return n.id == id }); at >= 0 {
		return o.neighbours[at]
	}
	return nil
}

func (o *Overlay) meet(c contact) *neighbour {
	n := o.neighbour(c.id)
	if n == nil {
		n = &neighbour{contact: c, path: o.pace.Add(o.now), answeredAt: o.now, apartSince: o.now, reviewedAt: o.now}
		o.neighbours = append(o.neighbours, n)
	}
	return n
}

func (o *Overlay) sit(cell uint32, mates, ties []contact) {
	for _, n := range o.neighbours {
		n.seated = false
	}
	seat := func(contacts []contact) (ids []choice.ID) {
		for _, c := range contacts {
			n := o.meet(c)
			n.contact, n.seated, ids = c, true, append(ids, c.id)
			o.remember(c)
		}
		return ids
	}
	o.seat = choice.Seat{Cell: cell, Mates: seat(mates), Ties: seat(ties)}
	o.reviewNeighbours()
}

// noteIslander takes word of a device in the island. That comes for each by turns, and stops while there is no chooser.
func (o *Overlay) noteIslander(c contact) {
	if c.id != o.self.id && o.neighbour(c.id) == nil {
		o.partialUntil = o.now + FindsWithin
		o.noteSought(c)
	}
}

func (o *Overlay) reviewNeighbours() {
	o.unreached = slices.DeleteFunc(o.unreached, func(f failure) bool { return o.now > f.at+unreachedFor })
	o.neighbours = slices.DeleteFunc(o.neighbours, func(n *neighbour) bool {
		if !n.seated && o.now >= n.guestUntil {
			o.pace.Remove(n.path)
			return true
		}
		if n.seated && !n.silent && n.triedFor > goneAfter+o.patience() {
			o.pace.Remove(n.path) // it must not count among those that set the pace
			n.path, n.silent = o.pace.Add(o.now), true
		}
		if n.silent && !slices.ContainsFunc(o.unreached, func(f failure) bool { return f.id == n.id }) {
			o.unreached = append(o.unreached[max(len(o.unreached)+1-maxUnreached, 0):], failure{n.id, o.now})
			o.following.reportAt = o.now
		}
		o.probe(n)
		return false
	})
}

func (o *Overlay) probe(n *neighbour) {
	since := n.reviewedAt
	if n.reviewedAt = o.now; len(o.reach(n.Address, probe)) == 0 {
		return
	}
	if n.triedFor += o.now - since; o.pace.Probe(o.now, n.path) {
		o.ask(Lane(n.id), n.Address, message{kind: probe})
	}
}

// hearProbe answers only a neighbour, so an answer also says that both ends agree.
func (o *Overlay) hearProbe(m *message) {
	if n := o.neighbour(m.from.id); n != nil {
		o.reply(Lane(n.id), m, message{kind: answer, heard: n.heard, heardWide: n.width.heard, joinsHalves: true})
	}
}

func (o *Overlay) hearAnswer(m *message, sentAt time.Duration) {
	if n := o.neighbour(m.from.id); n != nil {
		n.answeredAt, n.answers, n.silent, n.triedFor = o.now, true, false, 0
		o.unreached = slices.DeleteFunc(o.unreached, func(f failure) bool { return f.id == n.id })
		if m.chooser.id == o.following.chooser.id {
			n.apartSince = o.now
		} else if o.now < n.guestUntil {
			n.guestUntil = o.now + guestFor
		}
		if m.joinsHalves {
			n.width.answered(sentAt, m.heardWide)
		}
		o.pace.Answered(o.now, n.path, sentAt, m.heard)
	}
}

// Broadcast sends a frame to the neighbours, and returns the pace, at which it holds up the next.
// A silent neighbour gets frames too: it may only have another key, and need them to get this one.
func (o *Overlay) Broadcast(now time.Duration, frame []byte) (bitsPerSecond int) {
	o.now = max(now, o.now)
	// A short queue drops the last copies, and those must not always be for the same neighbours.
	o.config.Rand.Shuffle(len(o.neighbours), func(i, j int) { o.neighbours[i], o.neighbours[j] = o.neighbours[j], o.neighbours[i] })
	for _, n := range o.neighbours {
		o.sendFrame(n, frame)
	}
	return o.pace.Pace(o.now)
}

// Uses reports whether packets may still be sent in a lane.
func (o *Overlay) Uses(lane Lane) bool { return lane <= search || o.neighbour(choice.ID(lane)) != nil }

// State is what a driver needs of the overlay.
type State struct {
	Cell               uint32 // the label that the device's group wears
	Rate               int    // what the network has lately carried, in bits of frames a second
	Neighbours, Silent int
	HearsPart          bool // the island has devices that are not its neighbours
	Rival              bool // another chooser, or its follower, stays in reach
	Jammed             bool // answers are late by over a second
	Apart              bool // a jam has long kept it from others of its island
	Full               bool // this chooser has turned a device away
	Strangers          bool // envelopes have lately been dropped
}

// IsNews reports whether the core must be given a state, after the one that it was last told.
func (o *Overlay) IsNews(s, told State) bool {
	const sameRate = 1.2 // rates within this factor count as one
	moved := float64(max(s.Rate, told.Rate)) > sameRate*float64(min(s.Rate, told.Rate))
	return moved || s.Rate != told.Rate && s.Rate == o.config.Ceiling || s.Cell != told.Cell || s.HearsPart != told.HearsPart || s.Apart != told.Apart
}

// State is to be read after each Step.
func (o *Overlay) State() State {
	s := State{Cell: o.seat.Cell, Rate: o.pace.Rate(o.now), HearsPart: o.now < o.partialUntil, Apart: o.apart(), Jammed: o.delays.lateness > overdueAfter, Full: o.now < o.choosing.fullUntil, Strangers: o.now < o.droppedAt+freshFor}
	for _, n := range o.neighbours {
		if s.Neighbours++; n.silent {
			s.Silent++
		}
		s.Rival = s.Rival || n.answeredAt > n.apartSince+3*rivalAfter
	}
	for _, r := range o.rivals {
		s.Rival = s.Rival || r.heardAt > r.since+2*rivalAfter
	}
	return s
}
