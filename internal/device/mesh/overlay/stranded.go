package overlay

import (
	"maps"
	"slices"

	"example.com/cairn/internal/device/mesh/choice"
)

// unanswering returns the seated neighbours that have yet to answer.
func (o *Overlay) unanswering() (ids []choice.ID) {
	for _, n := range o.neighbours {
		if n.seated && !n.answers {
			ids = append(ids, n.id)
		}
	}
	return ids
}

// answering returns the neighbours that answer a card's device.
func answering(card choice.Card, unanswering []choice.ID) []choice.ID {
	return slices.DeleteFunc(slices.Concat(card.Mates, card.Ties), func(id choice.ID) bool {
		return slices.Contains(unanswering, id) || slices.Contains(card.Unreached, id)
	})
}

// visitStranded joins the parts of an island that its seats leave apart, as behind an access point that isolates its clients.
// Seats are given on trust, and a device has few ties. But every follower reaches its chooser, so that takes one of each part as a guest.
func (o *Overlay) visitStranded() {
	c := &o.choosing
	if o.now < c.surveyAt {
		return
	}
	c.surveyAt = o.now + reportEvery
	edges, reached := map[choice.ID][]choice.ID{}, map[choice.ID]bool{}
	for id, f := range c.followers {
		for _, other := range f.answering {
			if g := c.followers[other]; g != nil && slices.Contains(g.answering, id) {
				edges[id] = append(edges[id], other)
			}
		}
	}
	reach := func(first choice.ID) {
		reached[first] = true
		for queue := []choice.ID{first}; len(queue) > 0; queue = queue[1:] {
			for _, id := range edges[queue[0]] {
				if !reached[id] {
					reached[id], queue = true, append(queue, id)
				}
			}
		}
	}
	reach(o.self.id)
	for id := range reached {
		c.followers[id].joinedAt = o.now
	}
	for _, id := range slices.Sorted(maps.Keys(c.followers)) {
		if f := c.followers[id]; !reached[id] && o.now > f.joinedAt+strandedAfter+o.patience() && o.now < f.heardAt+2*reportEvery && !o.jammed() {
			reach(id)
			o.ask(talk, f.Address, message{kind: visit, echo: f.stamp})
		}
	}
}
