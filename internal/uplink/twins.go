package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// Twins at the ends of different links never hear each other. So a device that has fresh word of two runs of one name tells all its
// far ends of both. Mostly that is a restart. But no earlier run can have been heard of since this one began, so a twin knows itself.
// Two runs that have gone on side by side are also passed on by radio, since a twin may have no link of its own.

const (
	// Two runs are told while both have been heard of within overlapFor.
	// They are remembered for longer, since word from several hops away is seldom.
	overlapFor, rememberedFor = 30 * time.Second, 2 * time.Minute
	// startSlop covers the errors of a time that has crossed several links.
	startSlop = 4 * time.Second
	// runUnit is that of a run's age, which is rounded up, or it would grow younger as it goes round.
	runUnit     = time.Second
	maxOverlaps = 32
	// airEvery is how often a device tells its neighbours of twins.
	airEvery = 2 * time.Second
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
	// Both runs had begun by bothAt. If both have been heard of since, it was no restart.
	bothAt time.Duration
}

func (o *overlap) twins() bool { return min(o.runs[0].heardAt, o.runs[1].heardAt) > o.bothAt+startSlop }

func (o *overlap) take(r run) {
	at := slices.IndexFunc(o.runs[:], func(known run) bool { return known.session == r.session })
	if at < 0 {
		if at = 0; o.runs[1].heardAt < o.runs[0].heardAt {
			at = 1
		}
	}
	if r.heardAt > o.runs[at].heardAt {
		if r.session != o.runs[at].session {
			o.bothAt = max(o.bothAt, r.heardAt)
		}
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
		if o = (&overlap{id, [2]run{{known, last}, {session, heardAt}}, max(last, heardAt)}); !o.over(u.now) {
			u.overlaps = append(u.overlaps, o)
		}
	} else if o != nil {
		o.take(run{session, heardAt})
	}
}

func (u *Uplinks) tellOverlaps(d *draft) {
	if w := u.writeOverlaps(false); len(w) > 0 {
		d.add(kindOverlaps, w)
	}
}

// AirTwins tells the neighbours of the twins that links have shown. It is called about once a second.
func (u *Uplinks) AirTwins(now time.Duration, out *wire.Outbox) {
	if len(u.overlaps) == 0 || now < u.airedAt+airEvery {
		return
	}
	u.now, u.airedAt = now, now
	if w := u.writeOverlaps(true); len(w) > 0 {
		out.Add(wire.FarTwins, w)
	}
}

// HearTwins takes what a live neighbour's AirTwins wrote.
func (u *Uplinks) HearTwins(now time.Duration, r *wire.Reader) {
	u.now = now
	u.hearOverlaps(now, r, true)
}

func (u *Uplinks) writeOverlaps(onlyTwins bool) (w wire.Writer) {
	u.overlaps = slices.DeleteFunc(u.overlaps, func(o *overlap) bool { return o.over(u.now - rememberedFor) })
	for _, o := range u.overlaps {
		if last, _, session, heard := u.Presence.Word(o.id); heard { // the radio may have brought it
			o.take(run{session, last})
		}
		if o.over(u.now) || onlyTwins && !o.twins() {
			continue
		}
		w.Fixed(uint64(o.id), 4)
		for _, r := range o.runs {
			w.Fixed(uint64(r.session), 4)
			w.Age(u.now-r.heardAt+runUnit, runUnit)
		}
	}
	return w
}

func (u *Uplinks) hearOverlaps(sentAt time.Duration, r *wire.Reader, twins bool) {
	for r.More() {
		o := &overlap{id: item.DeviceID(r.Fixed(4))}
		for at := range o.runs {
			o.runs[at] = run{uint32(r.Fixed(4)), sentAt - r.Age(runUnit)}
		}
		if o.bothAt = max(o.runs[0].heardAt, o.runs[1].heardAt); twins {
			o.bothAt = wire.LongAgo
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
