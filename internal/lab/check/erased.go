package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// keptMs is how long what an undated write has replaced or deleted may stay, in case that write was a repeat.
const keptMs = 24 * 3600 * 1000

// requestLagMs is how long a request may have been on its way, which its client cannot count.
const requestLagMs = 2000

// checkErased looks on the disks for bytes below a deletion that the device has held for a minute.
func (j *judge) checkErased() {
	from := j.t.End - convergeMs - j.t.Lag
	for _, b := range j.it.Bodies {
		d := &j.t.Device[b.Device]
		deletes := func(s timeline.Span) bool { return s.Version > b.Version && j.it.Version(s.Version).Deletion }
		if heldThroughout(j.it.SpansAfter(b.Device, from), from, j.t.End, deletes) && !j.mayBeDeletion(b.Version) &&
			!d.Halted.Touch(from, j.t.End) && !d.BadDisk.Touch(from, j.t.End) && !j.mayBeDisplaced(b.Version, j.it.Held(b.Device, from).Version) && !j.keptForARepeat(b, from) {
			j.flag(notErased, j.t.End, b.Device, "has version %d of a deleted item on its disk", b.Version)
		}
	}
}

// keptForARepeat reports whether a body must still be on this disk at a time: every write from it up to the
// deletion may have been a repeat, and it is no mere copy.
func (j *judge) keptForARepeat(b record.Body, at record.Ms) bool {
	deleted := j.it.Held(b.Device, at).Version
	for _, v := range j.it.Above(b.Version) {
		if v.Number <= deleted && !j.mayBeUndated(v) {
			return false
		}
	}
	return at < j.it.Version(deleted).Seen+keptMs && b.SetAside
}

// mayBeUndated reports whether a write without a date can have made a version. An edit that was first
// sent before its owner's start counts as one, since a disk that has gone may have saved it.
func (j *judge) mayBeUndated(v timeline.Version) bool {
	body, known := j.bodyOf[v.Number]
	return slices.ContainsFunc(j.it.Ops, func(op record.Op) bool {
		unsettled := op.Outcome == record.Unconfirmed || op.Outcome == record.Down
		made := op.Outcome == record.Saved && op.Version == v.Number || unsettled && op.Sent <= v.Seen && (!known || bodyOf(&op) == body)
		if !made || !op.Kind.Writes() {
			return false
		}
		d := &j.t.Device[op.Device]
		oldRepeat := op.Age > 1 && op.Sent-op.Age < max(d.Session(op.End).From, 0)+requestLagMs
		waitedOutAStart := op.Queued && op.Outcome == record.Unconfirmed && d.SessionAt(op.End) != d.SessionAt(v.Seen)
		return op.Age == 0 || op.Kind == record.Write && (oldRepeat || waitedOutAStart)
	})
}
