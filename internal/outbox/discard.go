package outbox

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/item"
)

// maxDiscarded is how many signed writes are remembered after they were taken back. The oldest goes first.
const maxDiscarded = 100

// Discard ends a write's tries, and returns it. From then on, whether it MayBeSaved is final.
func (o *Outbox) Discard(id uint64, host Host) (Entry, error) {
	o.mu.Lock()
	defer o.unlock()
	q := o.find(func(q *queued) bool { return q.ID == id })
	if q == nil {
		return Entry{}, ErrNotQueued
	}
	return q.Entry, o.discard(q, host)
}

// discard remembers a write that was signed. That cannot be called back, and must not get its correction refused.
func (o *Outbox) discard(q *queued, host Host) error {
	if o.endTry(q); !q.Refused() && host.Signed(q.Write.IdempotencyKey).Version != 0 {
		gone := &queued{Entry: q.Entry, state: discarded}
		_ = o.createFile(gone, nil) // a full disk must still let go of a write, which is then remembered until a restart
		if o.discarded = append(o.discarded, gone); len(o.discarded) > maxDiscarded {
			_ = o.removeFile(o.discarded[0]) // if it stays, it does no harm
			o.discarded = o.discarded[1:]
		}
	}
	return o.remove(q)
}

// Withdrawn returns the Withdrawn of a write that does not go through the outbox.
func (o *Outbox) Withdrawn(write custody.Request, host Host) []item.Version {
	o.mu.Lock()
	defer o.unlock()
	return withdrawn(write, o.discarded, host)
}

// withdrawn returns the versions that were signed for writes since taken back, and without which a write's conditions would hold.
func withdrawn(write custody.Request, takenBack []*queued, host Host) []item.Version {
	var signings []custody.Signing
	for _, q := range takenBack {
		if q.Write.Name == write.Name {
			signings = append(signings, host.Signed(q.Write.IdempotencyKey))
		}
	}
	slices.SortFunc(signings, func(a, b custody.Signing) int { return cmp.Compare(a.Version, b.Version) }) // one may lie over another
	for _, s := range signings {
		if s.Version != 0 && write.Allows(!s.Created, s.Over) {
			write.Withdrawn = append(write.Withdrawn, s.Version)
		}
	}
	return write.Withdrawn
}
