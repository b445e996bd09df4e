package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// Twins at the ends of different links never hear each other. So a device that has fresh word of two runs of one name tells all its
// far ends of both. Mostly that is a restart. But no earlier run can have been heard of since this one began, so a twin knows itself.

const (
	// Two runs are told while both have been heard of within overlapFor.
	overlapFor = 30 * time.Second
	// startSlop covers the errors of a time that has crossed several links.
	startSlop = 4 * time.Second
	// runUnit is that of a run's age, which is rounded up, or it would grow younger as it goes round.
	runUnit     = time.Second
	maxOverlaps = 32
)

// run is the latest word of one start of a device.
type run struct {
	session uint32
	heardAt time.Duration
}

// overlap is two runs of one name.
type overlap struct {
	id   item.DeviceID
	runs [2]run
}

func (o *overlap) take(r run) {
	at := slices.IndexFunc(o.runs[:], func(known run) bool { return known.session == r.session })
	if at < 0 {
		if at = 0; o.runs[1].heardAt < o.runs[0].heardAt {
			at = 1
		}
	}
	if r.heardAt > o.runs[at].heardAt {
		o.runs[at] = r
	}
}

func (o *overlap) over(now time.Duration) bool {
	return now > min(o.runs[0].heardAt, o.runs[1].heardAt)+overlapFor
}

// noteRun takes word of a device, before the table of presence does.
func (u *Uplinks) noteRun(id item.DeviceID, session uint32, heardAt time.Duration) {
	if id == u.Identity.DeviceID {
		if session != u.Session && heardAt > u.StartedAt+startSlop {
			u.Presence.HeardOfTwin(heardAt)
		}
		return
	}
	o := first(u.overlaps, func(o *overlap) bool { return o.id == id })
	if last, _, known, heard := u.Presence.Word(id); o == nil && heard && known != session && len(u.overlaps) < maxOverlaps {
		if o = (&overlap{id, [2]run{{known, last}, {session, heardAt}}}); !o.over(u.now) {
			u.overlaps = append(u.overlaps, o)
		}
	} else if o != nil {
		o.take(run{session, heardAt})
	}
}

func (u *Uplinks) tellOverlaps(d *draft) {
	u.overlaps = slices.DeleteFunc(u.overlaps, func(o *overlap) bool { return o.over(u.now) })
	var w wire.Writer
	for _, o := range u.overlaps {
		if last, _, session, heard := u.Presence.Word(o.id); heard { // the radio may have brought it
			o.take(run{session, last})
		}
		w.Fixed(uint64(o.id), 4)
		for _, r := range o.runs {
			w.Fixed(uint64(r.session), 4)
			w.Age(u.now-r.heardAt+runUnit, runUnit)
		}
	}
	if len(w) > 0 {
		d.add(kindOverlaps, w)
	}
}

func (u *Uplinks) hearOverlaps(sentAt time.Duration, r *wire.Reader) {
	for r.More() {
		o := &overlap{id: item.DeviceID(r.Fixed(4))}
		for at := range o.runs {
			o.runs[at] = run{uint32(r.Fixed(4)), sentAt - r.Age(runUnit)}
		}
		if !r.OK() || o.over(u.now) {
			continue
		}
		if known := slices.ContainsFunc(u.overlaps, func(other *overlap) bool { return other.id == o.id }); !known && o.id != u.Identity.DeviceID && len(u.overlaps) < maxOverlaps {
			u.overlaps = append(u.overlaps, o)
		}
		for _, heard := range o.runs {
			u.noteRun(o.id, heard.session, heard.heardAt)
		}
	}
}
