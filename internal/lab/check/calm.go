package check

import (
	"fmt"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	outdatedAtEnd   = rule{Converged, "outdated-at-end"}
	unreadableAtEnd = rule{Converged, "unreadable-at-end"}
	aloneAtEnd      = rule{Survives, "one-holder-at-end"}
	latestNotOnTop  = rule{Survives, "latest-not-on-top"}
)

// checkCalm makes sure that after a calm ending the owner's latest save is the
// one version in use, and is on two devices.
func (j *judge) checkCalm() {
	top := j.it.Versions[len(j.it.Versions)-1]
	holders := map[int32]bool{}
	for _, device := range j.it.Holders {
		s := j.it.Held(device, j.t.End)
		if s == nil || j.t.Device[device].Halted.Touch(j.t.End, j.t.End) {
			continue
		}
		if s.Version < top.Number && !s.Retired {
			j.flag(outdatedAtEnd, j.t.End, device, "would serve version %d, not version %d", s.Version, top.Number)
		} else if s.Version == top.Number && (!j.t.Inspected || j.mayBeDeletion(top.Number)) {
			holders[device] = true
		}
	}
	for _, b := range j.it.Bodies {
		if b.Version == top.Number {
			holders[b.Device] = true
		}
	}
	if len(holders) < 2 {
		detail := fmt.Sprintf("version %d is on %d of the two devices that it needs", top.Number, len(holders))
		finding := Finding{aloneAtEnd.promise, aloneAtEnd.name, j.t.End, j.it.Owner, j.it.Number, detail}
		j.lone = append(j.lone, loneVersion{finding, holders, j.sealedBytes(top.Number), j.it.Owner})
	}
	for i := range j.it.Ops {
		if op := &j.it.Ops[i]; op.Kind == record.Audit && op.Version != top.Number {
			j.flag(unreadableAtEnd, op.End, op.Device, "answered %s (version %d) where version %d was due", op.Outcome, op.Version, top.Number)
		}
	}
	j.checkTop(top)
	j.countBound(top.Number)
}

// checkTop looks for a saved write that began after the top version's had ended.
func (j *judge) checkTop(top timeline.Version) {
	body, known := j.bodyOf[top.Number]
	if !known {
		return
	}
	winner := j.attempts[body]
	for i := range slices.Backward(j.it.Ops) {
		op := &j.it.Ops[i]
		if op.Outcome != record.Saved || j.attempts[bodyOf(op)].firstSent <= winner.lastEnd {
			continue
		}
		const detail = "its write saved as version %d came after the one that ends on top, as version %d"
		if j.t.Device[op.Device].Intact(j.it.Number, op.Sent, j.t.End) && j.soleOwner(op.Device, op.Sent) {
			j.flag(latestNotOnTop, op.End, op.Device, detail, op.Version, top.Number)
		} else {
			j.excuse(latestNotOnTop, op.End, op.Device, detail+"; it lost its disk again or had a twin, so nobody knows their order", op.Version, top.Number)
		}
		return
	}
}

// soleOwner reports whether a device ran to the end, and no other had the owner's name after a time.
func (j *judge) soleOwner(owner int32, from record.Ms) bool {
	for device, d := range j.t.Device {
		for _, s := range d.Sessions {
			if int32(device) != owner && s.Identity == j.it.Owner && s.To > from {
				return false
			}
		}
	}
	return !j.t.Device[owner].Halted.Touch(j.t.End, j.t.End)
}
