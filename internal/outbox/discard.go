package outbox

import (
	"cmp"
	"errors"
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/writing"
)

// maxGone is how many writes are remembered after they have left unsaved. The oldest goes first.
const maxGone = 2 * MaxWrites

// Discard ends a write's tries, and returns it. From then on, whether it MayBeSaved is final.
func (o *Outbox) Discard(id uint64) (Entry, error) {
	return unlessStalled(o, func() (Entry, error) {
		o.lock()
		defer o.unlock()
		q := o.find(func(q *queued) bool { return q.ID == id })
		if q == nil {
			return Entry{}, ErrNotQueued
		}
		if q.forgettable && !q.MayBeRefused() { // they have only stayed in case it was an old deletion's repeat
			for _, deleted := range o.undoneBy(q) {
				if err := o.renameFile(deleted, writing.Superseded); err != nil {
					return q.Entry, err
				}
				deleted.Result = refusals[writing.Superseded]
			}
		}
		key := q.Write.IdempotencyKey
		if o.find(func(later *queued) bool { return later.Write.After == key || later.about == key }) != nil {
			o.jump() // so that what falls with it is refused now
		}
		return q.Entry, o.discard(q)
	})
}

// discard takes a write back for good. If it was signed that cannot be called back, and must not get its correction refused.
func (o *Outbox) discard(q *queued) error {
	if q.Damaged { // its repeat may bring the body back
		return o.remove(q)
	}
	return o.retire(q, discarded)
}

// retire removes a write but keeps its key, so that a repeat gets the same answer.
func (o *Outbox) retire(q *queued, state string) error {
	o.endTry(q)
	gone := &queued{Entry: q.Entry, state: state}
	gone.handedOver = q.came // or checkRuns would find a later run under an early ID
	noteErr := o.createFile(gone, nil)
	if err := o.remove(q); err != nil {
		return errors.Join(err, o.removeFile(gone))
	}
	if noteErr != nil {
		_ = o.createFile(gone, nil) // a full disk must still let go of a write, and may have room now
	}
	if o.gone = append(o.gone, gone); len(o.gone) > maxGone {
		_ = o.removeFile(o.gone[0]) // if it stays, it does no harm
		o.gone = o.gone[1:]
	}
	return nil
}

// withdrawn returns the versions that were signed for writes since taken back, and without which a write's conditions would hold.
func withdrawn(write writing.Request, gone []*queued, host Host) []item.Version {
	var signings []writing.Signing
	for _, q := range gone {
		if q.Write.Name == write.Name {
			signings = append(signings, host.Signed(q.Write.IdempotencyKey))
		}
	}
	slices.SortFunc(signings, func(a, b writing.Signing) int { return cmp.Compare(a.Version, b.Version) }) // one may lie over another
	for _, s := range signings {
		if s.Version != 0 && write.Allows(!s.Created, s.Over) {
			write.Withdrawn = append(write.Withdrawn, s.Version)
		}
	}
	return write.Withdrawn
}
