package holding

import (
	"math"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// latelyFor is how long a lost disk or a missing device bears on what is done nearby.
	latelyFor = 10 * time.Minute
	// A silence must last hushedFor to count, since most are only lost beacons.
	hushedFor = 30 * time.Second
	// toldFor is a little longer than the time between two beacons.
	toldFor = 10 * time.Second
	// pinnedUnit is the step in which beacons tell what is pinned.
	pinnedUnit = 100_000
	// One beacon in slowEvery tells what changes slowly.
	slowEvery = 4
	// They tell other sizes in these, up to maxTold of them.
	atHomeUnit, roomUnit, maxTold = 1000, 10_000, 1 << 30
)

// neighbours knows the room on each disk nearby, and how far its device can be counted on.
type neighbours struct {
	*Device
	shelf       *Shelf
	told        map[item.DeviceID]neighbour
	atHome      Amount                          // versions that it answers for, and that no other crew is known to keep
	beacons     int                             // sent
	toldFree    int64                           // the room for repairs that they last told
	tellUntil   int                             // which of them last tells it, since it has shrunk
	endsAt      time.Duration                   // this device's, see Holder.EndsAt
	placedAt    map[item.DeviceID]time.Duration // when each was last overheard to find a holder for a version that is here
	lowSince    time.Duration                   // when it last counted as sound
	leaving     func() bool                     // it may soon be switched off, or cannot keep what it is given
	crewIsRoomy bool                            // see watchRoom
	shiftEnds   bool                            // see shift.go
	reliefFrom  time.Duration                   // those that have started later will outlast it
}

// neighbour is what a device's latest beacon said of its disk.
type neighbour struct {
	pinned   int           // that it has, less those whose partner is this one
	shared   int           // those
	silentAt time.Duration // when it is overdue, unless it may just have walked away

	atHome     Amount // as in neighbours
	room       int64  // within the backups' share, rounded up; 0 until it has been told
	free       int64  // for repairs, rounded down
	roomAbroad int64  // for other crews' versions
	roomy      bool   // see Shelf.isRoomy
	keeps      bool   // it has told what is free, and keeps backups
	low        bool
	leaving    bool          // as in neighbours
	endsAt     time.Duration // if it is low
	saidAt     time.Duration // when it last told those three, by radio or by a link
	startedAt  time.Duration // once room has been told

	metAt, heardAt time.Duration // its first and last beacons without a silence between
	standing       aim.Standing  // Sound until its silence has been judged
}

func newNeighbours(s *Shelf) *neighbours {
	return &neighbours{Device: s.Device, shelf: s, told: map[item.DeviceID]neighbour{}, endsAt: wire.Never, lowSince: s.Now, placedAt: map[item.DeviceID]time.Duration{}}
}

// AppendBeacon tells how much is pinned on this disk for good.
// Now and then, and always if either is near its end, it adds its battery's time, how long it has run and its room for backups and repairs, with what would be lost with its crew, and whether it is leaving.
func (h *Holder) AppendBeacon(w *wire.Writer) {
	w.Uint(uint64(h.Shelf.boundBytes() / pinnedUnit))
	ns, room := h.Shelf.neighbours, max(h.Shelf.backupAllowance()-h.Shelf.backupBytes(), 0)
	if h.Shelf.roomForRepairs() < ns.toldFree-h.reserve/4 {
		ns.tellUntil = ns.beacons + slowEvery
	}
	shrunk := ns.beacons < ns.tellUntil // a beacon that leaves the room out says that it stands, and the one before may have been lost
	if ns.beacons++; ns.beacons%slowEvery == 1 || shrunk || ns.isLow() || ns.leaving() || room < max(h.reserve, h.Shelf.backupAllowance()/2) {
		ns.writeEnd(w)
		w.Uint(uint64(ns.atHome.Items))
		w.Uint(uint64((ns.atHome.Bytes + atHomeUnit - 1) / atHomeUnit))
		w.Uint(uint64(min(room/roomUnit, maxTold-1) + 1))
		w.Uint(uint64(min(max(h.Shelf.roomForThirds(true), 0)/roomUnit, maxTold)))
		w.Uint(uint64(min((h.Now-h.StartedAt)/runningUnit, longestRun)))
		WriteFlag(w, ns.leaving())
		WriteFlag(w, h.Shelf.isRoomy())
		ns.toldFree = h.Shelf.roomForRepairs()
		w.Uint(uint64(min(ns.toldFree/roomUnit, maxTold)))
		if !h.Shelf.keepsBackups() { // which is rare, so the others save the byte
			WriteFlag(w, false)
		}
	}
}

// ReadBeacon takes a neighbour's. overdue is when the lack of any further word would be a sign of trouble, or wire.Never.
func (h *Holder) ReadBeacon(from item.DeviceID, r *wire.Reader, overdue time.Duration) {
	ns := h.Shelf.neighbours
	pinned := int(min(pinnedUnit*r.Uint(1<<20), math.MaxInt/2)) // a base may have more than 32 bits count
	was, known := ns.told[from]
	b := neighbour{pinned: pinned - h.Shelf.sharedBytes()[from], shared: h.Shelf.sharedBytes()[from], silentAt: overdue, metAt: h.Now, heardAt: h.Now, saidAt: h.Now}
	if b.atHome, b.room, b.free, b.roomAbroad, b.roomy, b.keeps, b.startedAt = was.atHome, was.room, was.free, was.roomAbroad, was.roomy, was.keeps, was.startedAt; r.More() {
		b.readEnd(r, h.Now)
		b.atHome, b.room = Amount{int(r.Uint(maxTold)), atHomeUnit * int64(r.Uint(maxTold))}, roomUnit*int64(r.Uint(maxTold))
		b.roomAbroad, b.startedAt = roomUnit*int64(r.Uint(maxTold)), h.Now-runningUnit*time.Duration(r.Uint(longestRun))
		b.leaving, b.roomy, b.free = ReadFlag(r), ReadFlag(r), roomUnit*int64(r.Uint(maxTold))
		b.keeps = !r.More() || ReadFlag(r)
	}
	if !r.OK() {
		return
	} else if known && h.Now < was.heardAt+hushedFor {
		b.metAt = was.metAt
	}
	h.noteTold(from, b)
	h.Placer.heedRoom(from, was.free, b.free)
}

func (h *Holder) noteTold(from item.DeviceID, b neighbour) {
	told := h.Shelf.neighbours.told
	if b.low && !told[from].low {
		h.LookAgain()
	}
	SetBounded(told, from, b)
}

// pinned is what a neighbour last told, with what this device has since given it or taken from it.
func (ns *neighbours) pinned(id item.DeviceID) int {
	return ns.told[id].pinned + ns.shelf.sharedBytes()[id]
}

// free is the room for repairs that a neighbour last told, less what this device has since come to share with it.
func (ns *neighbours) free(id item.DeviceID) int64 {
	b := ns.told[id]
	return max(b.free-int64(max(ns.shelf.sharedBytes()[id]-b.shared, 0)), 0)
}

// isLarge reports whether a neighbour has room for twice this device's budget, as a vehicle or a base may.
func (ns *neighbours) isLarge(id item.DeviceID) bool { return ns.told[id].room/2 >= ns.budget }

// silent reports whether a device that stood close by is overdue, and no word of it has come through others either.
func (ns *neighbours) silent(id item.DeviceID) bool {
	silentAt := ns.told[id].silentAt
	if silentAt == 0 || ns.Now <= silentAt { // the first if it has told nothing
		return false
	}
	last, _, _, _ := ns.Host.Word(id)
	return last < silentAt && ns.Now > last+askLapse && (ns.shiftEnds || ns.Now > last+hushedFor)
}

// standing says how far a holder can be counted on, by what its beacons have shown.
func (ns *neighbours) standing(id item.DeviceID) aim.Standing {
	switch {
	case id == ns.Self && ns.isLow(), ns.told[id].low && !ns.outlived(id, ns.told[id].endsAt):
		return aim.Fading
	case id != ns.Self && ns.isUnheard(id):
		return aim.Unheard
	}
	standing := ns.silence(id)
	if standing == aim.Sound && ns.isOfEndingShift(id) {
		return aim.Fading
	}
	return standing
}

// silence is Sound for a device that is heard, or may have walked away.
func (ns *neighbours) silence(id item.DeviceID) aim.Standing {
	if !ns.silent(id) {
		return aim.Sound
	}
	b := ns.told[id]
	switch {
	case ns.Now < b.heardAt+hushedFor:
		return aim.Silent
	case b.standing == aim.Sound:
		if b.standing = aim.Silent; ns.fellSilentAlone(b) {
			b.standing = aim.Missing
		}
		ns.told[id] = b
	}
	return b.standing
}

func (ns *neighbours) isUnheard(id item.DeviceID) bool {
	if ns.Now < ns.StartedAt+presumedLost {
		return false
	}
	last, _, _, _ := ns.Host.Word(id)
	return ns.ranSince(max(last, ns.StartedAt)) > presumedLost
}

// outlived reports whether there is word of a device from well after its end, so that it has been charged or has started again.
func (ns *neighbours) outlived(id item.DeviceID, endsAt time.Duration) bool {
	last, _, _, _ := ns.Host.Word(id)
	return last > endsAt+toldFor
}

// holder describes a device to package aim.
func (ns *neighbours) holder(id item.DeviceID) aim.Holder {
	h := aim.Holder{Standing: ns.standing(id)}
	switch {
	case h.Standing != aim.Fading:
	case id == ns.Self:
		h.Left = ns.left()
	case ns.told[id].low:
		h.Left = ns.told[id].endsAt - ns.Now
	default: // it is of a shift that ends
		h.Left = LowWithin
	}
	return h
}

// fellSilentAlone reports whether most who stood with a device are still here, this one among them. If many go at once, they have more likely gone behind a wall.
func (ns *neighbours) fellSilentAlone(b neighbour) bool {
	went, stayed := 0, 1
	for _, other := range ns.told {
		if other.metAt <= b.heardAt && other.heardAt > b.heardAt+toldFor {
			stayed++
		} else if other.silentAt != wire.Never && (other.heardAt-b.heardAt).Abs() <= toldFor {
			went++
		}
	}
	return 2*went <= stayed
}

// hasDropped reports whether a device fell silent at hand, or as its battery ended.
func (ns *neighbours) hasDropped(id item.DeviceID) bool {
	b := ns.told[id]
	return ns.silent(id) || b.low && b.endsAt < ns.Now && !ns.outlived(id, b.endsAt)
}

// onTime reports whether a device stands close by, and its next beacon is not yet overdue.
func (ns *neighbours) onTime(id item.DeviceID) bool {
	b, known := ns.told[id]
	return known && b.silentAt != wire.Never && ns.Now <= b.silentAt
}
