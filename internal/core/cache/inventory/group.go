package inventory

import (
	"math/bits"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A group's members hear the same transfers, and so hold nearly the same items. One that does names its rarities,
// which most members lack, beside its pages. Those pages less the rarities then stand for the whole group, so a stranger
// needs each page from only one member, and knows another from its first beacon on.

const (
	// A member is typical if it has all but one part in typicalPart of what most hold, and its rarities are no more than that.
	typicalPart = 4
	// leastGroup is the fewest members who have something to gain by this.
	leastGroup = 4
	// A beacon names the rarities of as many pages as have maxRarities between them.
	maxRarities = 80
	// A rarity is named by the top of its key, since catalogs differ when groups meet. That takes under 20 bits in a set.
	nameBits = 24
	// One group's common holdings are kept for every neighboursPerGroup inventories that may be.
	neighboursPerGroup = 8
)

// common is what most members of another group hold.
type common struct {
	group uint32
	holds bitset
	known uint16  // the pages that some member has sent
	floor float32 // of the latest to send one
}

// findRarities sets t.rare to what this device holds and most members do not, and reports whether it is typical.
func (t *Table) findRarities() (typical bool) {
	members := []bitset{t.held}
	for _, n := range t.neighbours {
		if t.Member(n.id) {
			members = append(members, n.holds)
		}
	}
	if strangers := len(t.neighbours) + 1 - len(members); len(members) < leastGroup || strangers == 0 {
		return false
	}
	var usual, lacked, rare int
	t.rare = t.rare[:0]
	for w := range t.Words() {
		most, own := majority(members, w), t.held.word(w)
		t.rare = append(t.rare, own&^most)
		usual, lacked, rare = usual+bits.OnesCount64(most), lacked+bits.OnesCount64(most&^own), rare+bits.OnesCount64(own&^most)
	}
	return max(lacked, rare)*typicalPart <= usual
}

// majority returns a word of the items that over half of the sets have.
func majority(sets []bitset, w int) (most uint64) {
	var some uint64
	most = ^most
	for _, s := range sets {
		some, most = some|s.word(w), most&s.word(w)
	}
	for some &^= most; some != 0; some &= some - 1 {
		at, count := bits.TrailingZeros64(some), 0
		for _, s := range sets {
			count += int(s.word(w) >> at & 1)
		}
		if 2*count > len(sets) {
			most |= 1 << at
		}
	}
	return most
}

// writeRarities appends those of the next pages, if this device is typical and the beacon has the room that newcomers get.
// It returns how many pages may follow.
func (t *Table) writeRarities(w *wire.Writer) (covered int) {
	names := t.numbers[:0]
	for typical := t.credit > beaconBytes/2 && t.findRarities(); typical && covered < pages; covered++ {
		before := len(names)
		for i := range t.rare.among(t.pages[(t.nextPage+covered)%pages].set) {
			names = append(names, uint32(t.Store.Entry(i).Key>>(64-nameBits)))
		}
		if len(names) > maxRarities {
			names = names[:before]
			break
		}
	}
	if t.numbers = names; covered == 0 {
		w.Byte(0)
		return pages
	}
	slices.Sort(names)
	t.scratch = appendSet(t.scratch[:0], slices.Compact(names))
	w.Byte(1)
	w.Bytes(t.scratch)
	return covered
}

// readRarities takes what writeRarities appended, and leaves it in t.rare. It returns the holdings of the group
// that the sender is typical of, or nil. Nothing is presumed of this device's own members, on whom it counts.
func (t *Table) readRarities(r *wire.Reader, n *Neighbour) *common {
	t.rare = t.rare[:0]
	if typical := r.Byte() != 0; !typical {
		return nil
	}
	names := r.Bytes(maxPageBytes)
	if t.Member(n.id) {
		return nil
	}
	for name := range setOf(names, 1<<nameBits) {
		if i, known := t.Store.FindPrefix(name, nameBits); known {
			t.rare.set(i, true)
			n.holds.set(i, true)
		}
	}
	if t.commonOf(n.id) == nil && len(t.commons) <= t.capacity()/neighboursPerGroup {
		t.commons = append(t.commons, &common{group: t.GroupOf(n.id)})
	}
	return t.commonOf(n.id)
}

// commonOf returns the holdings of a device's group, or nil.
func (t *Table) commonOf(id item.DeviceID) *common {
	group := t.GroupOf(id)
	if at := slices.IndexFunc(t.commons, func(c *common) bool { return c.group == group }); at >= 0 {
		return t.commons[at]
	}
	return nil
}

// takeForGroup takes a page that a typical member has just sent for that of its group.
func (t *Table) takeForGroup(n *Neighbour, number int) {
	c, page := n.like, t.pages[number].set
	c.known, c.floor = c.known|1<<number, n.Floor
	c.holds.grow(len(page))
	for w, on := range page {
		c.holds[w] = c.holds[w]&^on | n.holds.word(w)&on&^t.rare.word(w)
	}
}

// presume fills in the pages that a group's typical members have not sent themselves.
func (t *Table) presume(c *common) {
	for _, n := range t.neighbours {
		for due := c.known &^ (n.known | n.presumed); n.like == c && due != 0; due &= due - 1 {
			page := t.pages[bits.TrailingZeros16(due)].set
			n.presumed |= due & -due
			n.holds.grow(len(page))
			for w, on := range page {
				n.holds[w] |= c.holds.word(w) & on
			}
		}
	}
}

// reviewGroups drops those that no neighbour is typical of. A member that has told nothing yet is taken to be typical.
func (t *Table) reviewGroups() {
	t.commons = slices.DeleteFunc(t.commons, func(c *common) bool {
		return !slices.ContainsFunc(t.neighbours, func(n *Neighbour) bool { return n.like == c })
	})
	if len(t.commons) == 0 {
		return
	}
	for _, l := range t.Links.Neighbours() {
		c := t.commonOf(l.ID)
		if c == nil || t.Member(l.ID) || l.Quality() < worstLink || t.Of(l.ID) != nil {
			continue
		}
		if n := t.admit(l.ID); n != nil {
			n.like, n.Floor = c, c.floor
			t.presume(c)
		}
	}
}
