// Package retire keeps a device's copy of the office's order, and spreads it. Package retirement says what an order is.
//
// A version within an order's limits may be *recalled*: a base does so for a read, and a holder for one that the bases have never
// seen. It is then news again until the next order, and its notices say so.
package retire

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	orderNote, recallNotes = "retire/order", "retire/recalled/"
	// plansNote has the latest plans that a base has confirmed, and wholeNote the order of which it lists all that is retired.
	plansNote, wholeNote = "retire/plans", "retire/whole"
	// pastNote says that this disk had all of its owner's items that the order covers, when that came.
	pastNote = "retire/past"
	// draftNote has the text that this base has last given out to be signed, until that order or a later one comes.
	draftNote = "retire/draft"
	keptPlans = 8
)

// ErrReplayed means that the device has this order already, or a later one.
var ErrReplayed = errors.New("this device already has that order or a later one")

// Host is what a Book needs of the rest of a device.
type Host interface {
	// Adopted follows a new order. Planned says that this is a base which has confirmed it.
	// Unless it includes the last, versions may be news again that were dropped or refused.
	Adopted(planned, includesLast bool)
	// Send broadcasts a message of kind wire.Orders, or gives it to a far end.
	Send(farEnd item.DeviceID, message []byte)
	// HasAir reports whether the radio can take a full frame that is not urgent.
	HasAir() bool
}

// Config joins a Book to the rest of a device.
type Config struct {
	Identity *identity.Identity
	Store    *store.Store
	Rand     *rand.Rand
	Host     Host
}

// recall spares an item from a version on, until an order after the one with this number.
type recall struct {
	serial uint32
	from   item.Version
}

// Book is one device's knowledge of what is retired. It sends nothing until there is an order.
type Book struct {
	Config
	isBase   bool
	order    *retirement.Order
	signed   []byte
	wholeFor retirement.ID
	recalled map[item.Key]recall
	spreading
}

// New applies the order in the store to its catalog.
func New(c Config) *Book {
	b := &Book{Config: c, isBase: item.IsBase(c.Identity.Device), order: &retirement.Order{}, recalled: map[item.Key]recall{}, spreading: newSpreading()}
	for note, value := range c.Store.Notes(recallNotes) {
		key, _ := strconv.ParseUint(note[len(recallNotes):], 16, 64)
		r := wire.NewReader(value)
		b.recalled[item.Key(key)] = recall{uint32(r.Uint(math.MaxUint32)), item.Version(r.Uint(uint64(item.MaxVersion)))}
	}
	whole := wire.NewReader(c.Store.Note(wholeNote))
	b.wholeFor = retirement.ReadID(&whole)
	if o, err := retirement.Open(c.Identity, c.Store.Note(orderNote)); err == nil {
		b.order, b.signed = o, c.Store.Note(orderNote)
		c.Store.SetRule(b.Covers)
		for i := range store.Index(c.Store.Len()) {
			c.Store.Rejudge(i)
		}
	}
	return b
}

// Order returns the latest, which the caller must not change.
func (b *Book) Order() *retirement.Order { return b.order }

// Covers is the store's rule.
func (b *Book) Covers(owner item.DeviceID, name string, key item.Key, version item.Version) bool {
	if !b.order.Covers(owner, name, key, version) {
		return false
	}
	r, recalled := b.recalled[key]
	return !recalled || version < r.from
}

// Take adopts a signed order.
func (b *Book) Take(now time.Duration, signed []byte) error {
	o, err := retirement.Open(b.Identity, signed)
	if err != nil {
		return err
	} else if !o.After(b.order.ID) {
		return ErrReplayed
	} else if err := b.Store.SetNote(orderNote, signed); err != nil {
		return err
	}
	includesLast := o.Includes(b.order.ID)
	b.order, b.signed = o, b.Store.Note(orderNote)
	for key, r := range b.recalled {
		if r.serial < o.Serial {
			delete(b.recalled, key)
			b.Store.SetNote(recallNote(key), nil)
		}
	}
	if b.Pending() == nil {
		b.Store.SetNote(draftNote, nil)
	}
	b.Store.SetNote(pastNote, nil)
	if self := b.Identity.DeviceID; Totals(o, b.Store)[self] == o.Totals[self] {
		b.NoteOwnPast()
	}
	planned := b.isBase && slices.Contains(b.plans(), o.Plan)
	if planned {
		b.NoteWhole()
	}
	b.Store.SetRule(b.Covers)
	b.Store.Flush()
	b.announce(now)
	b.Host.Adopted(planned, includesLast)
	return nil
}

// Totals works out an order's Totals from a catalog.
func Totals(o *retirement.Order, catalog *store.Store) map[item.DeviceID]uint32 {
	totals := map[item.DeviceID]uint32{}
	for i := range store.Index(catalog.Len()) {
		if e := catalog.Entry(i); o.Covers(e.OwnerID, catalog.Name(i), e.Key, e.Version) {
			totals[e.OwnerID] ^= uint32(item.VersionHash(e.Key, e.Version))
		}
	}
	return totals
}

// KnowsOwnPast reports whether this disk has every own item that is retired, in the version that the bases have.
func (b *Book) KnowsOwnPast() bool { return b.Store.Note(pastNote) != nil }

// NoteOwnPast records that it has, or has later versions that descend from those.
func (b *Book) NoteOwnPast() { b.Store.SetNote(pastNote, []byte{1}) }

func recallNote(key item.Key) string { return recallNotes + strconv.FormatUint(uint64(key), 16) }

// Recall spares an item from a version on. The caller knows that no higher one is retired, and has the news follow.
func (b *Book) Recall(key item.Key, from item.Version) { b.spare(key, recall{b.order.Serial, from}) }

func (b *Book) spare(key item.Key, r recall) {
	if old, had := b.recalled[key]; had && old.serial >= r.serial && old.from <= r.from {
		return
	}
	var w wire.Writer
	w.Uint(uint64(r.serial))
	w.Uint(uint64(r.from))
	b.recalled[key] = r
	_ = b.Store.SetNote(recallNote(key), w) // without the note, the next start learns it again from the neighbours
}

// Recalled lists the items that are news because of that.
func (b *Book) Recalled() (items []store.Index) {
	for key := range b.recalled {
		if i, known := b.Store.Find(key); known && b.Store.IsNews(i) {
			items = append(items, i)
		}
	}
	slices.Sort(items)
	return items
}

// Takes reports whether a notice is to be listed, and notes that it is spared if it says so.
func (b *Book) Takes(l store.Listing, sparedBy uint32) bool {
	if b.order.Serial == 0 && sparedBy == 0 {
		return true
	}
	key := item.KeyOf(l.Owner, l.Name)
	covered := b.Covers(item.IDOf(l.Owner), l.Name, key, l.Version)
	if sparedBy > b.order.Serial || sparedBy == b.order.Serial && covered {
		b.spare(key, recall{sparedBy, l.Version})
		return true
	}
	return !covered || b.isBase
}

// SparedBy returns the number of the order under which an item's version is news in spite of a limit, or 0.
func (b *Book) SparedBy(i store.Index) uint32 {
	if b.order.Serial == 0 && len(b.recalled) == 0 || b.Store.IsRetired(i) {
		return 0
	}
	e := b.Store.Entry(i)
	if r, recalled := b.recalled[e.Key]; recalled && r.serial > b.order.Serial && e.Version >= r.from {
		return r.serial
	} else if e.Version <= b.order.UpTo(e.OwnerID, b.Store.Name(i)) {
		return b.order.Serial
	}
	return 0
}

func (b *Book) plans() (plans []uint64) {
	for r := wire.NewReader(b.Store.Note(plansNote)); r.More(); {
		plans = append(plans, r.Fixed(8))
	}
	return plans
}

// NotePlan records that this base has all that a plan would retire.
func (b *Book) NotePlan(plan uint64) {
	var w wire.Writer
	plans := b.plans()
	for _, p := range append(plans[max(len(plans)+1-keptPlans, 0):], plan) {
		w.Fixed(p, 8)
	}
	b.Store.SetNote(plansNote, w)
}

// NoteDraft records a text that the office is about to get.
func (b *Book) NoteDraft(text []byte) error { return b.Store.SetNote(draftNote, text) }

// Pending returns that draft, or nil. The office may have signed it, and given it to devices that no base can reach.
func (b *Book) Pending() *retirement.Order {
	if o, err := retirement.Decode(b.Store.Note(draftNote)); err == nil && o.After(b.order.ID) {
		return o
	}
	return nil
}

// NoteWhole records that this base lists all that its order retires.
func (b *Book) NoteWhole() {
	var w wire.Writer
	b.order.ID.Write(&w)
	b.Store.SetNote(wholeNote, w)
	b.wholeFor = b.order.ID
}

// IsWhole reports whether it does. A base with an old or empty disk does not, and could recall a version whose successor is retired.
func (b *Book) IsWhole() bool {
	return b.isBase && b.wholeFor == b.order.ID
}
