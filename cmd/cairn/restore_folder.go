package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
	"example.com/cairn/internal/storage/store"
)

// unpacked is the part of an unpacked export that is to be restored. The index and
// the files are read anew for each pass over them, since they may not fit in memory.
type unpacked struct {
	root       *os.Root
	items      []*restored
	byName     map[string]*restored
	deletions  map[string]archive.Entry // the highest of each name
	firsts     map[item.Key]repeat      // likewise, of those that are none
	others     map[string]int           // how many of the selected entries each other owner has
	badEntries []string                 // the names in entries that have been changed
	unsigned   bool                     // an earlier release unpacked it, without urgency or signatures
}

type repeat struct{ version, first uint64 }

// openUnpacked reads every file before any is saved. Of several versions of an item it takes the highest that is no deletion, from any of its files.
func openUnpacked(ctx context.Context, root *os.Root, filter client.Filter) (*unpacked, error) {
	u := &unpacked{root: root, items: []*restored{}, byName: map[string]*restored{}, others: map[string]int{}, deletions: map[string]archive.Entry{}, firsts: map[item.Key]repeat{}}
	at, changed, incident := 0, map[string]uint64{}, ""
	for e, err := range archive.ReadIndex(root) {
		u.noteFirst(e)
		switch at++; {
		case err != nil:
			return nil, fmt.Errorf("%s is no folder as \"cairn unpack\" wrote it: %w", root.Name(), err)
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case len(u.items) > store.MaxItems || max(len(u.deletions), len(u.firsts)) > store.MaxEntries || len(u.others) > store.MaxOwners:
			return nil, fmt.Errorf("%s lists more than any device can hold: %d items, of %d owners", archive.IndexName, store.MaxItems, store.MaxOwners)
		case e.IsChanged(): // nor can its owner and name be trusted to leave it out
			u.items = append(u.items, &restored{Written: client.Written{Name: e.Name}, Outcome: badFile})
			u.badEntries = append(u.badEntries, e.Name)
			for _, was := range e.Readings() {
				if !was.Deleted && item.Look(was.Owner) == item.Look(filter.Owner) {
					changed[was.Name] = max(changed[was.Name], was.Version)
				}
			}
		case incident != "" && e.Incident != incident:
			return nil, fmt.Errorf("%s has the exports of two incidents, whose devices may have the same names: unpack each by itself", root.Name())
		case !strings.HasPrefix(item.Look(e.Name), item.Look(filter.Prefix)):
		case e.Deleted:
			if item.Look(e.Owner) == item.Look(filter.Owner) && e.Version > u.deletions[e.Name].Version {
				u.deletions[e.Name] = e
			}
		case item.Look(e.Owner) != item.Look(filter.Owner):
			u.others[e.Owner]++
		default:
			u.choose(e, at)
		}
		if incident == "" && !e.IsChanged() {
			incident = e.Incident
		}
	}
	u.leaveOutBelow(changed)
	if len(u.items)+len(u.deletions) == 0 {
		return nil, fmt.Errorf("%s has no such item of %s; --owner can be one of %q", root.Name(), filter.Owner, u.otherOwners())
	}
	return u, u.each(ctx, func(_ *restored, e archive.Entry, _ []byte) error {
		u.unsigned = u.unsigned || e.Commit == nil
		return nil
	})
}

func (u *unpacked) choose(e archive.Entry, at int) {
	it := u.byName[e.Name]
	if it == nil {
		it = &restored{Written: client.Written{Name: e.Name}, Outcome: notTried}
		u.byName[e.Name], u.items = it, append(u.items, it)
	}
	_, hasFile := archive.FindFile(u.root, e.File)
	it.hasFile = it.hasFile || hasFile
	if it.indexAt == 0 || e.Version > it.exported || e.Version == it.exported && hasFile {
		it.exported, it.indexAt = e.Version, at
	}
}

// leaveOutBelow lets no earlier version or deletion of an item stand in for a version whose entry has been changed.
func (u *unpacked) leaveOutBelow(changed map[string]uint64) {
	isBelow := func(it *restored) bool { return it.Outcome == notTried && it.exported < changed[it.Name] }
	for name, version := range changed {
		if it := u.byName[name]; it == nil || isBelow(it) {
			u.byName[name] = &restored{Outcome: badFile, exported: version}
		}
	}
	u.items = slices.DeleteFunc(u.items, isBelow)
}

// noteFirst keeps which version an entry repeats, of any owner, since that is how its follow-ups find it once it is restored.
func (u *unpacked) noteFirst(e archive.Entry) {
	if key := item.KeyOf(item.Look(e.Owner), item.Look(e.Name)); !e.Deleted && e.Version > u.firsts[key].version {
		u.firsts[key] = repeat{e.Version, firstOf(e).Version}
	}
}

func (u *unpacked) otherOwners() []string { return slices.Sorted(maps.Keys(u.others)) }

// each calls use for the items that have no outcome yet, and whose files are whole.
func (u *unpacked) each(ctx context.Context, use func(*restored, archive.Entry, []byte) error) error {
	at := 0
	for e, err := range archive.ReadIndex(u.root) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		at++
		it := u.byName[e.Name]
		if it == nil || it.indexAt != at || it.Outcome != notTried {
			continue
		}
		if body, err := u.read(e); errors.Is(err, fs.ErrNotExist) {
			it.Outcome = noFile
		} else if err != nil {
			return fmt.Errorf("the file of %s: %w", e.Name, err)
		} else if !e.Describes(body) {
			it.Outcome = badFile
		} else if err := use(it, e, body); err != nil {
			return err
		}
	}
	return nil
}

func (u *unpacked) read(e archive.Entry) ([]byte, error) {
	file, err := archive.OpenFile(u.root, e.File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readBody(file, e.File)
}
