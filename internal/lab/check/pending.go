package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// pendingLoss finds an owner whose disk was wiped before it could confirm a version. A pending
// body is not reported as pinned, but a backup can have had the version only from the disk that it was signed on.
func (j *judge) pendingLoss(version uint64) (loss, bool) {
	v := j.it.Version(version)
	reported := func(s timeline.Span) bool { return s.Version == version && s.Pinned && j.it.Owns(s.Device, s.From) }
	if v.Acked != timeline.Never || slices.ContainsFunc(j.it.Spans, reported) {
		return loss{}, false
	}
	write := j.unsettledWrite(v)
	if write == nil {
		return loss{}, false
	}
	signer := &j.t.Device[write.Device]
	for _, f := range signer.Faults {
		// After a rollback, nothing shows whether the body was still there.
		if f.At >= v.Seen && (f.Kind == record.Wipe || f.Kind == record.Become) && !signer.LostDisk(write.Sent, f.At-1) {
			held := timeline.Period{From: v.Seen, To: f.At}
			return loss{timeline.Span{Version: version, Period: held, Since: v.Seen, Device: write.Device}, f.At}, true
		}
	}
	return loss{}, false
}

// unsettledWrite returns the last write without a verdict that sent a version's body before the first sign of that version.
func (j *judge) unsettledWrite(v *timeline.Version) *record.Op {
	body, known := j.bodyOf[v.Number]
	for i := range slices.Backward(j.it.Ops) {
		op := &j.it.Ops[i]
		unsettled := op.Outcome == record.Unconfirmed || op.Outcome == record.Down
		if known && op.Kind.Writes() && unsettled && bodyOf(op) == body && op.Sent <= v.Seen {
			return op
		}
	}
	return nil
}
