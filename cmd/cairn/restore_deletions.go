package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

// deleteAgain gives the device the export's deletions as they were signed. Where it cannot take one so, as under a revoked key,
// and has a version from before it, that is named: the deletion may be a finder's, and the version the last of its kind.
func (r *restorer) deleteAgain() error {
	var deletions []archive.Entry
	for _, name := range slices.Sorted(maps.Keys(r.folder.deletions)) {
		if it := r.folder.byName[name]; it == nil || !it.isMeantBack(r.folder.deletions[name]) {
			deletions = append(deletions, r.folder.deletions[name])
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	before := r.catalog
	if _, err := r.offer(deletions); err != nil {
		return err
	}
	if err := r.list(); err != nil {
		return err
	}
	absent := slices.DeleteFunc(slices.Clone(deletions), func(e archive.Entry) bool { return before[e.Name].Name == e.Name })
	deletions = slices.DeleteFunc(deletions, func(e archive.Entry) bool {
		return !isBefore(before[e.Name], e) || r.mayBeNamesake(before[e.Name], e)
	})
	// A deletion that the disk has refused is in force too, until the next start.
	taken, err := r.offer(slices.DeleteFunc(slices.Clone(deletions), func(e archive.Entry) bool { return r.catalog[e.Name].Name == e.Name }))
	if err == nil && taken.Refused > 0 {
		return refusedVersions(taken.Refused, taken.Reasons)
	}
	for _, e := range deletions {
		it := &restored{Written: client.Written{Owner: r.device.Device, Name: e.Name}, Outcome: notDeleted, deletion: true}
		if err != nil {
			it.Outcome = notTried
		} else if r.catalog[e.Name].Name != e.Name {
			it.Outcome, it.Version, it.needsBackup = deleted, e.Version, true
		}
		r.folder.items = append(r.folder.items, it)
	}
	if err != nil {
		return err
	}
	return r.signAnew(absent)
}

// isMeantBack reports whether an item has a file in the folder, or is later than a deletion of it.
func (it *restored) isMeantBack(deletion archive.Entry) bool {
	return it.Outcome != noFile || it.hasFile || it.exported >= deletion.Version
}

// mayBeNamesake reports whether nothing shows that an item is the one that a deletion by another device is of. It names one that was restored from something.
func (r *restorer) mayBeNamesake(listed client.Item, e archive.Entry) bool {
	if o, err := r.originOf(e); err == nil && !o.foreign && e.Owner == r.device.Device || replaces(e, listed) {
		return false
	}
	if listed.SameAs != nil {
		r.folder.items = append(r.folder.items, &restored{Written: client.Written{Owner: r.device.Device, Name: e.Name}, Outcome: nameTaken, deletion: true})
	}
	return true
}

// isBefore goes by what a version says, since one that has been restored may have a higher number than the entry.
func isBefore(listed client.Item, e archive.Entry) bool {
	return listed.Name == e.Name && (listed.Version < e.Version || listed.SameAs != nil && listed.SameAs.Version < firstOf(e).Version)
}

// signAnew saves the deletions of absent items that the device has not taken, or an old copy could return.
// Each stands just above the exported one, so that a later edit which turns up goes on top.
func (r *restorer) signAnew(deletions []archive.Entry) error {
	var unsettled []string
	batch := newWriteBatch(r.ctx)
	for _, e := range deletions {
		if e.Owner != r.device.Device {
			continue
		}
		known, err := r.Entry(r.ctx, client.Me, e.Name)
		hidden, hiddenErr := r.hiddenVersion(known, e.Name)
		if err = cmp.Or(err, hiddenErr); err != nil {
			return errors.Join(err, batch.wait())
		} else if hidden >= e.Version {
			continue
		}
		it := &restored{Written: client.Written{Owner: e.Owner, Name: e.Name}, Outcome: notTried, deletion: true}
		if known.Name == e.Name && known.Version >= e.Version {
			if known.Deleted && known.OneHolder {
				it.Outcome, it.Version, it.needsBackup = deleted, known.Version, true
				r.folder.items = append(r.folder.items, it)
			}
			continue
		}
		if r.ahead.hasUnqueued(e.Name) { // perhaps this very deletion, from the last restore
			r.folder.items, unsettled = append(r.folder.items, it), append(unsettled, e.Name)
		}
		if r.ahead.has(e.Name) {
			continue
		}
		r.folder.items = append(r.folder.items, it)
		_ = batch.start(0, func() error { // after a failure the rest are still listed
			written, err := r.Delete(r.ctx, e.Name, r.optionsFor(e, client.Item{}, false))
			if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Reason == schema.ReasonDamaged {
				it.Outcome = badFile
			} else if errors.Is(err, client.ErrConditionFailed) && r.mayBeRetired(known) {
				it.Outcome = notDeleted
			} else if err != nil {
				it.Outcome = restoreFails
				return fmt.Errorf("deleting %s: %w", e.Name, err)
			} else {
				it.Written, it.Outcome = written, deleted
			}
			return nil
		})
	}
	err := batch.wait()
	if err == nil && len(unsettled) > 0 {
		err = exitError{exitUnconfirmed, fmt.Errorf("perhaps not deleted: %s with an earlier write that is unconfirmed: %s", formatCount(len(unsettled), "item"), firstFew(unsettled))}
	}
	return cmp.Or(goOnFrom(err), r.ctx.Err())
}

func (r *restorer) offer(deletions []archive.Entry) (client.Restored, error) {
	return r.send(func(yield func(archive.Entry, *item.Sealed) bool) {
		for _, e := range deletions {
			if signed := e.Signed(nil); signed != nil && e.Owner == r.device.Device && !r.ahead.has(e.Name) && !yield(e, signed) {
				return
			}
		}
	})
}
