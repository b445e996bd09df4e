package check

import (
	"math"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var wrongAge = rule{Whole, "wrong-age"}

const (
	// An age may be off by ageErrorMs plus one part in ageErrorParts.
	ageErrorMs    = 2000
	ageErrorParts = 100
	// noticeMs is how long a running device may take to write down that its wall clock has jumped.
	noticeMs = 2000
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
		off := max(least-least/ageErrorParts-int64(op.Age), int64(op.Age)-most-most/ageErrorParts) - ageErrorMs
		if !known || off <= 0 {
			continue
		}
		const detail = "gave version %d an age of %d ms, which was between %d and %d ms"
		if off > j.clockError(saved.From, op.End) {
			j.flag(wrongAge, op.End, op.Device, detail, version, op.Age, max(least, 0), most)
		} else if !excused { // once an item, or one wrong clock would fill the report
			excused = true
			j.excuse(wrongAge, op.End, op.Device, detail+"; a wall clock had changed while its device was off", version, op.Age, max(least, 0), most)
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

// clockError returns how far wrong wall clocks can have bent an age between two
// times. Any device may have passed the age on, so all of them count.
func (j *judge) clockError(from, to record.Ms) (total int64) {
	for _, b := range j.bends {
		if b.at >= from && b.at <= to {
			total += b.ms
		}
	}
	return total
}

// bend is a start at which a device misjudged how long it had been off.
type bend struct {
	at record.Ms
	ms int64
}

func findBends(t *timeline.Timeline) (bends []bend) {
	for i := range t.Device {
		d := &t.Device[i]
		if low, high := skews(d, timeline.Always, t.Lag); high > low {
			bends = append(bends, bend{0, high - low}) // the data folder was written by a true clock
		}
		written := timeline.Period{From: timeline.Always, To: 0} // when the clock on its disk was last set
		var snapshot timeline.Period
		started := timeline.Always
		for _, f := range d.Faults {
			switch f.Kind {
			case record.Kill:
				written = timeline.Period{From: lastSure(d, f.At, t.Lag), To: f.At + t.Lag}
				if f.At == started { // that start's bend covers the change so far, whether or not it wrote its clock down
					written.From = f.At - t.Lag
				}
			case record.Snapshot:
				snapshot = written
			case record.Rollback:
				written = snapshot
			case record.Start:
				started = f.At
				lowBefore, highBefore := skews(d, written.From, written.To)
				lowAfter, highAfter := skews(d, f.At-t.Lag, f.At+t.Lag)
				if ms := max(highAfter-lowBefore, highBefore-lowAfter); ms > 0 {
					bends = append(bends, bend{f.At, ms})
				}
			}
		}
	}
	return bends
}

// lastSure returns a time before a kill at which the device had surely written its wall clock down.
func lastSure(d *timeline.Device, kill, lag record.Ms) record.Ms {
	if d.BadDisk.Touch(timeline.Always, kill) || slices.ContainsFunc(d.Faults, func(f record.Fault) bool { return f.Kind == record.Damage }) {
		return timeline.Always
	}
	sure := kill - noticeMs - lag
	for _, p := range slices.Backward(d.Halted) {
		if p.From < kill && p.To > sure {
			sure = p.From - noticeMs - lag
		}
	}
	return sure
}

// skews returns the least and greatest error of a device's wall clock from `from` to `to`, in ms.
func skews(d *timeline.Device, from, to record.Ms) (low, high int64) {
	for _, f := range d.Faults {
		if f.Kind != record.Skew || f.At > to {
			continue
		}
		if ms := int64(math.Round(f.Arg * 1000)); f.At < from {
			low, high = ms, ms
		} else {
			low, high = min(low, ms), max(high, ms)
		}
	}
	return low, high
}
