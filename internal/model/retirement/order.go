// Package retirement is the office's order that takes old versions out of the catalog which devices compare.
//
// An order lists no names. It gives each owner a number up to which its versions are retired, and the few exceptions. Whether it
// covers a version is a function of the two alone, so devices with one order have one digest, whatever each has dropped or kept.
// An order includes all earlier ones. It releases no backup: only the bases' answers do, see package bases.
package retirement

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// MaxBytes lets a signed order be one of a store's notes.
const MaxBytes = 250_000

// Reasons why an order is not made, or not taken.
var (
	ErrTooLarge  = errors.New("the order would be too large to send; retire by age or owner, and not by further prefixes")
	ErrNotOffice = errors.New("this is no order of this incident's office: it is damaged, forged, or from another incident")
	ErrMalformed = errors.New("the order makes no sense to this release")
)

// ID tells orders apart, and ranks them. The zero ID stands for none.
type ID struct {
	Serial uint32 // counts the incident's orders from 1
	Plan   uint64 // random, and known to the two bases that have confirmed what it retires
}

// After reports whether an order replaces another.
func (id ID) After(other ID) bool {
	return cmp.Or(cmp.Compare(id.Serial, other.Serial), cmp.Compare(id.Plan, other.Plan)) > 0
}

func (id ID) Write(w *wire.Writer) {
	w.Uint(uint64(id.Serial))
	w.Fixed(id.Plan, 8)
}

// ReadID takes what Write has appended.
func ReadID(r *wire.Reader) ID { return ID{uint32(r.Uint(math.MaxUint32)), r.Fixed(8)} }

// Limit retires an owner's versions up to a number, among the names with a prefix.
type Limit struct {
	Prefix string
	UpTo   item.Version
}

// Order is all that has been retired. The zero Order retires nothing.
type Order struct {
	ID
	Limits map[item.DeviceID][]Limit // by prefix
	// Spared has the items within a limit that stay, each from a version on.
	Spared map[item.Key]item.Version
	// Sums has for each owner the XOR of the item.VersionHash of all that this order retires beyond the one before.
	Sums map[item.DeviceID]uint64
	// Totals has the same of all that it covers, in short. By that an owner knows whether its disk has all of its past.
	Totals map[item.DeviceID]uint32
	// StoodDown has the devices whose crews have gone home, each with the number of the last order that has said so.
	StoodDown map[item.DeviceID]uint32
	// Over is the Plan of the order that this one was drafted over.
	Over uint64
}

// NeverRetired reports whether a name is in the picture, or a chunk's. Any crew may have opened a record again, unknown to the bases.
func NeverRetired(name string) bool {
	return item.InPicture(name) || strings.HasPrefix(name, item.ChunkMark)
}

// UpTo returns the highest version of an item that a limit takes in, or 0.
func (o *Order) UpTo(owner item.DeviceID, name string) (highest item.Version) {
	for _, l := range o.Limits[owner] {
		if strings.HasPrefix(name, l.Prefix) {
			highest = max(highest, l.UpTo)
		}
	}
	if highest > 0 && NeverRetired(name) {
		return 0
	}
	return highest
}

// Touches reports whether any name with a prefix may be retired, of one owner or, if that is 0, of any.
func (o *Order) Touches(owner item.DeviceID, prefix string) bool {
	overlaps := func(l Limit) bool { return strings.HasPrefix(prefix, l.Prefix) || strings.HasPrefix(l.Prefix, prefix) }
	for each, limits := range o.Limits {
		if (owner == 0 || owner == each) && slices.ContainsFunc(limits, overlaps) {
			return !NeverRetired(prefix)
		}
	}
	return false
}

// Covers reports whether a version is retired. Then so are all of its item that are lower.
func (o *Order) Covers(owner item.DeviceID, name string, key item.Key, version item.Version) bool {
	if version == 0 || version > o.UpTo(owner, name) {
		return false
	}
	from, spared := o.Spared[key]
	return !spared || version < from
}

// Next returns the beginning of the order that follows: it has this one's limits, and no exception yet.
func (o *Order) Next(plan uint64) *Order {
	next := &Order{
		ID: ID{o.Serial + 1, plan}, Limits: map[item.DeviceID][]Limit{}, Spared: map[item.Key]item.Version{}, Sums: map[item.DeviceID]uint64{},
		Totals: map[item.DeviceID]uint32{}, StoodDown: map[item.DeviceID]uint32{}, Over: o.Plan,
	}
	maps.Copy(next.StoodDown, o.StoodDown)
	for owner, limits := range o.Limits {
		next.Limits[owner] = slices.Clone(limits)
	}
	return next
}

// Extend adds a limit, and drops those that it makes needless.
func (o *Order) Extend(owner item.DeviceID, l Limit) {
	includes := func(wide, narrow Limit) bool {
		return strings.HasPrefix(narrow.Prefix, wide.Prefix) && narrow.UpTo <= wide.UpTo
	}
	if slices.ContainsFunc(o.Limits[owner], func(old Limit) bool { return includes(old, l) }) {
		return
	}
	limits := append(slices.DeleteFunc(o.Limits[owner], func(old Limit) bool { return includes(l, old) }), l)
	slices.SortFunc(limits, func(a, b Limit) int { return strings.Compare(a.Prefix, b.Prefix) })
	o.Limits[owner] = limits
}

// StandDown says that a device's crew has gone home.
func (o *Order) StandDown(device item.DeviceID) { o.StoodDown[device] = o.Serial }

// Includes reports whether an order is known to cover all that another does. Of two rivals, each may retire what the other leaves.
func (o *Order) Includes(other ID) bool {
	return other.Serial == 0 || other == ID{o.Serial - 1, o.Over}
}

// Encode returns what the office signs. Release 8 refuses any bytes beyond its own fields, so what has been added since
// is in words that it takes for spared items with version 0: Over, and then each device that is stood down with its number.
func (o *Order) Encode() ([]byte, error) {
	var w wire.Writer
	o.ID.Write(&w)
	w.Uint(uint64(len(o.Limits)))
	for _, owner := range slices.Sorted(maps.Keys(o.Limits)) {
		w.Fixed(uint64(owner), 4)
		w.Fixed(o.Sums[owner], 8)
		w.Fixed(uint64(o.Totals[owner]), 4)
		w.Uint(uint64(len(o.Limits[owner])))
		for _, l := range o.Limits[owner] {
			w.String(l.Prefix)
			w.Uint(uint64(l.UpTo))
		}
	}
	stoodDown := slices.Sorted(maps.Keys(o.StoodDown))
	words := []uint64{o.Over}
	for _, device := range stoodDown {
		words = append(words, uint64(device)<<32|uint64(o.StoodDown[device]))
	}
	w.Uint(uint64(len(words) + len(o.Spared)))
	for _, word := range words {
		w.Fixed(word, 8)
		w.Uint(0)
	}
	for _, key := range slices.Sorted(maps.Keys(o.Spared)) {
		w.Fixed(uint64(key), 8)
		w.Uint(uint64(o.Spared[key]))
	}
	w.Uint(uint64(len(o.StoodDown)))
	for _, device := range stoodDown {
		w.Fixed(uint64(device), 4)
	}
	if len(w)+item.SignatureBytes > MaxBytes {
		return nil, ErrTooLarge
	}
	return w, nil
}

// Decode takes what Encode has returned.
func Decode(text []byte) (*Order, error) {
	r := wire.NewReader(text)
	o := new(Order).Next(0)
	o.ID = ReadID(&r)
	count := func() uint64 { return r.Uint(uint64(r.Len())) }
	version := func() item.Version { return item.Version(r.Uint(uint64(item.MaxUnsignedVersion))) }
	for left := count(); left > 0 && r.OK(); left-- {
		owner := item.DeviceID(r.Fixed(4))
		if sum := r.Fixed(8); sum != 0 {
			o.Sums[owner] = sum
		}
		if total := uint32(r.Fixed(4)); total != 0 {
			o.Totals[owner] = total
		}
		for limits := count(); limits > 0 && r.OK(); limits-- {
			o.Limits[owner] = append(o.Limits[owner], Limit{r.String(item.MaxNameBytes), version()})
		}
	}
	var words []uint64
	for left := count(); left > 0 && r.OK(); left-- {
		if key, from := r.Fixed(8), version(); from == 0 {
			words = append(words, key)
		} else {
			o.Spared[item.Key(key)] = from
		}
	}
	for left := count(); left > 0 && r.OK(); left-- {
		o.StoodDown[item.DeviceID(r.Fixed(4))] = 1
	}
	for at, word := range words { // one that names no such device is of a later release
		if device := item.DeviceID(word >> 32); at == 0 {
			o.Over = word
		} else if o.StoodDown[device] != 0 {
			o.StoodDown[device] = min(max(uint32(word), 1), o.Serial)
		}
	}
	if !r.OK() || r.More() || o.Serial == 0 || len(text) > MaxBytes {
		return nil, ErrMalformed
	}
	return o, nil
}

// Open checks that this incident's office has signed an order.
func Open(id *identity.Identity, signed []byte) (*Order, error) {
	text, ok := id.ReadOrder(signed)
	if !ok {
		return nil, ErrNotOffice
	}
	return Decode(text)
}
