package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// Load is an item that a forecast covers.
type Load struct {
	Key   item.Key
	Owner item.DeviceID
	Bytes int64
}

// carrier is a member, with the room that it has left.
type carrier struct {
	id   item.DeviceID
	room int64
	here bool
}

// Portion says which loads this device must hold, in so much room, for the crew to have one copy of each.
// Members agree on that without a word, since they know each other's room.
func (b *Book) Portion(now time.Duration, room int64, loads []Load) (mine []bool) {
	b.room = max(room, 0) / roomUnit * roomUnit
	self := &carrier{item.IDOf(b.Device), b.room, true}
	all := []*carrier{self}
	for _, m := range b.mates {
		if c := (carrier{m.id, m.room, b.inReach(m) && now <= m.heardAt+reportLasts}); !m.left {
			if c.room < 0 {
				c.room = b.room
			}
			all = append(all, &c)
		}
	}
	// The small go first, so that the crew has as many as it can if not all fit.
	order := make([]int, len(loads))
	for at := range order {
		order[at] = at
	}
	slices.SortFunc(order, func(p, q int) int {
		return cmp.Or(cmp.Compare(loads[p].Bytes, loads[q].Bytes), cmp.Compare(loads[p].Key, loads[q].Key))
	})
	mine = make([]bool, len(loads))
	deal := func(order []int, carriers []*carrier) (unplaced []int) {
		for _, at := range order {
			c := place(loads[at], carriers)
			if mine[at] = c == self; c == nil || !c.here {
				unplaced = append(unplaced, at)
			}
		}
		return unplaced
	}
	// What falls to an absent member gets only the room that is left, or a short absence would evict what the others carry.
	rest := deal(order, all)
	deal(rest, slices.DeleteFunc(all, func(c *carrier) bool { return !c.here }))
	return mine
}

// place gives a load to its owner, who holds it anyway, or else to the carrier with the highest draw that has room.
func place(l Load, carriers []*carrier) (best *carrier) {
	for _, c := range carriers {
		if c.id == l.Owner {
			return c
		}
		if c.room >= l.Bytes && (best == nil || item.Rendezvous(l.Key, c.id) > item.Rendezvous(l.Key, best.id)) {
			best = c
		}
	}
	if best != nil {
		best.room -= l.Bytes
	}
	return best
}
