package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	outdatedAtEnd   = rule{Converged, "outdated-at-end"}
	unreadableAtEnd = rule{Converged, "unreadable-at-end"}
	aloneAtEnd      = rule{Survives, "one-holder-at-end"}
)

// checkCalm makes sure that after a calm ending the owner's latest save is the
// one version in use, and is pinned on two devices. Copies do not count: they
// may be evicted, and the final reads leave one on every device.
func (j *judge) checkCalm() {
	top := j.it.Versions[len(j.it.Versions)-1]
	var holders []int32
	for _, device := range j.it.Holders {
		s := j.it.Held(device, j.t.End)
		if s == nil || !j.t.RunsAtEnd(device) {
			continue
		}
		if s.Version < top.Number && !s.Retired {
			j.flag(outdatedAtEnd, j.t.End, device, "would serve version %d, not version %d", s.Version, top.Number)
		} else if s.Version == top.Number && s.Pinned && (!j.t.Inspected || j.mayBeDeletion(top.Number) || j.onDisk(device, top.Number)) {
			holders = append(holders, device)
		}
	}
	if len(holders) < 2 {
		j.judgeLone(top.Number, holders)
	}
	for i := range j.it.Ops {
		if op := &j.it.Ops[i]; op.Kind == record.Audit && op.Version != top.Number {
			j.judgeFinalRead(op, top.Number)
		}
	}
	j.checkTop(top)
	j.countBound(top.Number, holders)
}

// judgeFinalRead flags a read that did not get the version that was due. One that
// could not fetch it may have had no room, which is judged once all items are known.
func (j *judge) judgeFinalRead(op *record.Op, due uint64) {
	finding := j.finding(unreadableAtEnd, op.End, op.Device, "answered %s (version %d) where version %d was due", op.Outcome, op.Version, due)
	// A deletion travels as news, and an older body lets a small delta do.
	if op.Outcome.Unfetched() && !j.mayBeDeletion(due) && !j.it.Owns(op.Device, op.Sent) && j.it.Held(op.Device, op.Sent) == nil {
		j.missed = append(j.missed, missedRead{finding, op.Sent, j.sealedBytes(due)})
	} else {
		j.broken.add(finding)
	}
}

// judgeLone excuses a version that lacks a holder if nobody had the time to make
// a new backup. Whether anybody had the room is judged once all items are known.
func (j *judge) judgeLone(version uint64, holders []int32) {
	const detail = "version %d is pinned on %d of the two devices that it needs"
	losses, _ := j.losses(version)
	if lost, found := j.pendingLoss(version); found {
		losses = append(losses, lost)
	}
	for n, lost := range losses {
		if lost.End == timeline.Open && len(holders) == 1 { // damage that nobody has found counts from the end, whichever fault may have done it
			losses[n].at = j.t.End
		}
	}
	slices.SortStableFunc(losses, latestFirst)
	if len(holders) == 0 {
		if j.lostBothTooSoon(losses) && !j.ownerRunsAtEnd() {
			j.excuse(aloneAtEnd, j.t.End, j.it.Owner, detail+"; both lost it without 60 s to make a new backup, and no owner is left to pin a copy", version, 0)
			return
		}
	} else if lost, found := lastBut(losses, holders[0]); found && j.unnoticed(lost, holders[0]) {
		j.excuse(aloneAtEnd, j.t.End, j.it.Owner, detail+"; device %d lost it, and the other has not had 60 s since it could know", version, 1, lost.Device)
		return
	}
	finding := j.finding(aloneAtEnd, j.t.End, j.it.Owner, detail, version, len(holders))
	j.lone = append(j.lone, loneVersion{finding, j.placed(version, holders)})
}

// ownerRunsAtEnd reports whether some device could have got the item back from a copy.
func (j *judge) ownerRunsAtEnd() bool {
	for device := range int32(j.t.Devices) {
		if j.it.Owns(device, j.t.End) && j.t.RunsAtEnd(device) {
			return true
		}
	}
	return false
}

// unnoticed reports whether a survivor has yet to have its 60 s since it could know of a loss.
func (j *judge) unnoticed(lost loss, survivor int32) bool {
	from := min(lost.To, j.t.End)
	return j.t.End-from < (silenceSeconds+repairSeconds)*1000 && !j.hadTime(survivor, lost.Span, from, j.t.End)
}
