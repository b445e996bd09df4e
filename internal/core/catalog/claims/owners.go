// Package claims keeps track of whose news a device may lack, and for how long that has been in its island.
// It has no wire of its own: the radio's news and the links carry what it writes.
package claims

import (
	"math"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Owners is a set of owners: those of a list, or all but those. The zero value is empty. A set never changes, so it may be shared.
type Owners struct {
	list   []item.DeviceID // ascending
	allBut bool
}

// All returns the set of all owners, known or not.
func All() Owners { return Owners{allBut: true} }

// Of returns the set of these owners, in any order.
func Of(owners ...item.DeviceID) Owners {
	return Owners{list: slices.Compact(slices.Sorted(slices.Values(owners)))}
}

// Has reports whether an owner is in the set.
func (o Owners) Has(owner item.DeviceID) bool {
	_, listed := slices.BinarySearch(o.list, owner)
	return listed != o.allBut
}

// IsEmpty reports whether no owner is in the set.
func (o Owners) IsEmpty() bool { return !o.allBut && len(o.list) == 0 }

// IsAll reports whether every owner is in the set.
func (o Owners) IsAll() bool { return o.allBut && len(o.list) == 0 }

// List returns the owners in ascending order, unless the set is of all but some. The caller must not change it.
func (o Owners) List() (owners []item.DeviceID, ok bool) {
	if o.allBut {
		return nil, false
	}
	return o.list, true
}

// Equal reports whether two sets have the same owners.
func (o Owners) Equal(p Owners) bool { return o.allBut == p.allBut && slices.Equal(o.list, p.list) }

// Not returns all other owners.
func (o Owners) Not() Owners { return Owners{o.list, !o.allBut} }

// Or returns the owners of either set.
func (o Owners) Or(p Owners) Owners { return o.Not().And(p.Not()).Not() }

// Without returns the owners that are not in p.
func (o Owners) Without(p Owners) Owners { return o.And(p.Not()) }

// And returns the owners of both sets.
func (o Owners) And(p Owners) Owners {
	switch {
	case o.IsEmpty() || p.IsAll():
		return o
	case p.IsEmpty() || o.IsAll():
		return p
	}
	both := Owners{allBut: o.allBut && p.allBut}
	for a, b := o.list, p.list; len(a)+len(b) > 0; {
		inA, inB := len(b) == 0 || len(a) > 0 && a[0] <= b[0], len(a) == 0 || len(b) > 0 && b[0] <= a[0]
		var owner item.DeviceID
		if inA {
			owner, a = a[0], a[1:]
		}
		if inB {
			owner, b = b[0], b[1:]
		}
		if (inA != o.allBut && inB != p.allBut) != both.allBut {
			both.list = append(both.list, owner)
		}
	}
	return both
}

// ownerBytes is what each listed owner takes on the wire.
const ownerBytes = 4

// Within returns a set with all of these owners that lists no more than so many.
func (o Owners) Within(most int) Owners {
	switch {
	case len(o.list) <= most:
		return o
	case o.allBut:
		return Owners{o.list[:max(most, 0)], true}
	}
	return All()
}

// Write adds the set to a message.
func (o Owners) Write(w *wire.Writer) {
	head := uint64(len(o.list)) << 1
	if o.allBut {
		head |= 1
	}
	w.Uint(head)
	for _, owner := range o.list {
		w.Fixed(uint64(owner), ownerBytes)
	}
}

// ReadOwners reads what Write has written. What cannot be read stands for all owners.
func ReadOwners(r *wire.Reader) Owners {
	head := r.Uint(math.MaxInt32)
	entries := wire.NewReader(r.Raw(int(head>>1) * ownerBytes))
	if !r.OK() {
		return All()
	}
	var list []item.DeviceID
	for entries.More() {
		list = append(list, item.DeviceID(entries.Fixed(ownerBytes)))
	}
	return Owners{Of(list...).list, head&1 != 0}
}
