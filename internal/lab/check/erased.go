package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// namedWrites is how many earlier writes a version names.
const namedWrites = 15

// checkErased looks on the disks for bytes below a deletion that the device has held for a minute.
func (j *judge) checkErased() {
	from := j.t.End - convergeMs - j.t.Lag
	for _, b := range j.it.Bodies {
		d := &j.t.Device[b.Device]
		deletes := func(s timeline.Span) bool { return s.Version > b.Version && j.it.Version(s.Version).Deletion }
		if heldThroughout(j.it.SpansAfter(b.Device, from), from, j.t.End, deletes) && !j.mayBeDeletion(b.Version) &&
			!d.Halted.Touch(from, j.t.End) && !d.BadDisk.Touch(from, j.t.End) && !j.mayBeDisplaced(b.Version, j.it.Held(b.Device, from).Version) {
			j.judgeLeftBody(b)
		}
	}
}

// judgeLeftBody excuses a conflict that a new disk could not avoid: the write over the body named no base, and may have
// been resent from further back than the body's commit names. Every final reader must be told.
func (j *judge) judgeLeftBody(b record.Body) {
	const detail = "has version %d of a deleted item on its disk"
	above := j.it.Above(b.Version)
	baseless := slices.ContainsFunc(j.it.Ops, func(op record.Op) bool {
		return op.Outcome == record.Saved && op.Version == above[0].Number && op.Min < b.Version && j.lostTrack(op.End)
	})
	untold := slices.ContainsFunc(j.it.Ops, func(op record.Op) bool { return op.Kind == record.Audit && op.Served() && op.Told == 0 })
	if b.SetAside && baseless && !untold && len(j.it.Versions)-len(above) > namedWrites {
		j.excuse(notErased, j.t.End, b.Device, detail+"; the write over it may have been resent", b.Version)
	} else {
		j.flag(notErased, j.t.End, b.Device, detail, b.Version)
	}
}
