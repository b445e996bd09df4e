package main

import (
	"maps"
	"slices"

	"example.com/cairn/client"
	"example.com/cairn/internal/archive"
	"example.com/cairn/internal/item"
)

// deleteAgain gives the device the export's deletions as they were signed. Where it cannot take one so,
// and has a version from before it, that is named. A new deletion would go above any later edit.
func (r *restorer) deleteAgain() error {
	var deletions []archive.Entry
	for _, name := range slices.Sorted(maps.Keys(r.folder.deletions)) {
		if r.folder.byName[name] == nil { // a file that the folder has is meant to come back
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
	deletions = slices.DeleteFunc(deletions, func(e archive.Entry) bool { return !isBefore(before[e.Name], e) })
	// A deletion that the disk has refused is in force too, until the next start.
	taken, err := r.offer(slices.DeleteFunc(slices.Clone(deletions), func(e archive.Entry) bool { return r.catalog[e.Name].Name == e.Name }))
	if err == nil && taken.Refused > 0 {
		return refusedVersions(taken.Refused, taken.Reasons)
	}
	for _, e := range deletions {
		it := &restored{Written: client.Written{Owner: r.device.Device, Name: e.Name}, Outcome: notDeleted}
		if err != nil {
			it.Outcome = notTried
		} else if r.catalog[e.Name].Name != e.Name {
			it.Outcome, it.Version = deleted, e.Version
		}
		r.folder.items = append(r.folder.items, it)
	}
	return err
}

func isBefore(listed client.Item, deletion archive.Entry) bool {
	return listed.Name == deletion.Name && listed.Version < deletion.Version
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
