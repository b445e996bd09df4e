package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	displacedLost  = rule{Survives, "displaced-lost"}
	displacedAlone = rule{Survives, "displaced-on-one-disk"}
)

// checkDisplaced looks on the disks for each saved body that its owner wrote over without having seen it.
// After a calm it is on two.
func (j *judge) checkDisplaced() {
	if !j.t.Inspected || len(j.it.Versions) < 2 {
		return
	}
	for _, v := range j.it.Versions[:len(j.it.Versions)-1] {
		if v.Acked == timeline.Never || j.mayBeDeletion(v.Number) || j.wasSavedAgain(v.Number) {
			continue
		}
		at, forgotten := j.forgottenAt(v.Number)
		if !forgotten || !j.allWrittenAfter(j.it.Above(v.Number), at) || j.wasRepeatedUnread(v.Number, at) {
			continue
		}
		var holders []int32
		for _, b := range j.it.Bodies {
			if b.Version == v.Number {
				holders = append(holders, b.Device)
			}
		}
		switch backup := j.intactBackup(v.Number, at); {
		case backup == nil:
		case len(holders) == 0:
			j.judgeDisplaced(backup, at)
		case len(holders) == 1 && j.t.Calm && j.survived(j.it.Versions[len(j.it.Versions)-1].Number) && j.t.RunsAtEnd(holders[0]) && j.t.RunsAtEnd(j.it.Owner):
			finding := j.finding(displacedAlone, j.t.End, holders[0], "has the only body of version %d, which its owner wrote over without having seen it", v.Number)
			lone := j.placed(v.Number, holders)
			if links := j.t.Links(j.t.SecondOf(j.t.End) - 1); !links.Good(holders[0], lone.owner) {
				lone.owner = -1 // only a neighbour can take it
			}
			j.lone = append(j.lone, loneVersion{finding, lone})
		}
	}
}

// wasSavedAgain reports whether another version with the same body accounts for this one: it is
// higher, and so judged itself, or is on a disk, or is one that its owner never forgot.
func (j *judge) wasSavedAgain(version uint64) bool {
	body, known := j.bodyOf[version]
	return known && slices.ContainsFunc(j.it.Versions, func(v timeline.Version) bool {
		if v.Number == version || j.bodyOf[v.Number] != body {
			return false
		}
		_, forgotten := j.forgottenAt(v.Number)
		return v.Number > version || j.onAnyDisk(v.Number) || !forgotten
	})
}

// wasRepeatedUnread reports whether an owner that forgot a version has since kept another whose body nobody saw,
// when the only write that it had left without a verdict was a repeat of the forgotten one.
func (j *judge) wasRepeatedUnread(version uint64, forgottenAt record.Ms) bool {
	return slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool {
		_, known := j.bodyOf[s.Version]
		_, forgotten := j.forgottenAt(s.Version)
		if known || forgotten || !s.Pinned || !j.it.Owns(s.Device, s.From) {
			return false
		}
		unsettled := map[record.Digest]bool{}
		for i := range j.it.Ops {
			op := &j.it.Ops[i]
			if op.Kind.Writes() && op.Outcome == record.Unconfirmed && forgottenAt < op.Sent && op.Sent <= j.it.Version(s.Version).Seen {
				unsettled[bodyOf(op)] = true
			}
		}
		return len(unsettled) == 1 && unsettled[j.bodyOf[version]]
	})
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
