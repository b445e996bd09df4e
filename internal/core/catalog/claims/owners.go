// Package claims keeps track of whose news a device may lack, and for how long that has been in its island.
// The same rules serve the radio and the links, which carry what it writes. journal/claims.md has their reasons.
package claims

import (
	"math"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Owners fall into LotCount lots, so that any set of them has a short, if wider, name.
const LotCount = 32

const allLots = 1<<LotCount - 1

// LotOf returns an owner's lot.
func LotOf(owner item.DeviceID) int { return int(item.Scramble(uint64(owner)) % LotCount) }

// Owners is a set of owners. The zero value is empty. A set never changes, so it may be shared.
type Owners struct {
	lots uint32          // whole ones
	list []item.DeviceID // the exceptions, ascending: those of these lots are out, and all others in
}

// All returns the set of all owners, known or not.
func All() Owners { return Owners{lots: allLots} }

// InLots returns the owners of the lots whose bits are set.
func InLots(lots uint32) Owners { return Owners{lots: lots} }

// Of returns the set of these owners, in any order.
func Of(owners ...item.DeviceID) Owners {
	return Owners{list: slices.Compact(slices.Sorted(slices.Values(owners)))}
}

func (o Owners) hasLotOf(owner item.DeviceID) bool { return o.lots>>LotOf(owner)&1 != 0 }

// Has reports whether an owner is in the set.
func (o Owners) Has(owner item.DeviceID) bool {
	_, listed := slices.BinarySearch(o.list, owner)
	return listed != o.hasLotOf(owner)
}

// IsEmpty reports whether no owner is in the set.
func (o Owners) IsEmpty() bool { return o.lots == 0 && len(o.list) == 0 }

// IsAll reports whether every owner is in the set.
func (o Owners) IsAll() bool { return o.Not().IsEmpty() }

// List returns the owners in ascending order, unless the set has whole lots. The caller must not change it.
func (o Owners) List() (owners []item.DeviceID, ok bool) {
	if o.lots != 0 {
		return nil, false
	}
	return o.list, true
}

// Lots has a bit for each lot of which the set has any owner.
func (o Owners) Lots() uint32 {
	lots := o.lots
	for _, owner := range o.list {
		lots |= 1 << LotOf(owner)
	}
	return lots
}

// Equal reports whether two sets have the same owners.
func (o Owners) Equal(p Owners) bool { return o.lots == p.lots && slices.Equal(o.list, p.list) }

// Covers reports whether the set has all of another's owners.
func (o Owners) Covers(p Owners) bool { return p.Without(o).IsEmpty() }

// Not returns all other owners.
func (o Owners) Not() Owners { return Owners{^o.lots, o.list} }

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
	both := Owners{lots: o.lots & p.lots}
	for a, b := o.list, p.list; len(a)+len(b) > 0; {
		inA, inB := len(b) == 0 || len(a) > 0 && a[0] <= b[0], len(a) == 0 || len(b) > 0 && b[0] <= a[0]
		var owner item.DeviceID
		if inA {
			owner, a = a[0], a[1:]
		}
		if inB {
			owner, b = b[0], b[1:]
		}
		if (inA != o.hasLotOf(owner) && inB != p.hasLotOf(owner)) != both.hasLotOf(owner) {
			both.list = append(both.list, owner)
		}
	}
	return both
}

// Within returns a set with all of these owners that lists no more than so many.
func (o Owners) Within(most int) Owners {
	if len(o.list) <= most {
		return o
	}
	return InLots(o.Lots())
}

// On the wire a set begins with the length of its list, and which lots it has.
const (
	hasNoLots = iota
	hasAllLots
	hasSomeLots
	lotForms

	ownerBytes = 4
)

// Write adds the set to a message.
func (o Owners) Write(w *wire.Writer) {
	switch head := uint64(len(o.list)) * lotForms; o.lots {
	case 0:
		w.Uint(head + hasNoLots)
	case allLots:
		w.Uint(head + hasAllLots)
	default:
		w.Uint(head + hasSomeLots)
		w.Fixed(uint64(o.lots), LotCount/8)
	}
	for _, owner := range o.list {
		w.Fixed(uint64(owner), ownerBytes)
	}
}

// ReadOwners reads what Write has written. What cannot be read stands for all owners.
func ReadOwners(r *wire.Reader) Owners {
	head, lots := r.Uint(math.MaxInt32/ownerBytes), uint32(0)
	switch head % lotForms {
	case hasAllLots:
		lots = allLots
	case hasSomeLots:
		lots = uint32(r.Fixed(LotCount / 8))
	}
	entries := wire.NewReader(r.Raw(int(head/lotForms) * ownerBytes))
	if !r.OK() {
		return All()
	}
	var list []item.DeviceID
	for entries.More() {
		list = append(list, item.DeviceID(entries.Fixed(ownerBytes)))
	}
	return Owners{lots, Of(list...).list}
}
