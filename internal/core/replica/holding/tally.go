package holding

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// tally is the sums of the shelf's bytes. Every handshake changes them and asks for them, so only the items that have changed are counted again.
type tally struct {
	backups, thirds int64                   // that are kept for other owners
	unsaved         int                     // own writes
	shared          map[item.DeviceID]int   // by partner
	partnered       map[item.DeviceID]int64 // the same, without the thirds
	firm            int64                   // see firmThirds
	firmUntil       time.Duration

	counted map[store.Index][]tallied // nil if all must be counted again
	stale   []store.Index
}

// tallied is what one body has added to the sums.
type tallied struct {
	partner    item.DeviceID
	bytes      int
	own, third bool
	unsaved    bool
}

func (t *tally) add(c tallied, sign int) {
	if c.unsaved {
		t.unsaved += sign * c.bytes
	}
	if t.shared[c.partner] += sign * c.bytes; c.third {
		t.thirds += int64(sign * c.bytes)
	} else if t.partnered[c.partner] += int64(sign * c.bytes); !c.own {
		t.backups += int64(sign * c.bytes)
	}
}

// itemChanged is Changed for one item's bodies.
func (s *Shelf) itemChanged(i store.Index) {
	s.changed.Put(int(i), true)
	s.watch.add(i)
	s.tally.stale = append(s.tally.stale, i)
}

// markThird says whether a version is pinned here as a third.
func (s *Shelf) markThird(id VersionID, on bool) {
	s.third.set(id, on)
	if i, known := s.Store.Find(id.Key); known {
		s.tally.stale = append(s.tally.stale, i)
	}
}

// sums brings the tally up to date.
func (s *Shelf) sums() *tally {
	t := &s.tally
	if t.counted == nil {
		*t = tally{shared: map[item.DeviceID]int{}, partnered: map[item.DeviceID]int64{}, counted: map[store.Index][]tallied{}}
		for _, b := range s.Bodies() {
			s.count(b)
		}
	}
	for _, i := range t.stale {
		for _, c := range t.counted[i] {
			t.add(c, -1)
		}
		delete(t.counted, i)
		for _, b := range s.bodiesOf([]store.Index{i}) {
			s.count(b)
		}
	}
	t.stale = t.stale[:0]
	return t
}

func (s *Shelf) count(b store.Body) {
	c := tallied{b.Partner, b.Bytes, s.Owns(b.Index), s.isThird(b), s.Owns(b.Index) && b.Role == store.Pending}
	s.tally.counted[b.Index] = append(s.tally.counted[b.Index], c)
	s.tally.add(c, 1)
}

func (s *Shelf) sharedBytes() map[item.DeviceID]int { return s.sums().shared }

// pinnedBytes returns what is kept for other owners. Thirds count against no share but their own, since they give way.
func (s *Shelf) pinnedBytes() (backups, thirds int64) {
	t := s.sums()
	return t.backups, t.thirds
}

// boundBytes is all that is kept but the thirds, and the own writes that bookings still count.
func (s *Shelf) boundBytes() int {
	t := s.sums()
	bytes := -int(t.thirds) - t.unsaved
	for _, shared := range t.shared {
		bytes += shared
	}
	return bytes
}
