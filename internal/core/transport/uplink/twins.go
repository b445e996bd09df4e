package uplink

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Twins at different sites never hear each other, and word of either may be minutes old when it reaches a link. So a linked device
// that has word of two runs of one name, on disks that do not follow from each other, has that pair go round by links and beacons.
// Mostly a disk was lost. But the device of that name puts in its own run, so twins keep their pair fresh, however far apart they are.
// No earlier run can have been heard of since this one began, so a twin knows itself.

const (
	// A pair goes round until one of its runs has not been heard of for overlapFor, since a twin may be in another island just now.
	overlapFor = 30 * time.Minute
	// slop covers the errors of a time that has crossed several links.
	slop = 4 * time.Second
	// runUnit is that of a run's age, which is rounded up, or it would grow younger as it goes round.
	runUnit     = time.Second
	maxOverlaps = 32
	// A message has so many of the freshest pairs, and one of the others at random.
	alwaysTold = 2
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

// twins is what a device knows of names that may have two devices.
type twins struct {
	overlaps []*overlap
	unjudged []overlap // shown by the packet that is being read
}

// bothAt is until when both runs are known to have lived.
func (o *overlap) bothAt() time.Duration { return min(o.runs[0].heardAt, o.runs[1].heardAt) }

// take reports whether a word is later than that known. A step within the errors does not count, or slow frames could keep a dead run alive.
func (o *overlap) take(r run) (later bool) {
	at := slices.IndexFunc(o.runs[:], func(known run) bool { return known.session == r.session })
	if at < 0 {
		at = slices.IndexFunc(o.runs[:], func(known run) bool { return known.heardAt == o.bothAt() })
	}
	if later = r.heardAt > o.runs[at].heardAt+slop; later {
		o.runs[at] = r
	}
	return later
}

// noteRun takes a link's word of a device, before the table of presence does.
func (u *Uplinks) noteRun(id item.DeviceID, session uint32, heardAt time.Duration) {
	if r := (run{session, heardAt}); u.isTwin(id, r) {
		u.takeOverlap(overlap{id, [2]run{r, {u.Session, u.now}}})
	} else if last, _, known, heard := u.Presence.Word(id); heard && known != session {
		u.twins.unjudged = append(u.twins.unjudged, overlap{id, [2]run{r, {known, last}}})
	}
}

// judgeRuns passes over mere restarts, once the table of presence has compared the disks.
func (u *Uplinks) judgeRuns() {
	for _, o := range u.twins.unjudged {
		if _, lostAt := u.Presence.Starts(o.id); u.now < lostAt+overlapFor {
			u.takeOverlap(o)
		}
	}
	u.twins.unjudged = nil
}

func (u *Uplinks) isTwin(id item.DeviceID, r run) bool {
	return id == u.Identity.DeviceID && r.session != u.Session && r.heardAt > u.StartedAt+slop
}

func (u *Uplinks) takeOverlap(heard overlap) {
	o := first(u.twins.overlaps, func(o *overlap) bool { return o.id == heard.id })
	if o == nil {
		o = &heard
		u.twins.overlaps = append(u.twins.overlaps, o)
		u.rankOverlaps()
	}
	for _, r := range heard.runs {
		switch later := o.take(r); {
		case !u.isTwin(o.id, r):
		case later: // it lives while word of it keeps coming, however long that is on the way
			u.Presence.HeardOfTwin(u.now)
		default:
			u.Presence.HeardOfTwin(r.heardAt)
		}
	}
}

// rankOverlaps brings the pairs up to date, and puts the freshest first, so that lost disks never crowd out twins.
func (u *Uplinks) rankOverlaps() {
	t := &u.twins
	for _, o := range t.overlaps {
		if o.id == u.Identity.DeviceID {
			o.take(run{u.Session, u.now})
		}
	}
	slices.SortStableFunc(t.overlaps, func(a, b *overlap) int { return cmp.Compare(b.bothAt(), a.bothAt()) })
	t.overlaps = slices.DeleteFunc(t.overlaps[:min(len(t.overlaps), maxOverlaps)], func(o *overlap) bool { return u.now > o.bothAt()+overlapFor })
}

// AppendTwins writes the pairs for a beacon or a far end. Mostly there are none.
func (u *Uplinks) AppendTwins(now time.Duration, w *wire.Writer) {
	u.now = now
	for _, o := range u.Presence.Overlaps() {
		u.takeOverlap(overlap{o.ID, [2]run{{o.Runs[0].Session, o.Runs[0].Last}, {o.Runs[1].Session, o.Runs[1].Last}}})
	}
	u.rankOverlaps()
	told := u.twins.overlaps
	if others := len(told) - alwaysTold; others > 1 {
		told = append(told[:alwaysTold:alwaysTold], told[alwaysTold+u.Rand.IntN(others)])
	}
	for _, o := range told {
		w.Fixed(uint64(o.id), 4)
		for _, r := range o.runs {
			w.Fixed(uint64(r.session), 4)
			w.Age(now-r.heardAt+runUnit, runUnit)
		}
	}
}

func (u *Uplinks) tellOverlaps(d *draft) {
	var w wire.Writer
	if u.AppendTwins(u.now, &w); len(w) > 0 {
		d.add(kindOverlaps, w)
	}
}

// HearTwins takes what a live neighbour's AppendTwins wrote.
func (u *Uplinks) HearTwins(now time.Duration, r *wire.Reader) {
	u.now = now
	u.hearOverlaps(now, r)
}

func (u *Uplinks) hearOverlaps(sentAt time.Duration, r *wire.Reader) {
	for r.More() {
		o := overlap{id: item.DeviceID(r.Fixed(4))}
		for at := range o.runs {
			o.runs[at] = run{uint32(r.Fixed(4)), sentAt - r.Age(runUnit)}
		}
		if r.OK() {
			u.takeOverlap(o)
		}
	}
}
