package link

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"example.com/cairn/internal/model/item"
)

// Regard is what a neighbour last said of how it hears this device. Distance weakens a link both ways, and
// interference only at the end where it is. So one that says "well" is within reach, however seldom it is heard.
type Regard struct {
	Well bool
	At   time.Duration // 0 if it has not said
}

// Regard returns that of a neighbour.
func (l *Link) Regard() Regard { return l.reply.regard }

// NoteRegard takes a neighbour's word on that, outside its beacons.
func (l *Link) NoteRegard(now time.Duration, well bool) { l.reply.regard = Regard{well, now} }

// Attended reports whether more of the trusted good neighbours list another among their good links than would by chance.
func (t *Table) Attended(id item.DeviceID, trusted func(item.DeviceID) bool) bool {
	const deviations = 4
	var listing, byChance float64
	for _, l := range t.good.each {
		if f := &l.cover.filter; l.ID != id && !l.Silent() && trusted(l.ID) {
			if byChance += f.chance(); f.has(id) {
				listing++
			}
		}
	}
	return listing > byChance+deviations*math.Sqrt(byChance)
}

// Crowded reports whether this device has more good links than a filter lists.
func (t *Table) Crowded() bool { return t.good.mask.Count() > maxListed }

// chance returns how likely the filter is to list a device that it was not given.
func (f *filter) chance() float64 {
	set := 0
	for at := 0; at < int(f.size); at += 8 {
		set += bits.OnesCount64(binary.LittleEndian.Uint64(f.bits[at:]))
	}
	fill := float64(set) / float64(8*max(int(f.size), 1))
	return fill * fill * fill
}
