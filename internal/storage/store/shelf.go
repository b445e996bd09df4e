package store

import (
	"iter"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// Role is why a body is held.
type Role uint8

// An item has at most one body that is a Copy or Pinned, and only that one is served.
const (
	Copy      Role = iota // may be evicted, and lost in a crash
	Pinned                // an own item or a backup
	Pending               // signed, but not yet on two devices
	Displaced             // saved, then outranked by an owner that never saw it
	Replaced              // saved, then written over by what may be a mere repeat
)

var roleNames = [...]string{"copy", "pinned", "pending", "displaced", "replaced"}

func (r Role) String() string { return roleNames[r] }

// SetAside reports whether a body is kept though a higher version has been saved.
func (r Role) SetAside() bool { return r == Displaced || r == Replaced }

// filed returns the role that a body's file is named for. Only the log tells a replaced body
// from a displaced one, so without the log it is kept for longer, not for less.
func (r Role) filed() Role { return min(r, Displaced) }

func (r Role) servable() bool { return r == Copy || r == Pinned }

// Body describes one version that is on the disk.
type Body struct {
	Index   Index
	Version item.Version
	Bytes   int // of the file: commit and body. The store sets it
	Role    Role

	// Partner is the other device that holds the version, and Since is when it
	// was set. A Copy forgets them at a restart. They are zero after one if the
	// log was damaged, or if a crash cut short the Put or Update that set Role.
	Partner     item.DeviceID
	PartnerDisk uint32
	Since       time.Duration

	// SavedAt gives the age of this body once the catalog has moved on, and
	// AtLeast says that this was only a lower bound when the body was stored. The
	// store takes them from the catalog, and from the caller only for a version
	// that is new to both. Both are in the file's name, so no crash parts them.
	AtLeast bool
	SavedAt time.Duration
}

type bodyID struct {
	index   Index
	version item.Version
}

func (b *Body) id() bodyID { return bodyID{b.Index, b.Version} }

// slotNumber counts from 1; 0 is none.
type slotNumber int32

type slot struct {
	Body
	file      string // empty if the slot is free
	checksum  uint32
	verified  bool // since Open, so checksum is known
	sound     bool // it was written or read whole at soundAt, and the disk has not been mounted anew since
	soundAt   time.Duration
	listed    bool // the log's catalog is known to have reached this version
	wasUnread bool // it is only in a change, which writes its version anew
	outranked bool // it is unread, and has been set aside for a higher version
	vouched   bool // see takeVouchers
}

// shelf is the table of bodies.
type shelf struct {
	slots      []slot
	free       []slotNumber
	slotOf     map[bodyID]slotNumber
	usedBytes  int64
	boundBytes int64 // of those, the bytes of bodies that are no copies

	// missing are pinned bodies that were lost. They stay in the log until they
	// are made good, so that a restart does not hide the loss.
	missing []Body
	lost    []Body // those of them that Lost has yet to return

	unloggedBodies []bodyID
	isUnlogged     map[bodyID]bool // has the same
	unvouched      []bodyID
	suspects       []bodyID // are to be read back at once
	scrubbed       int
	readBacks      readBacks
}

func (s *shelf) slot(n slotNumber) *slot { return &s.slots[n-1] }

// Held returns the item's Copy or Pinned body.
func (s *Store) Held(i Index) (Body, bool) {
	if n := s.Entry(i).held; n != 0 {
		return s.slot(n).Body, true
	}
	return Body{}, false
}

// Body returns the body of this version, whatever its role.
func (s *Store) Body(i Index, version item.Version) (Body, bool) {
	if n := s.slotOf[bodyID{i, version}]; n != 0 {
		return s.slot(n).Body, true
	}
	return Body{}, false
}

// BodiesAndChunks yields the bodies of all roles, in an order that depends only on what
// was done to the store. The caller may change the store meanwhile.
func (s *Store) BodiesAndChunks() iter.Seq[Body] {
	return func(yield func(Body) bool) {
		for n := 0; n < len(s.slots); n++ {
			if s.slots[n].file != "" && !yield(s.slots[n].Body) {
				return
			}
		}
	}
}

// UsedBytes returns the size of all bodies but those of the device's own items.
func (s *Store) UsedBytes() int64 { return s.usedBytes }

// BoundBytes is UsedBytes without the copies.
func (s *Store) BoundBytes() int64 { return s.boundBytes }

// Lost returns the pinned and displaced bodies found missing or damaged since it was last
// called. A pinned one is found again at every Open, until that version or a higher one
// is held, the item is deleted, or Remove gives it up.
func (s *Store) Lost() []Body {
	lost := s.lost
	s.lost = nil
	return lost
}

// shelve adds a body. If it is servable, the item must have no other that is.
func (s *Store) shelve(body slot) {
	if len(s.free) == 0 {
		s.slots = append(s.slots, slot{})
		s.free = append(s.free, slotNumber(len(s.slots)))
	}
	n := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	*s.slot(n), s.slotOf[body.id()] = body, n
	s.charge(&body.Body, 1)
	if body.Role.servable() {
		s.edit(body.Index).held = n
	}
}

// unshelve takes a body out of the table, and leaves its file alone.
func (s *Store) unshelve(n slotNumber) slot {
	body := *s.slot(n)
	*s.slot(n) = slot{}
	s.free = append(s.free, n)
	delete(s.slotOf, body.id())
	s.charge(&body.Body, -1)
	if body.Role.servable() {
		s.edit(body.Index).held = 0
	}
	return body
}

func (s *Store) charge(b *Body, sign int64) {
	if s.Entry(b.Index).OwnerID == s.id.DeviceID {
		return
	}
	if s.usedBytes += sign * int64(b.Bytes); b.Role != Copy {
		s.boundBytes += sign * int64(b.Bytes)
	}
}

func (s *shelf) markBodyUnlogged(id bodyID) {
	if s.unloggedBodies == nil {
		s.isUnlogged = map[bodyID]bool{}
	}
	if !s.isUnlogged[id] {
		s.unloggedBodies, s.isUnlogged[id] = append(s.unloggedBodies, id), true
	}
}

// forgetMissing gives up the item's lost bodies from version first to last.
func (s *shelf) forgetMissing(i Index, first, last item.Version) {
	s.missing = slices.DeleteFunc(s.missing, func(b Body) bool {
		if b.Index != i || b.Version < first || b.Version > last {
			return false
		}
		s.markBodyUnlogged(b.id())
		return true
	})
}

// announceChange calls OnChange if Held(i) is no longer what it was.
func (s *Store) announceChange(i Index, was Body) {
	if is, _ := s.Held(i); is != was && s.OnChange != nil {
		s.OnChange(i)
	}
}
