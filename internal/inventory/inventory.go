// Package inventory tells the neighbours which current versions a device holds,
// keeps what they tell it, and chooses from that what can ride on a transfer.
// It is only ever a hint: a wrong one costs air.
package inventory

import (
	"math"
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// beaconBytes is how much of the inventory goes in a beacon, on average.
	beaconBytes = 200
	// maxChanges bounds those that wait to be told. The pages bring the rest.
	maxChanges = 32
	// The neighbours' inventories are limited in number, and for a large catalog in bytes.
	maxNeighbours, maxBytes = 96, 1 << 20
	// worstLink is the poorest link over which a neighbour counts as a listener.
	worstLink = 0.3
)

// Config joins inventories to the rest of a device.
type Config struct {
	Store  *store.Store
	Links  *link.Table
	Out    *wire.Outbox
	Member func(item.DeviceID) bool
	// Rank estimates how a member's cache, or another neighbour's, would rank an item.
	Rank func(i store.Index, member bool) float32
}

type neighbour struct {
	id     item.DeviceID
	member bool
	holds  bitset
	known  uint16  // the pages that it has sent
	floor  float32 // the rank below which its cache takes nothing
}

// Table holds one device's inventory and its neighbours'.
type Table struct {
	Config
	pages      [pages]page
	held       bitset
	near       bitset        // held by some neighbour
	changes    []store.Index // since the last beacon
	told       int           // how many of them have been sent once
	nextPage   int
	credit     int // bytes of pages that may be sent
	neighbours []*neighbour
	listeners  []listener
	candidates bitset
	nextWord   int // of candidates

	scratch, message wire.Writer
}

// New returns the table for what is in the store now.
func New(c Config) *Table {
	t := &Table{Config: c}
	for i := range store.Index(c.Store.Len()) {
		t.Update(i)
	}
	t.changes = nil
	return t
}

// Update follows a change to an item in the catalog or the store.
func (t *Table) Update(i store.Index) {
	e := t.Store.Entry(i)
	if e.Version == 0 {
		return
	}
	t.pages[pageOf(e.Key)].add(i, e.Key)
	body, _ := t.Store.Held(i)
	if holds := body.Version == e.Version && !e.Deleted; holds != t.held.has(i) {
		t.held.set(i, holds)
		t.change(i)
	}
}

// Superseded forgets who held an item, since that was an older version.
func (t *Table) Superseded(i store.Index) {
	for _, n := range t.neighbours {
		n.holds.set(i, false)
	}
}

// Disown corrects a neighbour who has relied on this device to hold an item.
func (t *Table) Disown(i store.Index) {
	t.held.set(i, false)
	t.change(i)
}

func (t *Table) change(i store.Index) {
	if len(t.changes) < maxChanges && !slices.Contains(t.changes[t.told:], i) {
		t.changes = append(t.changes, i)
	}
}

// SendChanges tells of what has come and gone since it was last called. It is for frames that are leaving anyway.
func (t *Table) SendChanges() {
	t.message = t.message[:0]
	for _, i := range t.changes[t.told:] {
		t.message.Fixed(uint64(t.Store.Entry(i).Key)>>33<<1|t.held.word(int(i)/64)>>(i%64)&1, 4)
	}
	if t.told = len(t.changes); len(t.message) > 0 {
		t.Out.Add(wire.Holds, t.message)
	}
}

// SendPages adds the next few pages to a beacon, and repeats the changes since the last one.
// floor is the rank below which this device's cache takes nothing.
func (t *Table) SendPages(floor float32) {
	t.told = 0
	t.SendChanges()
	t.changes, t.told = t.changes[:0], 0
	t.message, t.credit = t.message[:0], min(t.credit, 0)+beaconBytes
	t.message.Fixed(uint64(math.Float32bits(floor)>>16), 2)
	for sent := 0; sent < pages && len(t.message) < t.credit; sent++ {
		t.writePage(&t.message, t.nextPage)
		t.nextPage = (t.nextPage + 1) % pages
	}
	t.credit -= len(t.message)
	t.Out.Add(wire.Inventory, t.message)
}

// HearChanges takes a neighbour's SendChanges.
func (t *Table) HearChanges(from item.DeviceID, r *wire.Reader) {
	for n := t.neighbour(from); n != nil && r.More(); {
		change := r.Fixed(4)
		if i, known := t.Store.FindPrefix(uint32(change>>1), 31); known && r.OK() {
			if n.holds.set(i, change&1 != 0); change&1 != 0 {
				t.near.set(i, true)
			}
		}
	}
}

// HearPages takes a neighbour's SendPages.
func (t *Table) HearPages(from item.DeviceID, r *wire.Reader) {
	n := t.neighbour(from)
	if n == nil {
		if n = t.admit(from); n == nil {
			return
		}
	}
	n.floor = math.Float32frombits(uint32(r.Fixed(2)) << 16)
	for r.More() {
		t.readPage(r, n)
	}
}

func (t *Table) neighbour(id item.DeviceID) *neighbour {
	for _, n := range t.neighbours {
		if n.id == id {
			return n
		}
	}
	return nil
}

// words is the length of a bitset of the whole catalog.
func (t *Table) words() int { return t.Store.Len()/64 + 1 }

// room is how many neighbours' inventories can be kept.
func (t *Table) room() int { return min(maxNeighbours, maxBytes/(8*t.words())) }

func (t *Table) admit(id item.DeviceID) *neighbour {
	if len(t.neighbours) >= t.room() {
		return nil
	}
	n := &neighbour{id: id, holds: make(bitset, t.words())}
	t.neighbours = append(t.neighbours, n)
	return n
}

// Tick forgets the neighbours who have left, and those with poor links if room is short. It is called about once a second.
func (t *Table) Tick() {
	crowded := len(t.neighbours) >= t.room()
	t.neighbours = slices.DeleteFunc(t.neighbours, func(n *neighbour) bool {
		l := t.Links.Link(n.id)
		return l == nil || crowded && l.Quality() < worstLink
	})
	t.neighbours = slices.Delete(t.neighbours, min(len(t.neighbours), t.room()), len(t.neighbours)) // the catalog may have grown
	t.near = append(t.near[:0], make(bitset, t.words())...)
	for _, n := range t.neighbours {
		if n.member = t.Member(n.id); t.Links.Link(n.id).Quality() >= worstLink {
			for w, word := range n.holds {
				t.near[w] |= word
			}
		}
	}
}
