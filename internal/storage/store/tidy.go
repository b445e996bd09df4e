package store

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/bundle"
)

// Tidying is the disk work that nobody waits for: small bodies move into bundles, and copies are synced.

const (
	// smallBytes is a block of most disks, and smallCopyBytes two. A larger file wastes less than it holds, or than half of that.
	smallBytes, smallCopyBytes = 4096, 8192
	// looseCopies is about a bundle of notes.
	looseCopies = 48
	// copySettles is when Linux writes a file back anyway, so that a sync from then on adds no wear.
	copySettles = 30 * time.Second
	tidyRetry   = time.Minute
)

var bundleRules = bundle.Rules{
	Kinds: []*bundle.Kind{
		{Suffix: "." + Copy.String(), Loose: looseCopies, Waits: true},
		// These are synced as files anyway, and one bad sector costs a bundle more than a file. So they get a megabyte of blocks first.
		{Suffix: "." + Pinned.String(), Loose: 256, Erase: true},
	},
	Small: func(name string) bool {
		body, ok := parseBodyName(name)
		return ok && (body.Bytes <= smallBytes || body.Role == Copy && body.Bytes <= smallCopyBytes)
	},
}

// Unbundled returns a view of a stopped device's folder in which every body can be listed and read by its name.
func Unbundled(folder disk.FS) (bundle.Folder, error) {
	bundles, err := bundle.Load(folder, &disk.Names{}, bundleRules)
	return bundles.Over(folder), err
}

type tidying struct {
	reclaim
	bundles      *bundle.Set
	tidyDue      bundle.Scope
	tidiedLast   bool // so other work has the next turn
	tidyAfter    time.Duration
	freshCopies  []freshCopy // that have not been synced, oldest first
	settledUntil time.Duration
	aside        []BodyFile // that are kept as damaged
}

type freshCopy struct {
	bodyID
	written time.Duration
}

type tidyWork struct {
	scope     bundle.Scope // none if the bundles are left alone
	copies    []string
	obstacles []string
	err       error
}

// WriteOut has the disk take the small copies that wait in memory for a bundle. It does not sync them.
func (s *Store) WriteOut() {
	s.tidyDue, s.tidyAfter = s.tidyDue|bundle.Waiting, 0
	_ = s.catchUp() // they are only copies
}

func (s *Store) mayTidy() bool {
	return s.clock.now >= s.tidyAfter && s.settled && s.newFormat == nil && len(s.litter)+len(s.misnamed) == 0
}

// takeTidyWork returns nil if there is none, or it must wait. No batch is running.
func (s *Store) takeTidyWork(busy bool) *tidyWork {
	if s.stepReclaim(); busy && s.tidiedLast || !s.mayTidy() {
		return nil
	}
	if s.tidyDue&bundle.Outworn != 0 && s.mayErase {
		s.mayErase = false
		s.bundles.Condemn(func(name string) bool {
			body, _ := parseBodyName(name)
			i, known := s.Find(body.Key)
			return !known || s.isDeleted(i, body.Version)
		})
	}
	w := tidyWork{scope: s.tidyDue}
	if !s.bundles.Untidy(w.scope) {
		w.scope, s.tidyDue = 0, 0
	}
	if !busy {
		w.copies = s.takeSettledCopies()
	}
	if w.scope == 0 && len(w.copies) == 0 {
		return nil
	}
	return new(w)
}

// WasDeleted reports whether a deletion has followed a version, even if the name has been written again since.
func (s *Store) WasDeleted(i Index, version item.Version) bool {
	e := s.Entry(i)
	return version < e.Version && (e.Deleted || version <= item.RecordAfter(s.Type(i), e.Version))
}

// isDeleted also holds for the deletion itself. A chunk's entry cannot tell, so the small last chunk of a large body always counts.
func (s *Store) isDeleted(i Index, version item.Version) bool {
	return s.Entry(i).Deleted || s.IsChunk(i) || s.WasDeleted(i, version)
}

func (s *Store) takeSettledCopies() (files []string) {
	for len(s.freshCopies) > 0 && s.freshCopies[0].written < s.settledUntil && len(files) < max(s.fileSyncs, minBatchFileSyncs) {
		if n := s.slotOf[s.freshCopies[0].bodyID]; n != 0 && s.slot(n).Role == Copy && !s.bundles.Has(s.slot(n).file) {
			files = append(files, s.slot(n).file)
		}
		s.freshCopies = s.freshCopies[1:]
	}
	return files
}

func (b *Batch) runTidy(folder bundle.Folder) {
	w := b.tidy
	if len(w.copies) > 0 {
		// Nothing was promised of them, and a start checks each before its first use. So after a failure they are only served on.
		w.err, b.looseNames = folder.SyncEach(w.copies), true
		w.obstacles = slices.DeleteFunc(w.copies, func(name string) bool { return !folder.Locate(name).InMemory() })
	}
	if w.scope != 0 && (w.err == nil || disk.IsFull(w.err)) {
		obstacles, err := folder.Tidy(w.scope)
		w.obstacles, w.err = append(w.obstacles, obstacles...), err
	}
}

func (s *Store) finishTidy(w *tidyWork) {
	if s.tidiedLast = w != nil; w == nil {
		return
	}
	if w.err != nil {
		s.tidyAfter, s.reclaiming = s.clock.now+tidyRetry, false
	}
	for _, name := range w.obstacles {
		body, _ := parseBodyName(name)
		i, known := s.Find(body.Key)
		switch n := s.slotOf[bodyID{i, body.Version}]; {
		case !known || n == 0 || s.slot(n).file != name:
		case body.Role == Copy:
			s.takeOff(n, false)
			s.tidyAfter = s.clock.now + inspectEvery
		default: // so that it is repaired if it is bad
			s.suspects = append(s.suspects, s.slot(n).id())
		}
	}
}

// noteWritten follows a change that has reached the disk.
func (s *Store) noteWritten(c *change) {
	if !c.removes() && c.is.Role == Copy && c.data != nil {
		s.freshCopies = append(s.freshCopies, freshCopy{c.is.id(), s.clock.now})
		if len(s.freshCopies)%looseCopies == 0 { // an import does not wait for the next tick
			s.tidyDue |= bundle.Crowds
		}
	}
	s.mayErase = s.mayErase || slices.ContainsFunc(c.was, func(old slot) bool { return old.MayBeBundled() && s.isDeleted(c.index, old.Version) })
}

// MayBeBundled is false for a body that always has a file of its own.
func (b Body) MayBeBundled() bool {
	return b.Bytes <= smallCopyBytes || b.Role != Copy && b.Bytes <= bundle.MaxMemberBytes
}
