package check

import (
	"math"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

const (
	// noticeMs is how long a running device may take to write down that its wall clock has jumped.
	noticeMs = 2000
	// unsetMs is a jump that only shows that the clock had not been set.
	unsetMs = 5 * 365 * 24 * 3600 * 1000
)

// bend is a start at which a device misjudged how long it had been off.
type bend struct {
	device      int32
	off, at     record.Ms // it knew of nothing that was written between these
	back, ahead int64     // by up to so many ms, in either direction
	offMs       int64     // how long it can have been off
}

// touches reports whether a bend can have changed, by a time, the age of a write that was first sent at another.
func (b bend) touches(sent, by record.Ms) bool { return sent <= b.off && b.at <= by }

// clockError returns how much too short and too long wall clocks can have made the age of a write. An age
// can pass through one wrong clock after another, so those that err the same way add up. One that is marked as a
// lower bound may leave out the time off at such a start, which no clock could tell.
func (j *judge) clockError(sent, by record.Ms, atLeast bool) (back, ahead int64) {
	for _, b := range j.bends {
		if atLeast {
			b.back = max(b.back, b.offMs)
		}
		if b.touches(sent, by) {
			back, ahead = back+b.back, ahead+b.ahead
		}
	}
	return back, ahead
}

func findBends(t *timeline.Timeline) (bends []bend) {
	for i := range t.Device {
		d := &t.Device[i]
		note := func(off, at record.Ms, written timeline.Period) {
			lowBefore, highBefore := skews(d, written.From, written.To)
			lowAfter, highAfter := skews(d, at-t.Lag, at+t.Lag)
			b := bend{int32(i), off, at, max(highBefore-lowAfter, 0), max(highAfter-lowBefore, 0), int64(at) - int64(written.From)}
			if b.ahead > unsetMs { // the time off is left out
				b.back = max(b.back, b.offMs)
			}
			if b.back+b.ahead > 0 {
				bends = append(bends, b)
			}
		}
		written := timeline.Period{From: timeline.Always, To: 0} // when the clock on its disk was last set
		note(0, 0, timeline.Period{From: timeline.Always, To: t.Lag})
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
				if started = f.At; !startsEmpty(d, f.At) {
					note(written.To, f.At, written)
				}
			}
		}
	}
	return bends
}

// startsEmpty reports whether every start at a time is on an empty disk, which has no age to bend.
func startsEmpty(d *timeline.Device, at record.Ms) bool {
	empty := false
	for _, f := range d.Faults {
		switch {
		case f.At > at:
		case f.Kind == record.Start && f.At == at && !empty:
			return false
		case f.Kind == record.Wipe, f.Kind == record.Become:
			empty = true
		case f.Kind == record.Rollback, f.Kind == record.Start && f.At < at:
			empty = false
		}
	}
	return true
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
