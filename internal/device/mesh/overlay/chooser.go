package overlay

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/device/mesh/choice"
	"example.com/cairn/internal/model/item"
)

const (
	// A chooser waits so long for the cards of an island that is joining it, or it would part those who have reported from those who have yet to.
	awaitCardsFor = reportEvery + time.Second
	// News is gathered for a moment. Without any, the choice is made again only as people walk.
	gatherFor, chooseEvery = 200 * time.Millisecond, 30 * time.Second
	// strandedAfter leaves time for new neighbours to answer, and for both to report that.
	strandedAfter = goneAfter + 2*reportEvery
)

// choosing is what a chooser knows of its island.
type choosing struct {
	followers map[choice.ID]*follower // itself too
	seated    []contact               // at the last choice
	chooseAt  time.Duration
	surveyAt  time.Duration // for the stranded
	fullUntil time.Duration // a device has been turned away
}

type follower struct {
	contact
	card    choice.Card
	stamp   uint64
	heardAt time.Duration
	seating message
	told    int // of the others, so far

	answering []choice.ID   // of its neighbours
	joinedAt  time.Duration // when such neighbours last led from it to the chooser
}

func (o *Overlay) chooseSoon() { o.choosing.chooseAt = min(o.choosing.chooseAt, o.now+gatherFor) }

// lacksCards reports whether a follower has a neighbour that answers it, and has not reported.
func (c *choosing) lacksCards() bool {
	reported := map[item.DeviceID]bool{}
	for id := range c.followers {
		reported[id.Device()] = true
	}
	for _, f := range c.followers {
		for _, id := range slices.Concat(f.card.Mates, f.card.Ties) {
			if !reported[id.Device()] && !slices.Contains(f.card.Unreached, id) {
				return true
			}
		}
	}
	return false
}

// enter takes a card. It returns nil if that is a repeat, or there is no room.
func (o *Overlay) enter(from contact, stamp uint64, card choice.Card, unanswering []choice.ID) *follower {
	c := &o.choosing
	f := c.followers[from.id]
	switch {
	case f == nil && len(c.followers) == MaxDevices:
		c.fullUntil = o.now + freshFor
		return nil
	case f == nil:
		maps.DeleteFunc(c.followers, func(_ choice.ID, earlier *follower) bool { return earlier.Address == from.Address })
		f = &follower{seating: message{kind: seating}, joinedAt: o.now}
		c.followers[from.id] = f
	case int64(stamp-f.stamp) <= 0:
		return nil
	}
	if f.contact != from || !slices.Equal(f.card.Crew, card.Crew) || !slices.Equal(f.card.Unreached, card.Unreached) {
		o.chooseSoon()
	}
	f.contact, f.card, f.stamp, f.heardAt = from, card, stamp, o.now
	f.answering = answering(card, unanswering)
	return f
}

func (o *Overlay) hearReport(m *message) {
	if m.from.Address == o.self.Address {
		return // it would take this device's place
	} else if !o.chooses() {
		o.reply(talk, m, message{kind: welcome}) // which names the one that this device has found
	} else if f := o.enter(m.from, m.stamp, m.card, m.unanswering); f != nil {
		o.remember(m.from)
		o.noteIslander(m.from)
		answer, all := f.seating, o.choosing.seated
		answer.islanders = len(o.choosing.followers)
		answer.islands, answer.tellsIslands = o.islandsHeard()
		for range min(maxOthers, len(all)) {
			answer.others, f.told = append(answer.others, all[f.told%len(all)]), f.told+1
		}
		o.reply(talk, m, answer)
	}
}

// choose makes the choice again when it is due, and tells those whose seats have changed.
func (o *Overlay) choose() {
	c := &o.choosing
	o.enter(o.self, uint64(o.now), o.card(), o.unanswering())
	for id, f := range c.followers {
		if o.now > f.heardAt+goneAfter+o.patience() {
			delete(c.followers, id)
			o.chooseSoon()
		}
	}
	if o.now < c.chooseAt || o.now < c.chooseAt+awaitCardsFor && c.lacksCards() {
		return
	}
	c.chooseAt = o.now + chooseEvery
	var cards []choice.Card
	c.seated = nil
	for _, id := range slices.Sorted(maps.Keys(c.followers)) {
		cards, c.seated = append(cards, c.followers[id].card), append(c.seated, c.followers[id].contact)
	}
	contacts := func(ids []choice.ID) (all []contact) {
		for _, id := range ids {
			all = append(all, c.followers[id].contact)
		}
		return all
	}
	for at, seat := range choice.Choose(cards) {
		f := c.followers[cards[at].ID]
		was := f.seating
		f.card.Seat, f.seating = seat, message{kind: seating, cell: seat.Cell, mates: contacts(seat.Mates), ties: contacts(seat.Ties)}
		if s := &f.seating; f.id == o.self.id {
			o.sit(s.cell, s.mates, s.ties)
		} else if s.cell != was.cell || !slices.Equal(s.mates, was.mates) || !slices.Equal(s.ties, was.ties) {
			unasked := *s
			unasked.echo = f.stamp
			o.send(talk, o.toward(f.Address, o.ways[f.Address].ipv6), unasked)
		}
	}
}
