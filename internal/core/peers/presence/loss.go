package presence

import (
	"cmp"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// lossIsNews is how long word of a device that has lost data comes first.
// Its partners may join its island at any time, and then have a minute.
const lossIsNews = 30 * time.Minute

// Disk tells a device's disk from an empty one, and from an older copy of itself.
type Disk struct {
	ID uint32
	// Starts counts the starts on this disk, and wraps. 0 is unknown.
	Starts uint16
}

func (d Disk) write(w *wire.Writer) {
	w.Fixed(uint64(d.ID), 4)
	w.Fixed(uint64(d.Starts), 2)
}

func readDisk(r *wire.Reader) Disk { return Disk{uint32(r.Fixed(4)), uint16(r.Fixed(2))} }

// noteDisk takes word of a device's disk. A device cannot tell that its own is old,
// but whoever knew it can: it has started again, and its count has not risen.
func (d *device) noteDisk(at time.Duration, session uint32, disk Disk) {
	if at < d.countedAt { // such word may be of a run before the one that is recalled
		d.lastDisk, d.starts, d.countedIn = 0, 0, 0
	}
	d.countedAt = wire.LongAgo
	replaced := d.lastDisk != 0 && disk.ID != 0 && d.lastDisk != disk.ID
	rewound := disk.Starts != 0 && d.starts != 0 && session != d.countedIn && int16(disk.Starts-d.starts) <= 0
	if replaced || rewound {
		d.lostAt = max(d.lostAt, at)
	}
	if session != d.countedIn && disk.Starts != 0 {
		if d.sessionAirings = 0; d.countedIn != 0 {
			d.restartAirings = airings
		}
	}
	if d.disk, d.lastDisk = disk.ID, cmp.Or(disk.ID, d.lastDisk); replaced || disk.Starts != 0 {
		d.starts, d.countedIn = disk.Starts, session
	}
}

// Start is one of a device, by which a later one can show a loss.
type Start struct {
	Disk
	Session uint32
}

// Write appends what ReadStart takes.
func (r Start) Write(w *wire.Writer) {
	r.write(w)
	w.Fixed(uint64(r.Session), 4)
}

// ReadStart gives the zero Start if there is none.
func ReadStart(r *wire.Reader) Start { return Start{readDisk(r), uint32(r.Fixed(4))} }

// LastStart returns the latest of a device whose count is known, or the zero Start.
func (t *Table) LastStart(id item.DeviceID) Start {
	if d := t.byID.Get(id); d != nil && d.starts != 0 {
		return Start{Disk{d.lastDisk, d.starts}, d.countedIn}
	}
	return Start{}
}

// RecallStart takes, at this device's start, what it last knew of another, so that an empty or older disk there counts as a loss.
func (t *Table) RecallStart(now time.Duration, id item.DeviceID, last Start) {
	if t.recalled == nil {
		t.recalled, t.recalledAt = map[item.DeviceID]Start{}, now
	}
	t.recalled[id] = last
}

func (d *device) recall(last Start, at time.Duration) {
	if d.countedAt = wire.LongAgo; last != (Start{}) {
		d.lastDisk, d.starts, d.countedIn, d.countedAt = last.ID, last.Starts, last.Session, at
	}
}

// startsNow returns the count of the device's present session, or 0 if no beacon has told it yet.
func (d *device) startsNow() uint16 {
	if d.countedIn != d.session {
		return 0
	}
	return d.starts
}

func (d *device) lostLately(now time.Duration) bool { return d.lostAt > now-lossIsNews }

// Starts returns the count of a device's present session, or 0, and about when it was last found with an empty or old disk.
func (t *Table) Starts(id item.DeviceID) (count uint16, lostAt time.Duration) {
	if d := t.byID.Get(id); d != nil {
		return d.startsNow(), d.lostAt
	}
	return 0, wire.LongAgo
}
