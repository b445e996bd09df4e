package core

import (
	"slices"

	"example.com/cairn/internal/core/cache/inventory"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Library says how much of the whole incident the crew has between its members.
type Library struct {
	Coverage
	All, InCrew Tally
}

// Library counts this device's copies, and those of the members that have just answered CallRoll.
// A roll call of every item would take seconds of the channel, so their inventories stand for it. What those have not told counts as missing.
func (n *Node) Library(clock Clock) Library {
	members, _ := n.plans.book.Crew(n.at(clock))
	var told []*inventory.Neighbour
	for _, m := range members {
		if of := n.inventory.Of(item.IDOf(m.Name)); m.Here && of != nil {
			told = append(told, of)
		}
	}
	l := Library{Coverage: n.coverage(scopeOf(Selection{}))}
	for i := range store.Index(n.store.Len()) {
		if !n.exists(i) || n.store.IsChunk(i) {
			continue
		}
		e := n.store.Entry(i)
		if l.All.add(e.Size); n.lacksNews(i) {
			l.Level = false
		} else if n.inventory.Holds(i) || slices.ContainsFunc(told, func(of *inventory.Neighbour) bool { return of.Told(i, e.Key) }) {
			l.InCrew.add(e.Size)
		}
	}
	return l
}
