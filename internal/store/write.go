package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"example.com/cairn/internal/item"
)

// ErrOlder means that a body cannot be served, since a higher version is held.
var ErrOlder = errors.New("a higher version is held")

// Put writes a verified version of a known item. Unless its role is Copy, it is
// durable on return, along with the catalog and the notes. A Copy or Pinned body
// replaces the item's earlier one. Put does not raise the catalog; Open does.
//
// After an error the store holds what it held before, but the next Open may
// find that the call took effect.
func (s *Store) Put(b Body, sealed *item.Sealed) error {
	if b.Version != sealed.Version || !s.isNamed(b.Index, sealed.Owner, sealed.Name) {
		return fmt.Errorf("version %d of %s/%s was put in another's place", sealed.Version, sealed.Owner, sealed.Name)
	}
	if err := s.checkOrder(&b); err != nil {
		return err
	}
	next := slot{Body: b, checksum: crc32.Checksum(sealed.Bytes, castagnoli), verified: true}
	next.Bytes, next.SavedAt = len(sealed.Bytes), s.savedAt(&b)

	if n := s.slotOf[b.id()]; n != 0 && (s.slot(n).Role != Copy || b.Role == Copy) {
		// One version never has two durable files, which could disagree on its role.
		old := s.slot(n)
		if err := s.noteWrite(writeAtomically(s.fs, old.file, sealed.Bytes)); err != nil {
			return err
		}
		old.checksum, old.verified = next.checksum, true
		return s.rename(n, b)
	}

	next.file = s.bodyName(s.Entry(b.Index).Key, &next.Body)
	s.reuse(next.file)
	var err error
	if b.Role == Copy {
		err = s.fs.WriteFile(next.file, sealed.Bytes)
	} else {
		err = writeAtomically(s.fs, next.file, sealed.Bytes)
	}
	if s.noteWrite(err) == nil {
		err = s.install(next)
	}
	if err != nil {
		s.unlink(b.Index, next.file)
	}
	return err
}

// Update changes a body's role or partner, with the same guarantees as Put.
func (s *Store) Update(b Body) error {
	n := s.slotOf[b.id()]
	if n == 0 {
		return ErrNotHeld
	}
	if err := s.checkOrder(&b); err != nil {
		return err
	}
	if s.slot(n).Role != Copy || b.Role == Copy {
		return s.rename(n, b)
	}
	// A copy was never synced, and the system may have failed to write it back
	// unnoticed. Only writing it again makes it certain.
	sealed, err := s.Get(b.Index, b.Version)
	if err != nil {
		return err
	}
	return s.Put(b, sealed)
}

// rename gives the body in slot n the role and partner of b.
func (s *Store) rename(n slotNumber, b Body) error {
	// Else a crash could bring back a higher version that was removed, and Open
	// would drop this one in its favour.
	if s.Entry(b.Index).unlinked && s.slot(n).Role != b.Role {
		if err := s.syncDir(); err != nil {
			return err
		}
	}
	old := s.slot(n)
	next := *old
	next.Body = b
	next.Bytes, next.SavedAt = old.Bytes, s.savedAt(&b)
	if next.file = s.bodyName(s.Entry(b.Index).Key, &next.Body); next.file != old.file {
		s.reuse(next.file)
		if err := s.fs.Rename(old.file, next.file); err != nil {
			return s.noteWrite(err)
		}
		old.file = next.file
	}
	err := s.install(next)
	if err != nil {
		// Under its new name the body could be served after a restart, even if
		// a higher version had been served and evicted in between.
		s.misnamed = append(s.misnamed, b.id())
		s.markUnlinked(b.Index)
		_ = s.tidy()
	}
	return err
}

func (s *Store) checkOrder(b *Body) error {
	if held, _ := s.Held(b.Index); b.Role.servable() && held.Version > b.Version {
		return ErrOlder
	}
	return nil
}

func (s *Store) savedAt(b *Body) time.Duration {
	at := b.SavedAt
	if e := s.Entry(b.Index); e.Version == b.Version {
		at = e.SavedAt
	} else if old, ok := s.Body(b.Index, b.Version); ok {
		at = old.SavedAt
	}
	return at.Truncate(time.Millisecond)
}

// install puts a body whose file is in place on the shelf, instead of those that
// it replaces. Their files go last, so that a crash always leaves one or the other.
func (s *Store) install(next slot) error {
	i := next.Index
	was, _ := s.Held(i)
	replaced := make([]slot, 0, 2)
	if n := s.slotOf[next.id()]; n != 0 {
		replaced = append(replaced, s.unshelve(n))
	}
	if n := s.Entry(i).held; n != 0 && next.Role.servable() {
		replaced = append(replaced, s.unshelve(n))
	}
	next.listed = !s.Entry(i).unlogged && s.Entry(i).Version >= next.Version
	s.shelve(next)

	durable := s.markIfDurable(&next.Body)
	for _, old := range replaced {
		durable = s.markIfDurable(&old.Body) || durable
	}
	if durable {
		if err := s.syncNamesThenLog(); err != nil {
			s.unshelve(s.slotOf[next.id()])
			for _, old := range replaced {
				s.shelve(old)
			}
			return err
		}
	}
	for _, old := range replaced {
		if old.file != next.file {
			s.unlink(i, old.file)
		}
	}
	if next.Role.servable() {
		s.forgetMissing(i, 0, next.Version)
	}
	s.announceChange(i, was)
	return nil
}

func (s *Store) markIfDurable(b *Body) bool {
	if b.Role != Copy {
		s.markBodyUnlogged(b.id())
	}
	return b.Role != Copy
}

// syncNamesThenLog keeps the log from ever naming a file that a crash can undo.
func (s *Store) syncNamesThenLog() error {
	if err := s.syncDir(); err != nil {
		return err
	}
	return s.Sync()
}

// Remove drops a body if it is held, or gives up a lost one. The body is gone
// even after an error, which only means that a crash could bring it back. So
// could a crash soon after the removal of a Copy.
func (s *Store) Remove(i Index, version item.Version) error {
	s.forgetMissing(i, version, version)
	n := s.slotOf[bodyID{i, version}]
	if n == 0 {
		return nil
	}
	was, _ := s.Held(i)
	old := s.unshelve(n)
	var err error
	if s.markIfDurable(&old.Body) {
		// The log goes first, or a crash would make the removal look like a
		// loss. If the disk is too full for that, the second try has room.
		_ = s.flushLog()
		s.unlink(i, old.file)
		err = s.Sync()
	} else {
		s.unlink(i, old.file)
	}
	s.announceChange(i, was)
	return err
}
