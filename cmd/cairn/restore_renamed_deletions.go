package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/cairn/client"
)

// deleteRenamed saves the deletions of the items at one depth whose names say where they are from, and takes them out of the folder.
// One whose item was never restored is saved too, so that an earlier export cannot bring that back.
func (r *restorer) deleteRenamed(depth int) error {
	batch := newWriteBatch(r.ctx)
	for _, name := range slices.Sorted(maps.Keys(r.folder.deletions)) {
		e, live := r.folder.deletions[name], r.folder.byName[name]
		if depthOf(name) != depth || live != nil && live.Outcome != outdated && live.isMeantBack(e) {
			continue
		}
		it := &restored{Written: client.Written{Owner: r.device.Device, Name: name}, Outcome: notTried, deletion: true}
		if err := r.settleName(it, e); err != nil {
			return cmp.Or(goOnFrom(batch.wait()), err)
		} else if it.Was == "" && it.Outcome == notTried {
			continue
		}
		delete(r.folder.deletions, name)
		listed := r.own(it.Name)
		isLive := listed.Version != 0 && !listed.Deleted
		switch {
		case it.Outcome != notTried:
		case listed.SameAs != nil && listed.SameAs.Version >= e.Version, !isLive && isRevoked(e):
			continue
		case r.ahead.has(it.Name), isLive && (!replaces(e, listed) || isRevoked(e) || e.Disputed || r.hasOthersWord(it, e)):
			it.Outcome = notDeleted
		default:
			if e.Name = it.Name; !isLive {
				listed = client.Item{} // no condition matches a deletion's version
			}
			_ = batch.start(0, func() (err error) { // after a failure the rest are still listed
				if it.Written, err = r.Delete(r.ctx, e.Name, r.optionsFor(e, listed, false)); err != nil {
					it.Name, it.Outcome = e.Name, restoreFails
					return fmt.Errorf("deleting %s: %w", e.Name, err)
				}
				it.Outcome = deleted
				return nil
			})
		}
		r.folder.items = append(r.folder.items, it)
	}
	return cmp.Or(goOnFrom(batch.wait()), r.ctx.Err())
}
