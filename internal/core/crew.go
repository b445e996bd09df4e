package core

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	portionEvery = 5 * time.Second
	// sparePart of the budget is never given to a forecast, so that backups and reads still find room.
	sparePart = 8
)

// Member is one device of the crew.
type Member struct {
	plan.Member
	Unknown bool // no such device has been heard of, so its name may be mistyped
}

// Crew is who is going with this device. It has no members until somebody has said.
type Crew struct {
	Members []Member
	By      string
}

// Crew returns the crew, as of the last CallRoll.
func (n *Node) Crew(clock Clock) Crew {
	members, by := n.plans.book.Crew(n.at(clock))
	return Crew{n.describeCrew(members), by}
}

func (n *Node) describeCrew(members []plan.Member) (crew []Member) {
	for _, m := range members {
		crew = append(crew, Member{m, !m.Joined && !n.knows(m.Name)})
	}
	return crew
}

func (n *Node) knows(device string) bool {
	id := item.IDOf(device)
	_, _, _, heard := n.presence.Word(id)
	return heard || n.store.OwnerNamed(id) != "" || n.store.Note(heardNote(id)) != nil
}

// DeviceNamed returns the spelling of the device that a person means, and whether any such has been heard of.
func (n *Node) DeviceNamed(clock Clock, name string) (spelling string, known bool) {
	if n.knows(name) {
		return name, true
	}
	for _, d := range append(n.OtherDevices(clock), OtherDevice{Name: n.config.Identity.Device}) {
		if item.Look(d.Name) == item.Look(name) {
			return d.Name, true
		}
	}
	return name, false
}

// NameCrew says that exactly these devices go together, this one among them. It tells the others.
func (n *Node) NameCrew(clock Clock, names []string) error {
	n.at(clock)
	names = slices.Clone(names)
	for at, name := range names {
		names[at], _ = n.DeviceNamed(clock, name)
	}
	return n.changePlans(func(book *plan.Book) error { return book.NameCrew(n.now, names) })
}

// EndCrew ends the crew and its plans, for all its members.
func (n *Node) EndCrew(clock Clock) (found bool, err error) {
	n.at(clock)
	err = n.changePlans(func(book *plan.Book) error {
		found = book.EndCrew(n.now)
		return nil
	})
	return found, err
}

// CallRoll asks the crew who is there, and what each holds of some selections. It reports whether all in reach have answered.
// Call it again several times a second until they have, for up to plan.CallPatience.
func (n *Node) CallRoll(clock Clock, selections ...Selection) (answered bool) {
	selections = slices.Clone(selections)
	for at, s := range selections {
		selections[at] = s.Canonical()
	}
	return n.plans.book.Call(n.at(clock), selections...)
}

// takePortion has this device hold its part of what the forecasts cover, as firmly as what it keeps.
// Demand alone would leave an item out wherever a full cache has better, or the radio's group has a copy already.
func (n *Node) takePortion() {
	p := &n.plans
	if p.portionDue = n.now + portionEvery; !p.expected.any() && !p.portion.any() {
		return
	}
	var items []store.Index
	var loads []plan.Load
	for i := range store.Index(n.items) {
		if e := n.store.Entry(i); p.expected.has(i) && n.exists(i) {
			items, loads = append(items, i), append(loads, plan.Load{Key: e.Key, Owner: e.OwnerID, Bytes: n.roomFor(i)})
		}
	}
	var portion flags
	room := n.view.BudgetBytes - n.view.BudgetBytes/sparePart - n.keptBytes(p.kept.has)
	for at, mine := range p.book.Portion(n.now, room, loads) {
		portion.set(items[at], mine)
	}
	for i := range store.Index(n.items) {
		if p.portion.set(i, portion.has(i)) {
			n.setKept(i)
		}
	}
}
