package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/bundle"
)

// Batch is disk work that shares its syncs. It has at most one change of each
// item, so that an item's changes reach the disk in order.
type Batch struct {
	changes    []*change
	backups    newBackups // of those
	fileSyncs  int        // that the others take
	litter     []string
	misnamed   []renaming
	logWork    *logWork // nil if the log is left alone
	upTo       Ticket   // the tickets that it ends
	flush      bool     // somebody waits for every name to be durable
	barrier    bool     // earlier removals must be durable before any file changes its role
	probe      bool     // find out whether a disk that has failed takes writes again
	scrubs     []reread // bodies to read back
	rereads    []reread
	strayReads []reread
	syncs      []reread // copies to make durable
	witness    *witnessWork
	spare      *spareWork
	tidy       *tidyWork // unless nil, it is all the work
	newFormat  []byte    // unless nil, it must be in the format file before any record or body is written

	// Run brings these up to date.
	unsynced   *disk.Names
	bundles    *bundle.Set
	log        logFile
	settled    bool
	looseNames bool
	tidied     bool
	logged     bool
	wrote      bool  // anything, with success
	again      bool  // nothing was tried, since the log must first be written afresh
	err        error // of what the changes share
	litterErr  error
	probeErr   error
	space      disk.Space
}

// probeBytes is what a disk must take to count as working again.
var probeBytes [item.MaxBodyBytes]byte

// Run does the work. It touches nothing but the batch and the folder, so it may
// run on another thread while the store is in use.
func (b *Batch) Run(folder disk.FS) { b.run(b.bundles.Over(b.unsynced.Watch(folder))) }

func (b *Batch) run(folder bundle.Folder) {
	if b.tidy != nil {
		b.runTidy(folder)
		b.space = folder.Space()
		return
	}
	b.writeWitness(folder)
	if b.err = b.prepare(folder); b.again {
		return
	}
	if b.err == nil {
		b.err = b.syncCopies(folder)
	}
	if b.err == nil {
		b.err = b.write(folder)
	}
	b.writeSpare(folder)
	if b.probe {
		b.probeErr = writeAndSync(folder, tempName, probeBytes[:])
		_ = b.remove(folder, tempName) // the next write replaces it otherwise
	}
	for n := range b.scrubs {
		b.scrubs[n].data, b.scrubs[n].err = folder.Reread(b.scrubs[n].file)
	}
	runRereads(folder, b.rereads)
	runRereads(folder, b.strayReads)
	b.space = folder.Space()
}

// prepare makes the folder what the store takes it for, after a kill or a failure.
func (b *Batch) prepare(folder disk.FS) error {
	if !b.settled && (b.flush || len(b.litter) > 0) { // litter may be the only durable version until then
		if err := b.settle(folder); err != nil || b.again {
			return err
		}
	}
	for ; len(b.misnamed) > 0; b.misnamed = b.misnamed[1:] {
		if err := folder.Rename(b.misnamed[0].from, b.misnamed[0].to); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		b.looseNames = true
	}
	for ; len(b.litter) > 0; b.litter = b.litter[1:] {
		if err := b.remove(folder, b.litter[0]); err != nil {
			return err
		}
	}
	b.tidied = true
	if b.logWork != nil && !b.logWork.whole && disk.IsGone(folder.Append(logName, nil)) {
		b.log.mustRewrite, b.log.vanished, b.again = true, true, true
	}
	return nil
}

// settle makes durable what a killed process left. On a read-only disk that is as durable as it will ever be.
func (b *Batch) settle(folder disk.FS) error {
	if !b.log.mustRewrite { // else the rewrite settles it
		if err := folder.Sync(logName); err != nil && !disk.IsReadOnly(err) {
			b.log.mustRewrite, b.again = true, true
			return nil
		}
	} else if len(b.litter) == 0 {
		return nil
	}
	if err := b.syncDir(folder); err != nil && !disk.IsReadOnly(err) {
		return err
	}
	b.settled = !b.log.mustRewrite
	return nil
}

// write puts new files first, then the log, and old files last. So the log never
// names a file that a crash can undo, and a crash leaves the old body or the new.
func (b *Batch) write(folder bundle.Folder) error {
	b.drop(folder, func(c *change) bool { return c.removes() && !c.durable() })
	if b.newFormat != nil {
		if err := writeFormat(folder, b.newFormat); err != nil {
			return err
		}
		b.newFormat = nil
	}
	if b.barrier && b.looseNames {
		if err := b.syncDir(folder); err != nil {
			return err
		}
	}
	b.backups.write(folder)
	b.draft(folder)
	placed := false
	for _, c := range b.changes {
		if !c.removes() {
			if c.err == nil {
				c.err = c.place(folder)
			}
			if c.err != nil && c.draft != "" {
				_ = folder.Remove(c.draft) // the next use replaces it otherwise
			}
			b.wrote = b.wrote || c.err == nil && c.data != nil
			placed = placed || c.err == nil && c.durable() && (!c.bundled && (c.data != nil || c.touched) || b.looseNames)
		}
	}
	if placed {
		if err := b.syncDir(folder); err != nil {
			return err
		}
	}
	err := b.writeLog(folder)
	if b.drop(folder, (*change).removes) {
		if b.flush = true; err != nil {
			err = b.writeLog(folder) // now there may be room
		}
	}
	b.drop(folder, func(c *change) bool { return err == nil || !c.durable() })
	if b.flush && b.looseNames {
		err = cmp.Or(err, b.syncDir(folder))
	}
	return cmp.Or(err, b.litterErr)
}

// draft writes the bodies that must be durable under scratch names, and syncs them all at once.
func (b *Batch) draft(folder disk.FS) {
	var written []*change
	var names []string
	for n, c := range b.changes {
		if c.data == nil || c.isNewCopy() || c.bundled {
			continue
		}
		c.draft = draftName(n)
		if c.err = folder.WriteFile(c.draft, c.data); c.err == nil {
			written, names = append(written, c), append(names, c.draft)
		}
	}
	err := folder.SyncEach(names)
	for _, c := range written {
		c.err = err
	}
}

func (c *change) isNewCopy() bool { return c.from == "" && c.is.Role == Copy }

// place gives a change's body its file.
func (c *change) place(folder disk.FS) (err error) {
	switch {
	case c.bundled:
		return nil
	case c.isNewCopy():
		err = folder.WriteFile(c.is.file, c.data)
		c.touched = !disk.IsReadOnly(err)
		return err
	case c.from == "":
		err = folder.Rename(c.draft, c.is.file)
		c.touched = err == nil
		return err
	case c.data != nil:
		err = folder.Rename(c.draft, c.from)
	}
	if err == nil && c.from != c.is.file {
		err = folder.Rename(c.from, c.is.file)
		c.touched = err == nil
	}
	return err
}

// drop removes the files that the chosen changes have taken off the shelf, and reports whether there were such changes.
func (b *Batch) drop(folder disk.FS, chosen func(*change) bool) (some bool) {
	for _, c := range b.changes {
		if c.err != nil || c.dropped || !chosen(c) {
			continue
		}
		c.dropped, some = true, true
		for _, old := range c.was {
			if c.aside {
				// If this fails, the file is found to be bad again after the next Open.
				c.aside = folder.Rename(old.file, old.file+damagedSuffix) == nil
				if !c.aside && b.bundles.Has(old.file) { // it cannot be copied out, and would keep its bundle from being erased
					_ = folder.Remove(old.file) // which never fails for a member
				}
				b.looseNames = true
			} else if old.file == c.from {
				continue
			} else if err := b.remove(folder, old.file); err != nil {
				b.litter, b.litterErr = append(b.litter, old.file), err
			}
		}
	}
	return some
}

func (b *Batch) remove(folder disk.FS, name string) error {
	b.looseNames = true
	return remove(folder, name)
}

func (b *Batch) syncDir(folder disk.FS) error {
	err := folder.SyncDir()
	b.looseNames = b.looseNames && err != nil
	return err
}

// failure returns why a change that puts something on the shelf has not taken effect, if it has not.
func (b *Batch) failure(c *change) error {
	if c.err == nil && (!c.dropped || c.durable() && !b.logged) {
		return b.err
	}
	return c.err
}

func (b *Batch) has(i Index) bool {
	return slices.ContainsFunc(b.changes, func(c *change) bool { return c.index == i })
}
