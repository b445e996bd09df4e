package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	savedOverLater = rule{Survives, "saved-over-later"}
	latestNotOnTop = rule{Survives, "latest-not-on-top"}
)

// checkOvertaken finds a write that went above a later one, if only for a while, though one disk had met them both.
func (j *judge) checkOvertaken() {
	var latest *record.Op // of the saved writes below the version, the one that was first sent last
	saves := map[uint64]*record.Op{}
	for i := range j.it.Ops {
		if op := &j.it.Ops[i]; op.Outcome == record.Saved && saves[op.Version] == nil {
			saves[op.Version] = op
		}
	}
	for _, v := range j.it.Versions {
		if w := j.madeBy(v.Number); w != nil && latest != nil && j.metBefore(w, latest, max(v.Seen, latest.End)) {
			j.flag(savedOverLater, v.Seen, latest.Device, "made version %d of a write that had come before the one saved as version %d", v.Number, latest.Version)
		}
		if op := saves[v.Number]; op != nil && (latest == nil || j.writeOf(op).firstSent > j.writeOf(latest).firstSent) {
			latest = op
		}
	}
}

// metBefore reports whether the owner's disk could still tell at a time that a write had come before a saved one.
func (j *judge) metBefore(w *attempts, saved *record.Op, at record.Ms) bool {
	return w.firstEnd < j.writeOf(saved).firstSent && !j.writeOf(saved).maySeemBefore(w) && w.device == saved.Device &&
		j.t.Device[saved.Device].Intact(j.it.Number, w.firstSent, at) && j.soleOwner(saved.Device, w.firstSent)
}

// heldBefore reports whether the owner's last disk had a write's version before a saved write was first sent.
func (j *judge) heldBefore(w *attempts, saved *record.Op) bool {
	return slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool {
		return s.Device == saved.Device && s.From < j.writeOf(saved).firstSent && j.madeBy(s.Version) == w &&
			j.t.Device[s.Device].Intact(j.it.Number, s.From, j.t.End)
	})
}

// checkTop looks for a saved write that was first sent after the top version's.
func (j *judge) checkTop(top timeline.Version) {
	winner := j.madeBy(top.Number)
	if body, known := j.bodyOf[top.Number]; !known {
		return
	} else if winner == nil { // any of the deletions
		if winner = j.attempts[body]; j.savedAfter(winner.lastEnd) == nil {
			return
		}
	}
	const detail = "its write saved as version %d came after the one that ends on top, as version %d"
	op, repeated := j.savedAfter(winner.lastEnd), false
	if op == nil {
		op, repeated = j.savedAfter(winner.firstEnd), true
	}
	if op == nil {
		return
	}
	j.checkConflictTold(top, op)
	// An owner whose disk is whole knows the order. Otherwise it takes a holder of each write that knows its time.
	since := min(op.Sent, j.it.Version(op.Version).Acked) // a repeat may be answered for a version that was only got back
	if repeated {
		since = winner.firstSent
	}
	later := j.writeOf(op)
	// A write that has waited unsigned across a changed clock looks just like one on an old card that was put back,
	// unless the disk had met the other write by then.
	misdated := !j.metBefore(winner, op, j.t.End) && !j.heldBefore(winner, op) && slices.ContainsFunc(j.bends, func(b bend) bool {
		return b.device == op.Device && b.touches(later.firstSent, j.it.Version(op.Version).Seen) && j.lostTrack(later.firstSent)
	})
	switch {
	case later.maySeemBefore(winner):
		j.excuse(latestNotOnTop, op.End, op.Device, detail+"; both waited out one pause, which hid their order", op.Version, top.Number)
	case !j.soleOwner(op.Device, since) || !j.t.RunsAtEnd(op.Device):
		j.excuse(latestNotOnTop, op.End, op.Device, detail+"; it had a twin or was lost for good, so nobody knows their order", op.Version, top.Number)
	case j.t.Device[op.Device].Intact(j.it.Number, since, j.t.End) && !misdated, j.hasWitness(later, later) && j.hasWitness(winner, later):
		j.flag(latestNotOnTop, op.End, op.Device, detail, op.Version, top.Number)
	default:
		j.excuse(latestNotOnTop, op.End, op.Device, detail+"; each holder of one of them has lost its disk, or had its clock changed", op.Version, top.Number)
	}
}

// hasWitness reports whether a device that was bound to keep a write can still tell that it came no later than another:
// its disk is whole, and no wrong clock has touched the age that it has.
func (j *judge) hasWitness(w, later *attempts) bool {
	return slices.ContainsFunc(j.it.Spans, func(s timeline.Span) bool {
		made := j.madeBy(s.Version)
		if made == nil && j.it.Version(s.Version).Deletion {
			made = j.attempts[deletion]
		}
		return made == w && s.Pinned && j.t.Device[s.Device].Intact(j.it.Number, s.From, j.t.End) &&
			!slices.ContainsFunc(j.bends, func(b bend) bool {
				return b.touches(w.firstSent, s.From) || b.device == s.Device && b.touches(w.firstSent, j.t.End)
			})
	})
}

// savedAfter returns the last saved write that was first sent after a time, or nil.
func (j *judge) savedAfter(at record.Ms) *record.Op {
	for i := range slices.Backward(j.it.Ops) {
		if op := &j.it.Ops[i]; op.Outcome == record.Saved && j.writeOf(op).firstSent > at {
			return op
		}
	}
	return nil
}

// soleOwner reports whether no other device had the owner's name after a time.
func (j *judge) soleOwner(owner int32, from record.Ms) bool {
	for device, d := range j.t.Device {
		for _, s := range d.Sessions {
			if int32(device) != owner && s.RanAs(j.it.Owner) && s.To > from {
				return false
			}
		}
	}
	return true
}
