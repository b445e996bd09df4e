package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// pendingLoss finds an owner whose disk was lost before it could confirm a version. A pending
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
	hadIt, spans := write.Sent, j.it.SpansOf(write.Device)
	if n := slices.IndexFunc(spans, func(s timeline.Span) bool { return s.Version == version }); n >= 0 && !spans[n].Fetched {
		hadIt = max(hadIt, spans[n].From) // so any rollback until then had kept it
	}
	at, lost := j.t.Device[write.Device].Forgot(j.attempts[bodyOf(write)].firstSent, hadIt)
	if !lost {
		return loss{}, false
	}
	since := min(v.Seen, at) // the backup may finish from overheard pieces once the owner has forgotten it
	return loss{timeline.Span{Version: version, Period: timeline.Period{From: since, To: at}, Since: since, Device: write.Device}, at}, true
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
