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
