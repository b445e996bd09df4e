package policy

import (
	"slices"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// dcgFloor is the count of reads per member below which an item is taken to be unread.
	dcgFloor = 1
	// ownShare weighs a device's own reads, which are few, beside its group's.
	ownShare = 0.3
)

// dcg is Hara's dynamic connectivity-based grouping: devices that no single loss
// would part form a group, which holds one copy of each item before a second of any.
type dcg struct {
	relocation
	reads column[float32] // per member, at the latest plan
}

func newDCG(v *View) Policy { return newDCGOver(v, anyLink) }

// newDCGOver forms groups over the links that count.
func newDCGOver(v *View, counts func(*link.Link) bool) *dcg {
	d := &dcg{}
	d.relocation = newRelocation(v, func() []weighted {
		return d.place(d.hosts(biconnected(d.neighbours(counts), d.linked)))
	})
	return d
}

// Gain goes by the group's frequency where the group overhears what is fetched.
func (d *dcg) Gain(i store.Index, near bool) float32 {
	if d.Plain {
		return d.relocation.Gain(i, near)
	}
	return d.worth(d.reads.get(i) + max(d.planned.get(i), ownShare*d.counts.get(i)))
}

// biconnected returns the neighbours in a device's largest biconnected component.
// The device is linked to them all, so those are the ones that stay connected without it.
func biconnected(neighbours []item.DeviceID, linked func(a, b item.DeviceID) bool) (largest []item.DeviceID) {
	for left := slices.Sorted(slices.Values(neighbours)); len(left) > 0; {
		part := []item.DeviceID{left[0]}
		left = left[1:]
		for at := 0; at < len(part); at++ {
			left = slices.DeleteFunc(left, func(id item.DeviceID) bool {
				joins := linked(part[at], id)
				if joins {
					part = append(part, id)
				}
				return joins
			})
		}
		if len(part) > len(largest) {
			largest = part
		}
	}
	return largest
}

// place goes through the items by falling group frequency, pass after pass, and
// puts each on the member that reads it most, lacks it and has room.
func (d *dcg) place(group []host) (mine []weighted) {
	var items []weighted
	items, d.reads = d.byGroupFrequency(group)
	claims := d.claims(group, items)
	room := slices.Repeat([]float32{float32(d.BudgetBytes)}, len(group))
	for pass := range group {
		for row, w := range items {
			claim, bytes := claims[row*len(group):][:len(group)], d.Bytes(w.index)
			if claim[0] == noRoom || pass == 0 && slices.Contains(claim, original) {
				continue
			}
			best := -1
			for at := range claim {
				if claim[at] >= 0 && room[at] >= bytes && (best < 0 || claim[at] > claim[best]) {
					best = at
				}
			}
			if best < 0 {
				claim[0] = noRoom
				continue
			}
			if claim[best], room[best] = placed, room[best]-bytes; group[best].id == d.Self {
				mine = append(mine, weighted{w.index, d.reads[w.index]})
			}
		}
	}
	return mine
}

// A member's claim on an item is its count of reads, or one of these.
const (
	original float32 = -1 - iota
	placed
	noRoom // in the first member's place: nobody else can take the item
)

// byGroupFrequency ranks the items that the group reads, and returns the reads per member of every item.
func (d *dcg) byGroupFrequency(group []host) (items []weighted, reads []float32) {
	reads = make([]float32, d.Catalog.Len())
	for _, member := range group {
		for _, w := range member.reads {
			reads[w.index] += w.weight / float32(len(group))
		}
	}
	for i := range store.Index(len(reads)) {
		if reads[i] > dcgFloor && !d.Catalog.Entry(i).Deleted {
			items = append(items, weighted{i, reads[i] / d.Bytes(i)})
		}
	}
	slices.SortFunc(items, heaviestFirst)
	return items, reads
}

// claims returns a row for each item, with a column for each member. A hash parts equal claims in the same way on every device.
func (d *dcg) claims(group []host, items []weighted) []float32 {
	const tieBreak = 1e-3 / (1 << 64)
	claims := make([]float32, len(items)*len(group))
	counts := make([]float32, d.Catalog.Len())
	for at, member := range group {
		clear(counts)
		for _, w := range member.reads {
			counts[w.index] = w.weight
		}
		for row, w := range items {
			e, claim := d.Catalog.Entry(w.index), original
			if e.OwnerID != member.id {
				claim = counts[w.index] + tieBreak*float32(item.Rendezvous(e.Key, member.id))
			}
			claims[row*len(group)+at] = claim
		}
	}
	return claims
}
