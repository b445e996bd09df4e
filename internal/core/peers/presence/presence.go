// Package presence knows which devices are about: whether a frame is live or a
// replay, when each device was last heard of, and whether this one has a twin.
package presence

import (
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
)

// MaxDevices bounds the table. Beyond it, the device unheard of for longest is forgotten.
const MaxDevices = 8192

// device is what is known of one other device. There is one for everybody in the incident, so it is kept small.
type device struct {
	runs *[2]Run // its latest, once it has lost a disk

	id            item.DeviceID
	session, disk uint32
	lastDisk      uint32 // disk, also while that of a new session is not yet known
	countedIn     uint32 // the session that had the count of starts
	starts        uint16 // see Disk
	release       uint16 // of Cairn, or 0
	releaseIn     uint32 // the session that ran it

	lossAirings    uint8 // of a later loss than airedLoss
	sessionAirings uint8 // since the session was first counted
	restartAirings uint8 // that word of its latest restart is yet to have ahead of other word
	tellers        [maxTellers]teller

	lostAt    time.Duration
	countedAt time.Duration // if an earlier run of this device has counted its starts, when this one began
	airedLoss time.Duration // the lostAt that the neighbours have been told
	heardAt   time.Duration // by anybody
	airedAt   time.Duration // the heardAt that the neighbours have been told

	check    check // the latest
	sighting Sighting
	vitals   Vitals
	pace     pace
	alarm    alarm
	missedAt time.Duration // word up to then is its last, as a neighbour of its has found

	*direct // nil unless its own frames have been heard
}

// direct is what only a device's own frames tell.
type direct struct {
	name        string
	live        stream
	proposed    stream        // frames that disagree with live, and may replace it
	contestedAt time.Duration // when live last took its place back from a recording
	closeAt     time.Duration // of its latest beacon, if that came from well within range
}

// Table is one device's knowledge of the others.
type Table struct {
	recalled   map[item.DeviceID]Start // see RecallStart
	recalledAt time.Duration

	Own       Sighting // what this device tells of itself
	OwnVitals Vitals

	self        item.DeviceID
	name        string
	disk        Disk
	rand        *rand.Rand
	byID        sparse.ByID[item.DeviceID, device]
	list        []*device
	ledgers     map[item.DeviceID]*ledger // of each owner in the catalog
	afar        map[item.DeviceID]farWord
	survey      survey
	beacons     int
	noTextUntil time.Duration // a device that cannot unpack the text form may be listening
	told        item.Place    // its own, in the latest beacon that had one
	twin        twin
	overlaps    []Overlap
	proofs      proofs
	hearing     hearing
}

// New returns an empty table for the named device and its disk.
func New(name string, disk Disk, random *rand.Rand) *Table {
	return &Table{
		self: item.IDOf(name), name: name, disk: disk, rand: random, ledgers: map[item.DeviceID]*ledger{},
		proofs: proofs{challengeAt: wire.Never},
		twin:   twin{challengedAt: wire.LongAgo, answeredAt: wire.LongAgo, provedAt: wire.LongAgo},
	}
}

func (t *Table) device(id item.DeviceID) *device {
	d := t.byID.Get(id)
	if d != nil {
		return d
	}
	if len(t.list) < MaxDevices {
		d = new(device)
		t.list = append(t.list, d)
	} else {
		d = t.list[0]
		for _, other := range t.list {
			if other.heardAt < d.heardAt {
				d = other
			}
		}
		t.byID.Delete(d.id)
	}
	const ago = wire.LongAgo
	*d = device{id: id, heardAt: ago, check: noCheck, airedAt: ago, lostAt: ago, airedLoss: ago, missedAt: ago}
	d.recall(t.recalled[id], t.recalledAt)
	t.byID.Put(id, d)
	return d
}

// sender is device for one whose frame has been heard.
func (t *Table) sender(id item.DeviceID) *device {
	d := t.device(id)
	if d.direct == nil {
		d.direct = &direct{live: stream{at: wire.LongAgo}, proposed: stream{at: wire.LongAgo}, contestedAt: wire.LongAgo, closeAt: wire.LongAgo}
	}
	return d
}

// Word returns the latest news of a device, direct or passed on. disk is 0 until its beacon has been heard.
func (t *Table) Word(id item.DeviceID) (last time.Duration, disk, session uint32, ok bool) {
	if d := t.byID.Get(id); d != nil && d.heardAt > wire.LongAgo {
		return d.heardAt, d.disk, d.session, true
	}
	return 0, 0, 0, false
}

// Name returns a device's name, or "" if it has not been heard yet.
func (t *Table) Name(id item.DeviceID) string {
	if d := t.byID.Get(id); d != nil && d.direct != nil {
		return d.name
	}
	return ""
}
