package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	unreportedCopy = rule{Holdings, "unreported-copy"}
	falseCopy      = rule{Holdings, "false-copy"}
	notOnDisk      = rule{Holdings, "not-on-disk"}
)

// checkAnswers holds what devices answered against what they said they held.
// Most of the checks stand on those reports.
func (j *judge) checkAnswers() {
	for i := range j.it.Ops {
		op := &j.it.Ops[i]
		if op.Served() {
			j.checkServed(op)
		} else if op.Kind == record.Probe && op.Outcome != record.Down && op.Outcome != record.CatchingUp {
			j.checkRefused(op)
		}
	}
}

// steady returns the span that a device was in for the whole of a read, or nil.
func (j *judge) steady(op *record.Op) *timeline.Span {
	from, until := op.Sent-j.t.Lag-1, j.t.ReportedBy(op.Device, op.End)
	d := &j.t.Device[op.Device]
	// A report may be missing around a restart and at the end of the run.
	session := d.Session(from)
	if s := j.it.Held(op.Device, from); s != nil && min(s.To, session.To, j.t.End) > until && session.Reported <= from {
		return s
	}
	return nil
}

func (j *judge) checkServed(op *record.Op) {
	until := j.t.ReportedBy(op.Device, op.End)
	for _, s := range j.it.SpansAfter(op.Device, op.Sent-j.t.Lag-1) {
		if s.From > until {
			break
		}
		if s.Version == op.Version && s.OnOffer() {
			return // checkConverged judges the span
		}
	}
	j.checkLateAnswer(op)
	d := &j.t.Device[op.Device]
	if s := j.steady(op); s != nil && s.Retired && s.Version >= op.Version {
		j.flag(servedSuperseded, op.End, op.Device, "served version %d, which it knew to be superseded", op.Version)
	} else if s != nil && s.Withheld && s.Version == op.Version {
		j.flag(unreportedCopy, op.End, op.Device, "served version %d, which it had reported as withheld", op.Version)
	} else if op.Kind == record.Probe && op.Outcome == record.OK && min(d.Session(op.Sent).To, j.t.End) > until {
		j.flag(unreportedCopy, op.End, op.Device, "answered a spot check with version %d, which it had not reported", op.Version)
	}
}

func (j *judge) checkRefused(op *record.Op) {
	s, d := j.steady(op), &j.t.Device[op.Device]
	if s != nil && !s.Retired && !(s.PutAway && op.Outcome == record.Archived) && s.Version >= op.Min && !j.mayBeSpoilt(s, op.End) && !d.BadDisk.Touch(timeline.Always, op.End) {
		j.flag(falseCopy, op.End, op.Device, "reported version %d, but answered a spot check with %s", s.Version, op.Outcome)
	}
}

// checkDisks looks on the disks for what devices held at the end. Real
// processes are left out, because they work on while the lab stops them.
func (j *judge) checkDisks() {
	if !j.t.Inspected || j.t.Live {
		return
	}
	for _, device := range j.it.Holders {
		s, d := j.it.Held(device, j.t.End), &j.t.Device[device]
		last := d.Sessions[len(d.Sessions)-1]
		if s != nil && last.To == timeline.Never && last.Reported != timeline.Never && !j.mayBeDeletion(s.Version) &&
			!j.onDisk(device, s.Version) && !j.mayBeSpoilt(s, j.t.End) {
			j.flag(notOnDisk, j.t.End, device, "reported version %d, which is not on its disk", s.Version)
		}
	}
}

// mayBeSpoilt reports whether a device may not know yet that its bytes are bad.
// It finds out when it uses them, and a power loss may tear any copy that is not pinned.
func (j *judge) mayBeSpoilt(s *timeline.Span, at record.Ms) bool {
	d := &j.t.Device[s.Device]
	session := d.SessionAt(at)
	return s.Damaged <= at || !s.Pinned && session > 0 && s.Since <= d.Sessions[session].Reported+j.t.Lag
}

func (j *judge) onDisk(device int32, version uint64) bool {
	return slices.ContainsFunc(j.it.Bodies, func(b record.Body) bool { return b.Device == device && b.Version == version })
}

func (j *judge) onAnyDisk(version uint64) bool {
	return slices.ContainsFunc(j.it.Bodies, func(b record.Body) bool { return b.Version == version })
}

// mayBeDeletion reports whether a version may have no body to find on a disk.
func (j *judge) mayBeDeletion(version uint64) bool {
	if body, known := j.bodyOf[version]; known {
		return body == deletion
	}
	return j.attempts[deletion] != nil
}
