package check

import (
	"math"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// attempts sums up the requests that sent one body: a write and its repeats.
type attempts struct {
	firstSent record.Ms
	unseen    record.Ms // as in record.Op, the most of any of them
	firstEnd  record.Ms
	lastEnd   record.Ms // Never if a device may still be working on one
	acked     record.Ms // of the first "saved", or Never
	lowest    uint64    // of the versions that "saved" came with
	open      int       // how many ended without a verdict
	refused   int
	device    int32
}

// sending tells deletions apart, which have no body to do that.
type sending struct {
	first  record.Ms
	client int32
}

// signed reports whether a commit may exist.
func (a *attempts) signed() bool { return a.open > 0 || a.acked != timeline.Never }

// maySeemBefore reports whether a write came in the same pause as an earlier one, and its device could not date it.
func (a *attempts) maySeemBefore(earlier *attempts) bool {
	return a.unseen > 0 && a.firstSent-a.unseen <= earlier.firstSent
}

func (j *judge) noteAttempt(op *record.Op) {
	addAttempt(j.attempts, bodyOf(op), op)
	if op.Kind == record.Delete {
		addAttempt(j.deletions, sending{op.Start, op.Client}, op)
	}
	if op.Outcome == record.Saved {
		j.pair("saved", op.Version, bodyOf(op), op.End, op.Device)
	}
}

func addAttempt[Key comparable](all map[Key]*attempts, key Key, op *record.Op) {
	a := all[key]
	if a == nil {
		a = &attempts{firstSent: op.Sent, firstEnd: op.End, acked: timeline.Never, lowest: math.MaxUint64, device: op.Device}
		all[key] = a
	}
	a.firstSent, a.lastEnd = min(a.firstSent, op.Sent), max(a.lastEnd, op.End)
	a.unseen = max(a.unseen, op.Unseen)
	switch op.Outcome {
	case record.Saved:
		a.acked, a.lowest = min(a.acked, op.End), min(a.lowest, op.Version)
		if initial(op) {
			a.firstSent, a.acked = -op.Age, -op.Age
		}
	case record.NotSaved:
		a.refused++
	case record.Unconfirmed:
		a.open++
	default:
		a.open++
		a.lastEnd = timeline.Never
	}
}

// writeOf returns the write that a request is part of.
func (j *judge) writeOf(op *record.Op) *attempts {
	if op.Kind == record.Delete {
		return j.deletions[sending{op.Start, op.Client}]
	}
	return j.attempts[op.Digest]
}

// madeBy returns the write that made a version, or nil if the records do not tell.
func (j *judge) madeBy(version uint64) *attempts {
	body, known := j.bodyOf[version]
	if !known {
		return nil
	}
	if body != deletion {
		return j.attempts[body]
	}
	if n := slices.IndexFunc(j.it.Ops, func(op record.Op) bool { return op.Outcome == record.Saved && op.Version == version }); n >= 0 {
		return j.writeOf(&j.it.Ops[n])
	}
	return nil
}
