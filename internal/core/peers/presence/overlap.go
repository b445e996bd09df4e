package presence

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// Word of twins that are several hops apart meets between them, where it looks like a disk that is lost again and again.
// But a lost disk's run ends before the next begins.

// Run is the span in which one start of a device has been heard of.
type Run struct {
	Session     uint32
	First, Last time.Duration
}

// Overlap is two runs of one name that seem to have lived at the same time.
type Overlap struct {
	ID   item.DeviceID
	Runs [2]Run
}

// noteRun takes a neighbour's word of a device. A recording must not pass for a twin.
func (t *Table) noteRun(now time.Duration, from item.DeviceID, d *device, session uint32, heardAt time.Duration) {
	if !d.lostLately(now) || !t.Proven(from) {
		return
	}
	fresh := Run{session, heardAt, heardAt}
	if d.runs == nil {
		d.runs = &[2]Run{fresh, fresh}
	}
	runs := d.runs
	if runs[1].Session == session || runs[0].Session != session && runs[1].Last < runs[0].Last {
		runs[0], runs[1] = runs[1], runs[0]
	}
	if runs[0].Session != session {
		runs[0] = fresh
	}
	runs[0].Last = max(runs[0].Last, heardAt)
	if overlap(runs) {
		t.overlaps = append(slices.DeleteFunc(t.overlaps, func(o Overlap) bool { return o.ID == d.id }), Overlap{d.id, *runs})
	}
}

func overlap(runs *[2]Run) bool {
	return runs[0].Session != runs[1].Session && min(runs[0].Last, runs[1].Last) > max(runs[0].First, runs[1].First)+sameLoss
}

// Twinned reports whether a name has lately been heard of with two disks, and whether their runs have lived together.
func (t *Table) Twinned(now time.Duration, id item.DeviceID) (maybe, surely bool) {
	d := t.byID.Get(id)
	if d == nil || !d.lostLately(now) {
		return false, false
	}
	return true, d.runs != nil && overlap(d.runs) && now < min(d.runs[0].Last, d.runs[1].Last)+showsWayFor
}

// Overlaps returns those that have shown since the last call.
func (t *Table) Overlaps() (overlaps []Overlap) {
	overlaps, t.overlaps = t.overlaps, nil
	return overlaps
}
