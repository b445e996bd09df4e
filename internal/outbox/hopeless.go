package outbox

import (
	"slices"

	"example.com/cairn/internal/writing"
)

// refuseHopeless ends the writes that need no try, so that none passes for waiting behind other items. Those are the repeats that
// were queued while a deletion waited, which has since made no version, and the writes whose condition is bound to fail.
func (o *Outbox) refuseHopeless(host Host) error {
	for _, q := range o.queue {
		refusal, hopeless := o.belowEmptied(q.Write, q.stamp)
		if !hopeless && o.isDoomed(q, host) {
			refusal, hopeless = writing.Result{Outcome: writing.ConditionFailed}, true
		}
		if hopeless && !q.Refused() {
			if err := o.renameFile(q, refusalOf(refusal)); err != nil {
				return err
			}
			q.Result = refusal
			o.wakeWriters()
		}
	}
	return nil
}

// isDoomed reports whether q's condition cannot hold, whatever becomes of the writes ahead of it, and no disk can have saved it.
func (o *Outbox) isDoomed(q *queued, host Host) bool {
	if q.Refused() || q.Done() || q.resent || q.forgettable {
		return false
	}
	doomed := o.hasFallen(q.Write.After, host) || o.hasFallen(q.about, host) || o.missesAnEdit(q, host)
	return doomed && host.Signed(q.Write.IdempotencyKey).Version == 0
}

// hasFallen reports whether the write with this key was refused or discarded, and no disk can have saved it.
func (o *Outbox) hasFallen(key string, host Host) (fallen bool) {
	if key == "" {
		return false
	}
	for _, q := range slices.Concat(o.queue, o.gone) {
		if q.Write.IdempotencyKey == key {
			if fallen = (q.state == discarded || q.Refused()) && !q.resent && !q.forgettable && !q.MayBeSaved(host); !fallen {
				return false
			}
		}
	}
	return fallen && host.Signed(key).Version == 0
}

// missesAnEdit reports whether q is a deletion that was not made over the writes ahead of it.
// Those before another deletion do not count, since that one may yet drop them.
func (o *Outbox) missesAnEdit(q *queued, host Host) bool {
	if !q.cancels {
		return false
	}
	ahead := o.queue[:slices.Index(o.queue, q)]
	for i, other := range slices.Backward(ahead) {
		if other.Write.Delete && other.Write.Name == q.Write.Name && !other.Refused() {
			ahead = ahead[i+1:]
			break
		}
	}
	deletion, _ := inherit(q.Write, q.undoneAmong(ahead), host)
	return deletion.IfMatch == noVersion
}
