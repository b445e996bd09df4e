package check

import (
	"example.com/cairn/internal/lab/record"
)

var (
	twoBodies    = rule{Whole, "two-bodies"}
	neverWritten = rule{Whole, "never-written"}
	wrongVersion = rule{Whole, "wrong-version"}
)

// deletion stands for the body of a deletion.
const deletion record.Digest = 0

var emptyBody = record.DigestOf(nil)

// initial reports whether op stands for a version saved before the run.
func initial(op *record.Op) bool { return op.Outcome == record.Saved && op.End <= 0 }

func bodyOf(op *record.Op) record.Digest {
	if op.Kind == record.Delete || op.Outcome == record.Deleted {
		return deletion
	}
	return op.Digest
}

// checkWhole ties every version to one body, and that body to a write.
func (j *judge) checkWhole() {
	clear(j.attempts)
	clear(j.deletions)
	clear(j.bodyOf)
	for i := range j.it.Ops {
		if op := &j.it.Ops[i]; op.Kind.Writes() {
			j.noteAttempt(op)
		}
	}
	var passed *record.Op // most reads are like the one before
	for i := range j.it.Ops {
		op := &j.it.Ops[i]
		if !op.Served() || passed != nil && passed.Version == op.Version && bodyOf(passed) == bodyOf(op) {
			continue
		}
		if j.checkBody("served", op.Version, bodyOf(op), op.End, op.Device) {
			passed = op
		}
	}
	for _, b := range j.it.Bodies {
		if b.Digest == emptyBody && j.attempts[emptyBody] == nil {
			b.Digest = deletion
		}
		j.checkBody("has on its disk", b.Version, b.Digest, j.t.End, b.Device)
	}
	for number, body := range j.bodyOf {
		if v := j.it.Version(number); v != nil && body == deletion {
			v.Deletion = true
		}
	}
}

// pair gives a version its body, unless it has another.
func (j *judge) pair(did string, version uint64, body record.Digest, at record.Ms, device int32) bool {
	if known, ok := j.bodyOf[version]; ok && known != body {
		j.flag(twoBodies, at, device, "%s version %d with digest %016x, but that version is %016x", did, version, body, known)
		return false
	}
	j.bodyOf[version] = body
	return true
}

// checkBody accepts a body under a higher version than it was saved with, since an owner may reissue it.
func (j *judge) checkBody(did string, version uint64, body record.Digest, at record.Ms, device int32) bool {
	switch a := j.attempts[body]; {
	case a == nil || a.firstSent > at:
		j.flag(neverWritten, at, device, "%s version %d with digest %016x, which no write had sent", did, version, body)
	case !a.signed():
		j.flag(notSavedAppeared, at, device, "%s version %d, whose write was answered \"not saved\"", did, version)
	case a.open == 0 && version < a.lowest:
		j.flag(wrongVersion, at, device, "%s the body of version %d as version %d", did, a.lowest, version)
	default:
		return j.pair(did, version, body, at, device)
	}
	return false
}
