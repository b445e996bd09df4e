// Package inventory tells the neighbours which current versions a device holds,
// and keeps what they tell it. It is only ever a hint: a wrong one costs air.
package inventory

import (
	"math"
	"math/bits"
	"slices"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// Once every neighbour has had the pages, they only make up for lost changes, and take this part of their usual room.
	calmPart = 4
	// maxChanges bounds those from one beacon to the next, and fits a frame. The pages bring the rest, but take minutes over a large catalog,
	// and among notes a device gains hundreds in that time (journal/region-miss.md).
	maxChanges = 300
	// A beacon repeats the latest of them. With all, beacons overran the quiet windows.
	repeatedChanges = 32
	// Beyond maxEdited of a neighbour's items, their whole pages count as untold.
	maxEdited = 32
	// The neighbours' inventories are limited in number, and for a large catalog in bytes.
	maxNeighbours, maxBytes = 96, 1 << 20
	// worstLink is the poorest link over which a neighbour counts as a listener.
	worstLink = 0.2
)

// linkedBit takes the place of the sign of a floor, which is never negative.
const linkedBit = 1 << 15

// beaconBytes is how much of the inventory goes in a beacon, on average.
const beaconBytes = 400

// Config joins inventories to the rest of a device.
type Config struct {
	Self    item.DeviceID
	Store   *store.Store
	Links   *link.Table
	Out     *wire.Outbox
	Member  func(item.DeviceID) bool
	GroupOf func(item.DeviceID) uint32
	Linked  func() bool                // if set: whether a link over IP can bring this device what it does not hold
	Disk    func(item.DeviceID) uint32 // which a device has now, or 0 if that is not known
	Lacks   func(store.Body) bool      // whether a large version is here only in part, and so is not told of
}

// Neighbour is what one device has said that it holds.
type Neighbour struct {
	id       item.DeviceID
	disk     uint32
	holds    bitset
	known    uint16             // the pages that it has sent
	like     *common            // the holdings of the other group that it is typical of, or nil
	presumed uint16             // the pages that have been filled in from those
	covered  [pages]store.Index // the length of this device's catalog when each was last told, or 0 if it then could not be
	edited   []store.Index      // of which it held the version before, and has not told since
	Linked   bool               // see Config
	Floor    float32            // the rank below which its cache takes nothing
}

// Table holds one device's inventory and its neighbours'.
type Table struct {
	Config
	pages      [pages]page
	held       bitset
	live       bitset        // not deleted
	near       bitset        // held by some neighbour
	changes    []store.Index // since the last beacon
	told       int           // how many of them have been sent once
	nextPage   int
	credit     int // bytes of pages that may be sent
	neighbours []*Neighbour
	byID       sparse.ByID[item.DeviceID, Neighbour]
	edited     bitset // has all that any neighbour has as edited
	commons    []*common
	complete   bool
	covered    [pages]store.Index // the least among the members
	fresh      int                // pages that are still to go at the full rate, for the latest newcomer

	scratch, message wire.Writer
	numbers          []uint32
	rare             bitset // the rarities of the beacon in hand
}

// New returns the table for what is in the store now.
func New(c Config) *Table {
	t := &Table{Config: c, fresh: pages, nextPage: int(c.Self % pages)}
	for i := range store.Index(c.Store.Len()) {
		t.Update(i)
	}
	t.changes = nil
	return t
}

// Update follows a change to an item in the catalog or the store.
func (t *Table) Update(i store.Index) {
	e := t.Store.Entry(i)
	if !t.Store.IsNews(i) { // the neighbours have other chunks and retired items in their catalogs
		return
	}
	t.pages[pageOf(e.Key)].add(i, e.Key)
	t.live.set(i, !e.Deleted)
	body, _ := t.Store.Held(i)
	if holds := body.Version == e.Version && !e.Deleted && (t.Config.Lacks == nil || !t.Config.Lacks(body)); holds != t.held.has(i) {
		t.held.set(i, holds)
		t.change(i)
	}
}

// Renumber follows a retirement, which takes items out of the pages.
func (t *Table) Renumber() {
	t.pages, t.held, t.live, t.fresh = [pages]page{}, nil, nil, 2*pages
	for i := range store.Index(t.Store.Len()) {
		t.Update(i)
	}
	t.changes, t.told = nil, 0
}

// Superseded forgets who held an item, since that was an older version. The neighbours do so too, so this device tells them again.
func (t *Table) Superseded(i store.Index) {
	if t.held.has(i) {
		t.change(i)
	}
	for _, n := range t.neighbours {
		if n.holds.has(i) && len(n.edited) < maxEdited {
			n.edited = append(n.edited, i)
			t.edited.set(i, true)
		} else if n.holds.has(i) {
			n.covered[pageOf(t.Store.Entry(i).Key)] = 0
		}
		n.holds.set(i, false)
	}
	for _, c := range t.commons {
		c.holds.set(i, false)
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

// SendPages adds the next few pages to a beacon, and repeats the latest changes since the last one.
// floor is the rank below which this device's cache takes nothing.
func (t *Table) SendPages(floor float32) {
	t.told = min(t.told, max(len(t.changes)-repeatedChanges, 0))
	t.SendChanges()
	t.changes, t.told = t.changes[:0], 0
	if t.message, t.credit = t.message[:0], min(t.credit, 0)+beaconBytes/calmPart; t.fresh > 0 {
		t.credit += beaconBytes - beaconBytes/calmPart
	}
	head := math.Float32bits(floor) >> 16
	if t.Linked != nil && t.Linked() {
		head |= linkedBit
	}
	t.message.Fixed(uint64(head), 2)
	left := t.writeRarities(&t.message)
	if t.fresh == 0 && t.writeAllWhole(&t.message) {
		left = 1 // for a neighbour whose catalog differs
	}
	for ; left > 0 && len(t.message) < t.credit; left-- {
		t.writePage(&t.message, t.nextPage)
		t.nextPage, t.fresh = (t.nextPage+1)%pages, max(t.fresh-1, 0)
	}
	t.credit -= len(t.message)
	t.Out.Add(wire.Inventory, t.message)
}

// HearChanges takes a neighbour's SendChanges.
func (t *Table) HearChanges(from item.DeviceID, r *wire.Reader) {
	for n := t.Of(from); n != nil && r.More(); {
		change := r.Fixed(4)
		if i, known := t.Store.FindPrefix(uint32(change>>1), 31); known && r.OK() {
			if t.edited.has(i) {
				n.edited = slices.DeleteFunc(n.edited, func(other store.Index) bool { return other == i })
			}
			if n.holds.set(i, change&1 != 0); change&1 != 0 {
				t.near.set(i, true)
			}
		}
	}
}

// HearPages takes a neighbour's SendPages.
func (t *Table) HearPages(from item.DeviceID, r *wire.Reader) {
	n := t.Of(from)
	if n == nil {
		if n = t.admit(from); n == nil {
			return
		}
	}
	t.checkDisk(n)
	head := uint32(r.Fixed(2))
	n.Linked = head&linkedBit != 0
	n.Floor = math.Float32frombits(head &^ linkedBit << 16)
	for n.like = t.readRarities(r, n); r.More(); {
		t.readPage(r, n)
	}
	if n.like != nil {
		t.presume(n.like)
	}
}

// checkDisk forgets what a neighbour held on a disk that it has lost. Its pages would not say so until it has its catalog back.
func (t *Table) checkDisk(n *Neighbour) {
	if disk := t.Disk(n.id); disk != 0 && disk != n.disk {
		if n.disk != 0 {
			clear(n.holds)
			n.covered, n.like, n.presumed, t.fresh = [pages]store.Index{}, nil, 0, 2*pages
		}
		n.disk = disk
	}
}

// Of returns a neighbour's inventory, or nil if it has told none.
func (t *Table) Of(id item.DeviceID) *Neighbour { return t.byID.Get(id) }

// Words is the length of a bitset of the whole catalog.
func (t *Table) Words() int { return t.Store.Len()/64 + 1 }

// capacity is how many neighbours' inventories can be kept.
func (t *Table) capacity() int { return min(maxNeighbours, maxBytes/(8*t.Words())) }

func (t *Table) admit(id item.DeviceID) *Neighbour {
	if len(t.neighbours) >= t.capacity() {
		return nil
	}
	n := &Neighbour{id: id, holds: make(bitset, t.Words())}
	t.neighbours, t.fresh = append(t.neighbours, n), 2*pages
	t.byID.Put(id, n)
	return n
}

// Tick forgets the neighbours who have left, and those with poor links if room is short. It is called about once a second.
func (t *Table) Tick() {
	crowded := len(t.neighbours) >= t.capacity()
	t.neighbours = slices.DeleteFunc(t.neighbours, func(n *Neighbour) bool {
		l := t.Links.Link(n.id)
		return l == nil || crowded && l.Quality() < worstLink
	})
	t.neighbours = slices.Delete(t.neighbours, min(len(t.neighbours), t.capacity()), len(t.neighbours)) // the catalog may have grown
	t.byID.Clear()
	clear(t.edited)
	for _, n := range t.neighbours {
		t.byID.Put(n.id, n)
		for _, i := range n.edited {
			t.edited.set(i, true)
		}
	}
	t.reviewGroups()
	for number := range t.covered {
		t.covered[number] = store.MaxEntries
	}
	t.complete = !slices.ContainsFunc(t.Links.Neighbours(), func(l *link.Link) bool {
		if !t.Member(l.ID) {
			return false
		}
		n := t.Of(l.ID)
		if n == nil {
			return true
		}
		for number, covered := range n.covered {
			t.covered[number] = min(t.covered[number], covered)
		}
		return bits.OnesCount16(n.known) < pages*3/4
	})
	t.near = append(t.near[:0], make(bitset, t.Words())...)
	for _, n := range t.neighbours {
		prefetch.Slice(n.holds)
		t.checkDisk(n)
		for w, word := range n.holds {
			t.near[w] |= word
		}
	}
}
