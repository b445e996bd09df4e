package check

import (
	"math"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	conflictUntold   = rule{Survives, "conflict-untold"}
	needlessConflict = rule{Survives, "needless-conflict"}
	erasedUnnamed    = rule{Survives, "erased-unnamed"}
)

// checkConflictTold makes sure that an earlier write which ends on top of a saved one is flagged to every final reader.
// Only the loss of the later write, with every disk that was bound to keep it, leaves nothing to tell of.
func (j *judge) checkConflictTold(top timeline.Version, later *record.Op) {
	kept := slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool {
		return s.Version == later.Version && s.Pinned && s.End != timeline.Changed && j.t.RunsAtEnd(s.Device) && j.t.Device[s.Device].Intact(j.it.Number, s.From, j.t.End)
	})
	for i := range j.it.Ops {
		if op := &j.it.Ops[i]; kept && op.Kind == record.Audit && op.Version == top.Number && op.Told != record.OfConflict {
			j.flag(conflictUntold, op.End, op.Device, "served version %d as no conflict, though version %d was written later", top.Number, later.Version)
			return
		}
	}
}

// checkNeedlessConflicts finds a reader that is told of a fork, though one whole disk has signed every version, each over one that it named.
func (j *judge) checkNeedlessConflicts() {
	for i := range j.it.Ops {
		if op := &j.it.Ops[i]; op.Told != 0 && !j.lostTrack(op.End) && !j.sharedPause(op.End) && !j.wentUnnamed(0, math.MaxUint64, op.End) {
			j.flag(needlessConflict, op.End, op.Device, "told of a displaced version, though the owner's disk is whole")
			return
		}
	}
}

// checkUnnamed finds a saved body that is gone from a whole owner's disks, though the next write was made over an earlier version.
func (j *judge) checkUnnamed() {
	for n := 1; n < len(j.it.Versions) && j.t.Inspected && !j.lostTrack(j.t.End); n++ {
		below, v := j.it.Versions[n-1].Number, j.it.Versions[n]
		lost, w := j.madeBy(below), j.madeBy(v.Number)
		isItsBody := func(b record.Body) bool { return b.Version == below || j.madeBy(b.Version) == lost } // which may have been signed again
		if lost != nil && w != nil && lost != w && lost.acked != timeline.Never && j.t.RunsAtEnd(w.device) &&
			!j.mayName(w, below) && !j.mayBeDeletion(below) && !slices.ContainsFunc(j.it.Bodies, isItsBody) && !j.mayBeSignedAgain(n-1) {
			j.flag(erasedUnnamed, v.Seen, w.device, "erased version %d by version %d, whose base lacks it", below, v.Number)
		}
	}
}

// mayName reports whether a write may have named a version. A base that is no version may stand for that one's write while it waited.
func (j *judge) mayName(w *attempts, version uint64) bool {
	return slices.ContainsFunc(j.it.Ops, func(op record.Op) bool {
		return op.Kind.Writes() && j.writeOf(&op) == w && (op.Min >= version || op.Min != record.OverNothing && j.it.Version(op.Min) == nil) && !j.cannotStandFor(version, &op)
	})
}

// cannotStandFor reports whether a write's base is of a time when neither a version's write was waiting, nor any that may have been made over that.
func (j *judge) cannotStandFor(version uint64, op *record.Op) bool {
	if op.Min == 0 || op.Min >= version && j.it.Version(op.Min) != nil || !j.cameBackAfter(version, op) {
		return false
	}
	made, sent := j.madeBy(version), j.writeOf(op).firstSent
	waitedUntil := made.firstSent
	for grew := true; grew; {
		grew = false
		for i := range j.it.Ops {
			o := &j.it.Ops[i]
			if !o.Kind.Writes() || o.Sent > sent || j.writeOf(o) == j.writeOf(op) {
				continue
			} else if first := j.writeOf(o).firstSent; first < made.firstSent || first > waitedUntil {
				continue
			} else if o.Outcome != record.NotSaved {
				return false
			} else if o.End > waitedUntil {
				waitedUntil, grew = o.End, true
			}
		}
	}
	return waitedUntil < sent
}

// mayBeSignedAgain reports whether the nth version may have been put back on top under a new number, and so have been named by that.
// An owner does so when it has forgotten the write before, and has saved that one's repeat.
func (j *judge) mayBeSignedAgain(n int) bool {
	if n == 0 || j.madeBy(j.it.Versions[n-1].Number) == nil {
		return false
	}
	before := j.versionsOf(j.madeBy(j.it.Versions[n-1].Number))
	repeat := before[len(before)-1].Number
	next := slices.IndexFunc(j.it.Versions, func(v timeline.Version) bool { return v.Number > repeat })
	if next <= n+1 {
		return false
	}
	again := j.it.Versions[next]
	if w := j.madeBy(again.Number); w != nil {
		return w == j.madeBy(j.it.Versions[n].Number) // and it is judged under its new number
	}
	// Nothing else judges a version whose body nobody has seen. So no unanswered write may account for it, and the next must name it.
	mayHaveMade := func(op record.Op) bool {
		return op.Kind.Writes() && op.Sent <= again.Seen && j.writeOf(&op).signed() && j.writeOf(&op).acked == timeline.Never
	}
	return !slices.ContainsFunc(j.it.Ops, mayHaveMade) && next+1 < len(j.it.Versions) && j.mayName(j.madeBy(j.it.Versions[next+1].Number), again.Number)
}
