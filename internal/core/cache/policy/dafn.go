package policy

import (
	"slices"

	"example.com/cairn/internal/model/item"
)

// dafnFloor is the count of reads below which an item is taken to be unread.
const dafnFloor = 2

// dafn is Hara's dynamic access frequency and neighbourhood: each device starts
// from saf's choice, and of two neighbours that chose the same item, one gives it up.
type dafn struct{ relocation }

func newDAFN(v *View) Policy {
	d := &dafn{}
	d.relocation = newRelocation(v, func() []weighted { return d.place(d.hosts(d.neighbours(anyLink)), d.linked) })
	return d
}

// choice is one host's part of a plan.
type choice struct {
	id     item.DeviceID
	ranked []weighted // by falling reads per byte, without its own items
	taken  []bool     // beside ranked
	room   float32
}

// place walks the hosts breadth first from the lowest ID, and parts the choices of each pair of neighbours once.
func (d *dafn) place(hosts []host, linked func(a, b item.DeviceID) bool) (mine []weighted) {
	var queue, unseen []*choice
	other := make([]float32, d.Catalog.Len())
	for _, h := range hosts {
		unseen = append(unseen, d.choose(h, other))
	}
	queue, unseen = append(queue, unseen[0]), unseen[1:]
	for at := 0; at < len(queue); at++ {
		a := queue[at]
		unseen = slices.DeleteFunc(unseen, func(b *choice) bool {
			reached := linked(a.id, b.id)
			if reached {
				queue = append(queue, b)
			}
			return reached
		})
		for _, b := range queue[at+1:] {
			if linked(a.id, b.id) {
				d.yield(b, a, other)
				d.yield(a, b, other)
			}
		}
	}
	self := queue[slices.IndexFunc(queue, func(c *choice) bool { return c.id == d.Self })]
	for at, w := range self.ranked {
		if self.taken[at] {
			mine = append(mine, weighted{w.index, w.weight * d.Bytes(w.index)})
		}
	}
	return mine
}

// choose returns what a host would hold under saf. none is all zero.
func (d *dafn) choose(h host, none []float32) *choice {
	c := &choice{id: h.id, room: float32(d.BudgetBytes)}
	for _, w := range h.reads {
		if e := d.Catalog.Entry(w.index); w.weight > dafnFloor && e.OwnerID != h.id && !e.Deleted {
			c.ranked = append(c.ranked, weighted{w.index, w.weight / d.Bytes(w.index)})
		}
	}
	slices.SortFunc(c.ranked, heaviestFirst)
	c.taken = make([]bool, len(c.ranked))
	d.fill(c, h.id, none)
	return c
}

// yield has c give up what its neighbour owns, or holds and reads at least as often, and take others instead.
// theirs is scratch, and all zero between calls.
func (d *dafn) yield(c, neighbour *choice, theirs []float32) {
	for at, w := range neighbour.ranked {
		if neighbour.taken[at] {
			theirs[w.index] = w.weight
		}
	}
	for at, w := range c.ranked {
		if c.taken[at] && (theirs[w.index] >= w.weight || d.Catalog.Entry(w.index).OwnerID == neighbour.id) {
			c.taken[at], c.room = false, c.room+d.Bytes(w.index)
		}
	}
	d.fill(c, neighbour.id, theirs)
	for _, w := range neighbour.ranked {
		theirs[w.index] = 0
	}
}

// fill gives c's room to its most read items that neither it nor the neighbour has.
func (d *dafn) fill(c *choice, neighbour item.DeviceID, theirs []float32) {
	for at, w := range c.ranked {
		if c.taken[at] || theirs[w.index] > 0 {
			continue
		}
		if bytes := d.Bytes(w.index); bytes <= c.room && d.Catalog.Entry(w.index).OwnerID != neighbour {
			c.taken[at], c.room = true, c.room-bytes
		}
	}
}
