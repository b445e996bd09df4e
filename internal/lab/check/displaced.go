package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var displacedLost = rule{Survives, "displaced-lost"}

// checkDisplaced looks on the disks for each saved body that its owner wrote over without having seen it.
func (j *judge) checkDisplaced() {
	if !j.t.Inspected || len(j.it.Versions) < 2 {
		return
	}
	for _, v := range j.it.Versions[:len(j.it.Versions)-1] {
		if v.Acked == timeline.Never || j.mayBeDeletion(v.Number) || j.onAnyDisk(v.Number) {
			continue
		}
		if at, forgotten := j.forgottenAt(v.Number); forgotten && j.allWrittenAfter(j.it.Above(v.Number), at) {
			if backup := j.intactBackup(v.Number, at); backup != nil {
				j.judgeDisplaced(backup, at)
			}
		}
	}
}

// judgeDisplaced excuses a backup that was released in the millisecond of its owner's loss, and
// so before it, if the owner had not had the time to notice that its other backup was lost.
func (j *judge) judgeDisplaced(backup *timeline.Span, forgottenAt record.Ms) {
	const detail = "gave up version %d, which its owner wrote over without having seen it"
	at := j.it.Superseded(backup.Version)
	losses, _ := j.losses(backup.Version)
	if backup.To == forgottenAt && backup.End == timeline.Changed && j.lostBothTooSoon(losses) {
		j.excuse(displacedLost, at, backup.Device, detail+"; it was released as surplus, and both other holders lost it without 60 s to make a new backup", backup.Version)
	} else {
		j.flag(displacedLost, at, backup.Device, detail, backup.Version)
	}
}

// forgottenAt returns when a version last left its owner, if it only ever did so with a whole disk.
func (j *judge) forgottenAt(version uint64) (at record.Ms, forgotten bool) {
	at = timeline.Always
	for _, s := range j.it.Spans {
		if s.Version != version || !j.it.Owns(s.Device, s.From) || s.End == timeline.Changed {
			continue
		}
		wentWithIt := func(session timeline.Session) bool { return session.DiskLost == s.To }
		if s.End != timeline.Lost || !slices.ContainsFunc(j.t.Device[s.Device].Sessions, wentWithIt) {
			return 0, false
		}
		at, forgotten = max(at, s.To), true
	}
	return at, forgotten
}

// allWrittenAfter reports whether none of the versions can have been signed by a time.
func (j *judge) allWrittenAfter(versions []timeline.Version, at record.Ms) bool {
	return !slices.ContainsFunc(versions, func(v timeline.Version) bool {
		body, known := j.bodyOf[v.Number]
		return !known || j.attempts[body].firstSent <= at+j.t.Lag
	})
}

// intactBackup returns the longest lasting of a version's backups at a time, or nil. Any of
// them may have been the one to keep it, so none must have had harm done to its disk.
func (j *judge) intactBackup(version uint64, at record.Ms) (backup *timeline.Span) {
	for i := range j.it.Spans {
		s := &j.it.Spans[i]
		if s.Version != version || !s.Pinned || s.To < at || j.it.Owns(s.Device, s.From) {
			continue
		}
		if !j.t.Device[s.Device].Intact(j.it.Number, s.From, j.t.End) {
			return nil
		}
		if s.From <= at && (backup == nil || s.To >= backup.To) {
			backup = s
		}
	}
	return backup
}
