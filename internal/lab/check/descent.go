package check

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// lostTrack reports whether a device with the owner's name has by then had harm done to its disk.
func (j *judge) lostTrack(at record.Ms) bool {
	for device := range int32(j.t.Devices) {
		for _, s := range j.t.Device[device].Sessions {
			if s.RanAs(j.it.Owner) && s.From <= at && !j.t.Device[device].Intact(j.it.Number, timeline.Always, at) {
				return true
			}
		}
	}
	return false
}

// mayReissue reports whether a version may be an earlier write, signed again. Only a fork or a repeat calls for that.
func (j *judge) mayReissue(v timeline.Version) bool {
	return j.lostTrack(v.Seen) && (!j.oneLine(0, v.Number-1) || j.wentUnnamed(0, v.Number-1, v.Seen))
}

// mayBeDisplaced reports whether the owner may have come from one version to a higher without having seen it.
func (j *judge) mayBeDisplaced(version, by uint64) bool {
	return j.lostTrack(j.t.End) && !j.oneLine(version, by) || j.sharedPause(j.t.End) || j.wentUnnamed(version, by, j.t.End)
}

// wentUnnamed reports whether a write up to high has by then gone over a version with a base that lacks low. If low is 0, it lacks the version just below.
func (j *judge) wentUnnamed(low, high uint64, at record.Ms) bool {
	for n := 1; n < len(j.it.Versions); n++ {
		below, v := j.it.Versions[n-1].Number, j.it.Versions[n].Number
		w := j.madeBy(v)
		missed := func(op record.Op) bool {
			return op.Kind.Writes() && op.Sent <= at && (j.baseLacks(&op, cmp.Or(low, below)) || j.passesMiss(&op, cmp.Or(low, below))) && op.Sent <= j.writeOf(&op).acked &&
				(w == nil && j.writeOf(&op).lowest >= v || j.writeOf(&op) == w)
		}
		if below >= low && v <= high && slices.ContainsFunc(j.it.Ops, missed) {
			return true
		}
	}
	return false
}

// baseLacks reports whether a write's base is below a version. A number that no version has stands for the write
// that was waiting. If that is never saved, it names only its own base and what its device had by then.
func (j *judge) baseLacks(op *record.Op, version uint64) bool {
	if op.Min < version || j.it.Version(op.Min) != nil {
		return op.Min != 0 && op.Min < version
	} else if j.cameBackAfter(version, op) {
		return true
	}
	var last *record.Op
	for i := range j.it.Ops {
		if o := &j.it.Ops[i]; o.Kind.Writes() && o.Outcome != record.NotSaved && o.Sent < j.writeOf(op).firstSent && (last == nil || o.Sent > last.Sent) {
			last = o
		}
	}
	if last == nil || j.writeOf(last).acked != timeline.Never {
		return false
	}
	had := j.it.Held(last.Device, last.Sent)
	return (had == nil || had.Version < version) && j.baseLacks(last, version)
}

// cameBackAfter reports whether a version's write stood refused when another was first sent, and was saved only by a later repeat.
// It was not among the waiting writes then, for which that one's base stands.
func (j *judge) cameBackAfter(version uint64, op *record.Op) bool {
	made, sent := j.madeBy(version), j.writeOf(op).firstSent
	return made != nil && made.firstSent < sent && !slices.ContainsFunc(j.it.Ops, func(o record.Op) bool {
		return o.Kind.Writes() && j.writeOf(&o) == made && o.Sent <= sent && (o.Outcome != record.NotSaved || o.End > sent)
	})
}

// passesMiss reports whether a deletion was made over waiting writes, of which one was never saved and had to keep a version. The deletion does so in its place.
func (j *judge) passesMiss(deletion *record.Op, version uint64) bool {
	kept := j.madeBy(version)
	if deletion.Kind != record.Delete || deletion.Min <= version || j.it.Version(deletion.Min) != nil || kept == nil {
		return false
	}
	return slices.ContainsFunc(j.it.Ops, func(o record.Op) bool {
		if !o.Kind.Writes() || !o.Queued || o.Outcome == record.NotSaved {
			return false
		}
		w := j.writeOf(&o)
		return w.acked == timeline.Never && kept.firstSent <= w.firstSent && w.firstSent < j.writeOf(deletion).firstSent && j.baseLacks(&o, version)
	})
}

// sharedPause reports whether two writes have by then waited out one pause, and their device could not date the second.
func (j *judge) sharedPause(at record.Ms) bool {
	return slices.ContainsFunc(j.it.Ops, func(second record.Op) bool {
		return second.Unseen > 0 && second.Sent <= at && slices.ContainsFunc(j.it.Ops, func(first record.Op) bool {
			return first.Kind.Writes() && j.writeOf(&first) != j.writeOf(&second) && first.Sent <= second.Sent && first.Sent >= second.Sent-second.Unseen
		})
	})
}

// oneLine reports whether each version from low to high was a new write over the one before.
func (j *judge) oneLine(low, high uint64) bool {
	for n := 1; n < len(j.it.Versions); n++ {
		if parent, v := j.it.Versions[n-1].Number, j.it.Versions[n].Number; parent >= low && v <= high && !j.follows(v, parent) {
			return false
		}
	}
	return low == 0 || j.it.Version(low) != nil
}

// follows reports whether a version's write came to a disk that had the parent, and took its place there.
func (j *judge) follows(version, parent uint64) bool {
	w := j.madeBy(version)
	if w == nil || j.versionsOf(w)[0].Number != version {
		return false
	}
	spans := j.it.SpansOf(w.device)
	n := slices.IndexFunc(spans, func(s timeline.Span) bool { return s.Version == version })
	if n < 1 || spans[n-1].Version != parent || spans[n-1].End != timeline.Replaced {
		return false
	}
	since := w.firstSent
	if spans[n-1].Since > since { // it waited for the parent, which must then have been written here
		before := j.madeBy(parent)
		if before == nil || before.device != w.device {
			return false
		}
		since = min(since, before.firstSent)
	}
	d := &j.t.Device[w.device]
	return !d.LostDisk(since, spans[n].From) && !d.Damaged(j.it.Number, min(since, spans[n-1].Since), spans[n].From)
}

// versionsOf returns those that a write is known to have made, lowest first.
func (j *judge) versionsOf(w *attempts) []timeline.Version {
	return slices.DeleteFunc(slices.Clone(j.it.Versions), func(v timeline.Version) bool { return j.madeBy(v.Number) != w })
}
