package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var wrongAge = rule{Whole, "wrong-age"}

const (
	// An age may be off by ageErrorMs plus one part in ageErrorParts.
	ageErrorMs    = 2000
	ageErrorParts = 100
)

// checkAges bounds each age by when the save and the answer can have happened.
func (j *judge) checkAges() {
	var version uint64
	var saved timeline.Period
	var known, excused bool
	for i := range j.it.Ops {
		op := &j.it.Ops[i]
		if !op.Served() {
			continue
		}
		if op.Version != version {
			version = op.Version
			saved, known = j.savedWithin(version)
		}
		least, most := int64(op.Sent)-int64(saved.To), int64(op.End)-int64(saved.From)
		short, long := least-least/ageErrorParts-int64(op.Age)-ageErrorMs, int64(op.Age)-most-most/ageErrorParts-ageErrorMs
		if !known || short <= 0 && long <= 0 {
			continue
		}
		const detail = "gave version %d an age of %d ms, which was between %d and %d ms"
		back, ahead := j.clockError(saved.From, op.End, op.AgeAtLeast)
		cause := "a wall clock had changed while its device was off"
		if short > back && op.AgeAtLeast && j.startedDamaged(op, saved.From) {
			back, cause = short, "it said \"at least\", since damage had taken its record of the time"
		}
		if short > back || long > ahead || j.wasMeasured(op, saved.From) {
			j.flag(wrongAge, op.End, op.Device, detail, version, op.Age, max(least, 0), most)
		} else if !excused { // once an item, or one wrong clock would fill the report
			excused = true
			j.excuse(wrongAge, op.End, op.Device, detail+"; "+cause, version, op.Age, max(least, 0), most)
		}
	}
}

// savedWithin returns the earliest and latest time that a version can count its age from: a sending
// of its write, even if it was signed again long after.
func (j *judge) savedWithin(version uint64) (timeline.Period, bool) {
	body, known := j.bodyOf[version]
	if !known {
		return timeline.Period{}, false
	}
	a, v := j.attempts[body], j.it.Version(version)
	if a.acked <= 0 && a.lowest == version {
		return timeline.Period{From: a.acked, To: a.acked}, true
	}
	latest := min(v.Acked, a.lastEnd)
	for _, s := range j.it.SpansOf(a.device) {
		if s.Version == version {
			latest = min(latest, s.From)
		}
	}
	if latest == timeline.Never {
		latest = v.Seen
	}
	return timeline.Period{From: a.firstSent, To: latest}, true
}

// wasMeasured reports whether a read's device had an age that only running clocks had counted, or had had
// a minute beside a device with one.
func (j *judge) wasMeasured(read *record.Op, sent record.Ms) bool {
	return slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool {
		if s.Version != read.Version || s.From > read.Sent || j.anyStart(sent, s.From) || j.t.Device[s.Device].Session(s.From).To <= read.End {
			return false
		}
		if s.To <= read.Sent && j.wasPutAway(read) { // its age went with its name
			return false
		}
		from := read.Sent - convergeMs - j.t.Lag
		return s.Device == read.Device || s.From <= from && s.To > read.Sent && j.linked(s.Device, read.Device, from, read.Sent)
	})
}

// wasPutAway reports whether the office had retired a read's version.
func (j *judge) wasPutAway(read *record.Op) bool {
	return slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool { return s.PutAway && s.Version == read.Version && s.From <= read.Sent })
}

// startedDamaged reports whether a read's device has started on a damaged disk since a write was sent.
func (j *judge) startedDamaged(read *record.Op, sent record.Ms) bool {
	d := &j.t.Device[read.Device]
	started := d.Session(read.Sent).From
	return started > sent && d.Damaged(j.it.Number, sent, started)
}

// anyStart reports whether a device started from `from` to `to`, and so had to guess ages. All start at 0.
func (j *judge) anyStart(from, to record.Ms) bool {
	return from <= 0 || slices.ContainsFunc(j.t.Device, func(d timeline.Device) bool { return d.SessionAt(from-j.t.Lag) != d.SessionAt(to+j.t.Lag+1) })
}

// linked reports whether two devices had a good link from `from` to `to` without a break.
func (j *judge) linked(a, b int32, from, to record.Ms) bool {
	for second := j.t.SecondOf(from); second <= j.t.SecondOf(to); second++ {
		if links := j.t.Links(second); !links.Good(a, b) {
			return false
		}
	}
	return from >= 0
}
