// Package choice decides who is whose neighbour on a network where everybody can reach everybody.
//
// Each copy of a frame costs air, so a device has few. Devices are put into cells, in which all are mates: the named crew,
// or else the nearest. Ties join the cells. The package is pure, and keeps nothing between calls: each card says
// what its device has now, and that is preferred, so a new chooser changes little.
package choice

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// MaxMates and MaxTies bound a device's neighbours in its cell, and in others.
	MaxMates, MaxTies = 15, 2
	// maxUnnamed bounds a cell that no crew has named, and togetherMetres the gaps in it.
	maxUnnamed, togetherMetres = 8, 200
	// Without positions, devices are taken to be as far apart as their round trips to the chooser differ, and further than any that stand together.
	metresPerMillisecond = 10
)

// ID names one run of a device, so that two devices with one name are told apart, and meet.
type ID uint64

// IDOf returns the ID of a run.
func IDOf(device item.DeviceID, run uint32) ID { return ID(device)<<32 | ID(run) }

// Device returns whose run it is.
func (id ID) Device() item.DeviceID { return item.DeviceID(id >> 32) }

// Card is what a device says of itself.
type Card struct {
	ID        ID
	Crew      []item.DeviceID // the others in its named crew
	Place     item.Place
	RoundTrip time.Duration // to the chooser
	Unreached []ID          // lately its neighbours, who did not answer
	Seat                    // what it has now
}

// Seat is a device's place in the graph.
type Seat struct {
	Cell        uint32
	Mates, Ties []ID // in order
}

// How two devices are related, the closest first.
const (
	namesakes = iota
	crewmates
	invited // one has named the other, who has yet to hear of it
	strangers
)

// pair is two cards, by their index.
type pair struct {
	a, b        int
	kin         int
	metres      float64
	located     bool
	mated, tied bool // now
	unreached   bool
	luck        uint64
}

func pairOf(cards []Card, i, j int) pair {
	a, b := &cards[i], &cards[j]
	p := pair{
		a: i, b: j, kin: strangers, located: a.Place.Known && b.Place.Known, luck: mix(mix(uint64(a.ID)) + uint64(b.ID)),
		mated:     slices.Contains(a.Mates, b.ID) || slices.Contains(b.Mates, a.ID),
		tied:      slices.Contains(a.Ties, b.ID) || slices.Contains(b.Ties, a.ID),
		unreached: slices.Contains(a.Unreached, b.ID) || slices.Contains(b.Unreached, a.ID),
	}
	switch names, named := slices.Contains(a.Crew, b.ID.Device()), slices.Contains(b.Crew, a.ID.Device()); {
	case a.ID.Device() == b.ID.Device():
		p.kin = namesakes
	case names && named:
		p.kin = crewmates
	case names || named:
		p.kin = invited
	}
	if p.located {
		p.metres = a.Place.MetresFrom(b.Place)
	} else {
		p.metres = togetherMetres + metresPerMillisecond*float64((a.RoundTrip-b.RoundTrip).Abs())/float64(time.Millisecond)
	}
	return p
}

// cost favours what exists, so that neither noise nor a short walk changes it.
func (p *pair) cost(exists bool) float64 {
	if exists {
		return p.metres / 2
	}
	return p.metres + togetherMetres/4
}

// mix is the finish of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Choose returns a seat for each card. The cards must be in order of their IDs. Both ends of each pair agree, and the graph
// is connected. It rests on a pair that has failed to reach each other only where it finds no other way.
func Choose(cards []Card) []Seat {
	var pairs []pair
	for j := range cards {
		for i := range j {
			pairs = append(pairs, pairOf(cards, i, j))
		}
	}
	seats, cells := make([]Seat, len(cards)), formCells(cards, pairs)
	label(cards, cells, seats)
	var within, between []pair
	for _, p := range pairs {
		if a, b := &seats[p.a], &seats[p.b]; a.Cell == b.Cell {
			within, a.Mates, b.Mates = append(within, p), append(a.Mates, cards[p.b].ID), append(b.Mates, cards[p.a].ID)
		} else {
			between = append(between, p)
		}
	}
	tie(cards, seats, within, between)
	for i := range seats {
		slices.Sort(seats[i].Mates)
		slices.Sort(seats[i].Ties)
	}
	return seats
}

func formCells(cards []Card, pairs []pair) sets {
	slices.SortFunc(pairs, func(p, q pair) int {
		return cmp.Or(cmp.Compare(p.kin, q.kin), cmp.Compare(p.cost(p.mated), q.cost(q.mated)), cmp.Compare(p.luck, q.luck))
	})
	cells, named := newSets(len(cards)), make([]bool, len(cards))
	for _, p := range pairs {
		size := cells.size(p.a) + cells.size(p.b)
		if p.kin != strangers {
			if named[p.a], named[p.b] = true, true; size <= MaxMates+1 {
				cells.join(p.a, p.b)
			}
		} else if !named[p.a] && !named[p.b] && !p.unreached && size <= maxUnnamed && (!p.located || p.cost(p.mated) <= togetherMetres) {
			cells.join(p.a, p.b)
		}
	}
	return cells
}

// label leaves each label to the cell in which most wear it, and gives the other cells new ones.
func label(cards []Card, cells sets, seats []Seat) {
	type claim struct {
		cell  int
		label uint32
	}
	votes, claims := map[claim]int{}, make([]claim, len(cards))
	for i, card := range cards {
		claims[i] = claim{cells.find(i), card.Cell}
		votes[claims[i]]++
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(votes[b], votes[a]) })
	labels, taken := map[int]uint32{}, map[uint32]bool{0: true}
	for _, c := range claims {
		if labels[c.cell] == 0 && !taken[c.label] {
			labels[c.cell], taken[c.label] = c.label, true
		}
	}
	for i, card := range cards {
		cell := cells.find(i)
		for salt := uint64(card.Cell); labels[cell] == 0; salt++ {
			if fresh := uint32(mix(mix(uint64(card.ID)) + salt)); !taken[fresh] {
				labels[cell], taken[fresh] = fresh, true
			}
		}
		seats[i].Cell = labels[cell]
	}
}

// tie spans the cells with a tree. That cannot run out of ties, since a tree of n cells uses only 2n-2 of their 2n or more.
// A second tree over other devices follows, to outlast a death. What is left gives each device ways of its own to the nearest other cells.
func tie(cards []Card, seats []Seat, within, between []pair) {
	rank := func(p *pair) int {
		if p.unreached {
			return strangers + 1
		}
		return p.kin
	}
	slices.SortFunc(between, func(p, q pair) int {
		return cmp.Or(cmp.Compare(rank(&p), rank(&q)), cmp.Compare(p.cost(p.tied), q.cost(q.tied)), cmp.Compare(p.luck, q.luck))
	})
	reaches := make([][]uint32, len(cards)) // the cells to which each has a tie
	add := func(p pair) bool {
		a, b := &seats[p.a], &seats[p.b]
		if len(a.Ties) == MaxTies || len(b.Ties) == MaxTies || slices.Contains(a.Ties, cards[p.b].ID) {
			return false
		}
		a.Ties, b.Ties = append(a.Ties, cards[p.b].ID), append(b.Ties, cards[p.a].ID)
		reaches[p.a], reaches[p.b] = append(reaches[p.a], b.Cell), append(reaches[p.b], a.Cell)
		return true
	}
	adds := func(p pair) bool { // a way that neither end has
		return !p.unreached && !slices.Contains(reaches[p.a], seats[p.b].Cell) && !slices.Contains(reaches[p.b], seats[p.a].Cell)
	}
	for _, first := range []bool{true, false} {
		joined, taken := newSets(len(cards)), slices.Clone(seats)
		for _, p := range within {
			if !p.unreached {
				joined.join(p.a, p.b)
			}
		}
		for _, p := range between {
			if joined.find(p.a) != joined.find(p.b) && (first || !p.unreached && len(taken[p.a].Ties)+len(taken[p.b].Ties) == 0) && add(p) {
				joined.join(p.a, p.b)
			}
		}
	}
	for _, p := range between {
		if adds(p) {
			add(p)
		}
	}
}

// sets is a union-find. A root holds its negated size.
type sets []int

func newSets(n int) sets { return slices.Repeat(sets{-1}, n) }

func (s sets) find(i int) int {
	if s[i] < 0 {
		return i
	}
	s[i] = s.find(s[i])
	return s[i]
}

func (s sets) size(i int) int { return -s[s.find(i)] }

func (s sets) join(i, j int) {
	if i, j = s.find(i), s.find(j); i != j {
		s[i], s[j] = s[i]+s[j], i
	}
}
