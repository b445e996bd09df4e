package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	letGoEarly  = rule{Survives, "let-go-early"}
	versionLost = rule{Survives, "version-lost"}
)

// checkBackups finds an owner or a backup that let go of a version that still depended on it.
func (j *judge) checkBackups() {
	for i := range j.it.Spans {
		s := &j.it.Spans[i]
		if !s.Pinned || s.End == timeline.Open || s.End == timeline.Lost || s.End == timeline.Changed && j.it.Spans[i+1].Pinned {
			continue
		}
		if j.it.Superseded(s.Version) <= s.To+j.t.Lag {
			continue
		}
		if j.it.Owns(s.Device, s.From) {
			j.flag(letGoEarly, s.To, s.Device, "the owner's body of version %d was %s, with no newer version saved", s.Version, s.End)
		} else if !j.takenOver(s) {
			j.flag(letGoEarly, s.To, s.Device, "the backup of version %d was %s, with no newer version saved and nobody to take it over", s.Version, s.End)
		}
	}
}

// takenOver reports whether two other devices were bound to keep a backup's
// version when it ended. One that has lost its disk counts: nobody may know yet.
func (j *judge) takenOver(backup *timeline.Span) bool {
	keepers := 0
	for _, device := range j.it.Holders {
		keeps := func(s timeline.Span) bool {
			return s.Pinned && s.Version == backup.Version && s.From <= j.t.ReportedBy(device, backup.To) &&
				(s.To > backup.To || s.End == timeline.Lost)
		}
		if device != backup.Device && slices.ContainsFunc(j.it.SpansOf(device), keeps) {
			keepers++
		}
	}
	// An owner reports nothing until it hears that its backup is made.
	ownerReported := slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool {
		return s.Version == backup.Version && s.From <= backup.To && j.it.Owns(s.Device, s.From)
	})
	return keepers >= 2 || keepers == 1 && !ownerReported
}

// checkSurvival finds versions that were on no disk before a higher one came.
// It reports whether the highest one survived.
func (j *judge) checkSurvival() (survived bool) {
	for _, v := range j.it.Versions {
		if survived = j.survived(v.Number) && !j.lostUntilTheEnd(v.Number); !survived {
			j.judgeLoss(v.Number)
		}
	}
	return survived
}

// lostUntilTheEnd reports whether two quick losses had left the highest version on no device when a final
// read began. It may still come back by luck, from pieces that several devices had overheard.
func (j *judge) lostUntilTheEnd(version uint64) bool {
	onNoDevice := func(op record.Op) bool {
		return op.Kind == record.Audit && !slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool {
			return s.Version == version && s.From <= op.Sent && s.To >= op.Sent
		})
	}
	if len(j.it.Above(version)) > 0 || !slices.ContainsFunc(j.it.Ops, onNoDevice) {
		return false
	}
	losses, _ := j.losses(version)
	return j.lostBothTooSoon(losses)
}

func (j *judge) survived(version uint64) bool {
	if j.onAnyDisk(version) {
		return true
	}
	needed := j.it.Superseded(version)
	if needed == timeline.Never && j.t.Inspected && !j.mayBeDeletion(version) {
		// A real process may have saved one more version as it was stopped.
		return slices.ContainsFunc(j.it.Bodies, func(b record.Body) bool { return j.t.Live && b.Version > version })
	}
	for i := range j.it.Spans {
		if s := &j.it.Spans[i]; s.Version == version && s.To >= needed-j.t.Lag {
			return true
		}
	}
	return false
}

// loss is the end of a span that was bound to keep a version.
type loss struct {
	timeline.Span
	at record.Ms // when the bytes went; damage is found only later, at To
}

// losses lists a version's, the latest first, and counts the devices that were ever bound to keep it.
func (j *judge) losses(version uint64) (losses []loss, keepers int) {
	bound := map[int32]bool{}
	for _, s := range j.it.Spans {
		if s.Version != version || !s.Pinned {
			continue
		}
		bound[s.Device] = true
		if s.End == timeline.Lost || s.End == timeline.Open && s.Damaged != timeline.Never {
			losses = append(losses, loss{s, min(s.To, max(s.Damaged, s.Since))})
		}
	}
	slices.SortStableFunc(losses, latestFirst)
	return losses, len(bound)
}

func latestFirst(a, b loss) int { return int(b.at) - int(a.at) }

// lastBut returns the latest of the losses that is not a device's own.
func lastBut(losses []loss, device int32) (loss, bool) {
	if n := slices.IndexFunc(losses, func(l loss) bool { return l.Device != device }); n >= 0 {
		return losses[n], true
	}
	return loss{}, false
}

// lastTwo returns the latest losses of the last two devices to have any.
func lastTwo(losses []loss) (first, second loss, found bool) {
	if len(losses) > 0 {
		second = losses[0]
		first, found = lastBut(losses, second.Device)
	}
	return first, second, found
}

func (j *judge) judgeLoss(version uint64) {
	losses, keepers := j.losses(version)
	if keepers < 2 {
		return // never saved, or checkSaved has found it
	}
	first, second, twice := lastTwo(losses)
	if !twice {
		j.flag(versionLost, min(j.it.Superseded(version), j.t.End), j.it.Owner,
			"version %d is on no disk, though at most one of its holders lost a disk", version)
		return
	}
	const detail = "lost the last body of version %d, after device %d lost the other at %.3f s"
	if j.hadTimeBetween(first, second) {
		j.flag(versionLost, second.at, second.Device, detail+", and had had 60 s to make a new backup", version, first.Device, first.at.Seconds())
	} else {
		j.excuse(versionLost, second.at, second.Device, detail+", without 60 s to make a new backup", version, first.Device, first.at.Seconds())
	}
}

// lostBothTooSoon reports whether the last two holders lost a version without the time for a new backup in between.
func (j *judge) lostBothTooSoon(losses []loss) bool {
	first, second, twice := lastTwo(losses)
	return twice && !j.hadTimeBetween(first, second)
}

func (j *judge) hadTimeBetween(first, second loss) bool {
	return j.hadTime(second.Device, first.Span, max(first.To, second.Since), second.at)
}
