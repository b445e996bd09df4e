package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"example.com/cairn/internal/model/item"
)

// What waits in memory for the disk is bounded. Copies give way long before writes and backups.
const (
	maxCopyBacklogBytes = 2 << 20
	maxBacklogBytes     = 8 << 20
)

// Reasons why a body is not taken.
var (
	ErrOlder = errors.New("a higher version is held")
	ErrBusy  = errors.New("the disk is not keeping up")
)

// Put takes a verified version of a known item, whose bytes the caller must not
// change. A Copy or Pinned body replaces the item's earlier one. Put does not
// raise the catalog; Open does.
//
// The body is held at once. Unless its role is Copy, it is durable after the
// next Flush. If the disk fails to take it, the store goes back to what it held
// before, though the next Open may find that the call took effect.
func (s *Store) Put(b Body, sealed *item.Sealed) error {
	if b.Version != sealed.Version || !s.isNamed(b.Index, sealed.Owner, sealed.Name) {
		return fmt.Errorf("version %d of %s/%s was put in another's place", sealed.Version, sealed.Owner, sealed.Name)
	}
	if err := s.checkOrder(&b); err != nil {
		return err
	}
	if b.Role == Copy && !s.takesCopy(len(sealed.Bytes)) || s.backlogBytes >= maxBacklogBytes {
		return ErrBusy
	}
	if old, ok := s.Body(b.Index, b.Version); ok && old.Bytes != len(sealed.Bytes) {
		// It is packed otherwise here, and keeps that form: its file is written over under a name that has its length.
		if held, err := s.Get(b.Index, b.Version); err == nil {
			sealed = held
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if s.IsChunk(b.Index) {
		s.markRewritten(b.Index) // the log may have left it out
	}
	if s.Entry(b.Index).Version == b.Version {
		s.NotePacked(b.Index, sealed.PackedBytes())
	}
	next := slot{Body: b, checksum: crc32.Checksum(sealed.Bytes, castagnoli), verified: true, sound: true, soundAt: s.clock.now}
	next.Bytes = len(sealed.Bytes)
	return s.install(next, sealed.Bytes)
}

func (s *Store) takesCopy(bytes int) bool { return s.backlogBytes+bytes <= maxCopyBacklogBytes }

// Update changes a body's role or partner, with the same guarantees as Put.
func (s *Store) Update(b Body) error {
	n := s.slotOf[b.id()]
	if n == 0 {
		return ErrNotHeld
	}
	if err := s.checkOrder(&b); err != nil {
		return err
	}
	if s.slot(n).Role == Copy && b.Role != Copy {
		// A copy was never synced, and the system may have failed to write it back
		// unnoticed. Only writing it again makes it certain.
		sealed, err := s.Get(b.Index, b.Version)
		if err != nil {
			return err
		}
		return s.Put(b, sealed)
	}
	if s.backlogBytes >= maxBacklogBytes {
		return ErrBusy
	}
	next := *s.slot(n)
	b.Bytes = next.Bytes
	next.Body = b
	return s.install(next, s.unbundledCopy(next))
}

// unbundledCopy returns the bytes of a bundle's pinned member that is to become a copy, or nil.
// Renaming it would take a sync of its own, and a merge can release thousands. A new copy takes none.
func (s *Store) unbundledCopy(next slot) []byte {
	old := s.slot(s.slotOf[next.id()])
	if next.Role != Copy || old.Role != Pinned || s.fs.Locate(old.file).File == "" || !s.takesCopy(old.Bytes) {
		return nil
	}
	data, err := s.load(old)
	if _, err := s.check(old, s.Entry(old.Index).Key, data, err); err != nil {
		return nil // the renaming, or the next read, meets it
	}
	return data
}

func (s *Store) checkOrder(b *Body) error {
	if held, _ := s.Held(b.Index); b.Role.servable() && held.Version > b.Version {
		return ErrOlder
	}
	return nil
}

// date gives a body the age that the store already has for its version, if any.
func (s *Store) date(b *Body) {
	if e := s.Entry(b.Index); e.Version == b.Version {
		b.SavedAt, b.AtLeast = e.SavedAt, s.Guess(b.Index).AtLeast() && !s.IsChunk(b.Index)
	} else if old, ok := s.Body(b.Index, b.Version); ok {
		b.SavedAt, b.AtLeast = old.SavedAt, old.AtLeast
	}
	b.SavedAt = b.SavedAt.Truncate(time.Millisecond)
}

// install puts a body on the shelf instead of those that it replaces, and has the disk follow.
func (s *Store) install(next slot, data []byte) error {
	i, e := next.Index, s.edit(next.Index)
	held, _ := s.Held(i)
	s.replaceUnread(next.id())
	if next.Role.servable() {
		s.outrankUnread(i, item.MaxVersion+1)
	}
	s.date(&next.Body)
	next.file, next.listed = s.bodyName(e.Key, &next.Body), e.logged() && e.Version >= next.Version
	c := &change{index: i, data: data}
	if n := s.slotOf[next.id()]; n != 0 {
		old := s.unshelve(n)
		c.was, next.listed = append(c.was, old), next.listed || old.listed
		// One version never has two durable files, which could disagree on its role.
		unbundled := data != nil && next.Role == Copy && old.Role == Pinned && s.fs.Locate(old.file).File != ""
		if (old.Role != Copy || next.Role == Copy) && !unbundled {
			c.from = old.file
		}
	}
	if e.held != 0 && next.Role.servable() {
		c.was = append(c.was, s.unshelve(e.held))
	}
	if next.Role == Pinned && !next.vouched {
		s.unvouched = append(s.unvouched, next.id())
	}
	c.is = next
	s.shelve(next)
	if last := s.lastChange(i); data == nil && c.from == next.file && last != nil && !last.started && last.is.file == next.file {
		last.is = next // a new partner needs no batch of its own
	} else {
		s.enqueue(c)
	}
	// A sync costs the card many times a small copy, so that waits for its first read, or for the next flush.
	if next.Role.servable() && (next.Role != Copy || next.Bytes > smallCopyBytes) && !s.cannotGoBack(i) {
		s.flushSoon()
	}
	s.announceChange(i, held)
	return s.catchUp()
}

// retime gives a body another time of saving, which is part of its file's name.
func (s *Store) retime(body *slot, savedAt time.Duration) {
	old := *body
	body.SavedAt = savedAt.Truncate(time.Millisecond)
	body.file = s.bodyName(s.Entry(body.Index).Key, &body.Body)
	s.enqueue(&change{index: body.Index, is: *body, was: []slot{old}, from: old.file})
}

// Remove drops a body if it is held, or gives up a lost one. The body is gone
// even if the disk fails, but until the next Flush a crash could bring it back.
func (s *Store) Remove(i Index, version item.Version) error {
	s.Dismiss(i, version)
	s.giveUpUnread(i, func(old Body) bool { return old.Version == version })
	if n := s.slotOf[bodyID{i, version}]; n != 0 {
		s.takeOff(n, false)
	}
	return s.catchUp()
}

// Dismiss keeps a lost body from being reported at every Open. It may still be regained.
func (s *Store) Dismiss(i Index, version item.Version) { s.forgetMissing(i, version, version) }

func (s *Store) takeOff(n slotNumber, aside bool) {
	i := s.slot(n).Index
	held, _ := s.Held(i)
	s.enqueue(&change{index: i, was: []slot{s.unshelve(n)}, aside: aside})
	s.announceChange(i, held)
}
