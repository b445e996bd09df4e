package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// Reasons why Get returns no body.
var (
	ErrNotHeld = errors.New("that version is not held")
	ErrDamaged = errors.New("the body's file is damaged or missing")
)

// Get reads a body. It checks the signature and digest at the first use after
// Open, and a checksum from then on. A bad body is no longer held, nor is one that cannot be read, until it can.
func (s *Store) Get(i Index, version item.Version) (*item.Sealed, error) {
	n := s.slotOf[bodyID{i, version}]
	if n == 0 {
		return nil, ErrNotHeld
	}
	data, err := s.load(s.slot(n))
	sealed, err := s.examine(n, data, err)
	if err != nil {
		_ = s.catchUp() // the damage matters more
	}
	return sealed, err
}

// GetSoon is Get for a caller that asks again after disk.ErrSlow.
func (s *Store) GetSoon(i Index, version item.Version) (*item.Sealed, error) {
	if n := s.slotOf[bodyID{i, version}]; n != 0 && s.hasty != nil {
		var data []byte
		var err error
		s.hasty.Briefly(func() { data, err = s.load(s.slot(n)) })
		// The file may have been written again since that read began, so only a fresh one can condemn it.
		if sealed, err := s.check(s.slot(n), s.Entry(i).Key, data, err); !errors.Is(err, ErrDamaged) {
			return sealed, err
		}
	}
	return s.Get(i, version)
}

// Recycler returns a function that gives a version's memory to a later Get, or nil if that is shared. The version must
// have just come from Get. Any thread may call the function, once, when nothing uses the version any more.
func (s *Store) Recycler(i Index, sealed *item.Sealed) func() {
	// A small copy may have been waiting in memory, and the disk's thread may have bundled it since.
	if len(sealed.Bytes) <= smallCopyBytes || s.Writing(i) {
		return nil
	}
	folder := s.fs
	return func() { folder.Recycle(sealed.Bytes) }
}

// load returns a body's bytes, from memory if they are not written yet.
func (s *Store) load(body *slot) (data []byte, err error) {
	if len(s.queue)+len(s.misnamed) == 0 {
		return s.fs.ReadFile(body.file)
	}
	data, names := s.whereabouts(body)
	if data != nil {
		return data, nil
	}
	for _, name := range names {
		// An earlier name has an empty file for a moment, while its removal is made again.
		if data, err = s.fs.ReadFile(name); len(data) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return data, err
}

// examine checks what reading the body in slot n gave, and takes a bad body off
// the shelf. One that may be the last of its kind is kept aside.
func (s *Store) examine(n slotNumber, data []byte, readErr error) (*item.Sealed, error) {
	body := s.slot(n)
	sealed, err := s.check(body, s.Entry(body.Index).Key, data, readErr)
	if !errors.Is(err, ErrDamaged) {
		return sealed, err
	}
	if readErr != nil && (s.Writing(body.Index) || slices.ContainsFunc(s.misnamed, func(r renaming) bool { return r.body == body.id() })) {
		return nil, readErr // its file's name is not settled, so a later read must tell
	}
	s.damaged++
	if s.lose(body.Body); readErr != nil {
		if s.markUnread(n); !errors.Is(readErr, fs.ErrNotExist) {
			s.suspectAll()
		}
	} else {
		s.takeOff(n, body.Role != Copy)
	}
	return nil, err
}

func (s *Store) read(body *slot, key item.Key) (*item.Sealed, error) {
	data, err := s.fs.ReadFile(body.file)
	return s.check(body, key, data, err)
}

func (s *Store) check(body *slot, key item.Key, data []byte, err error) (*item.Sealed, error) {
	if disk.IsGone(err) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	checksum := crc32.Checksum(data, castagnoli)
	sealed, err := item.Parse(data)
	if err != nil || body.verified && checksum != body.checksum {
		return nil, ErrDamaged
	}
	if !body.verified {
		if sealed.Version != body.Version || sealed.Key() != key {
			return nil, ErrDamaged
		}
		if err := s.id.Verify(sealed); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		body.checksum, body.verified = checksum, true
	}
	body.sound, body.soundAt = true, s.clock.now
	return sealed, nil
}

// lose accounts for a body that should be on the disk and is not.
func (s *Store) lose(b Body) {
	if b.Role == Copy {
		return
	}
	s.report("%s", s.describeLoss(b))
	if b.Role == Pinned {
		s.missing = append(s.missing, b)
	}
	if b.Role == Pinned || b.Role == Displaced {
		s.lost = append(s.lost, b)
	}
	s.markBodyUnlogged(b.id())
}

func (s *Store) describeLoss(b Body) string {
	return fmt.Sprintf("the %s body of %q, version %d, is lost", b.Role, s.describe(b.Index), b.Version)
}

// nextToScrub returns in turn the bodies that are more than copies, since nobody may read them for hours.
func (s *Store) nextToScrub() []reread {
	for range s.slots {
		s.scrubbed = (s.scrubbed + 1) % len(s.slots)
		if b := &s.slots[s.scrubbed]; b.Role != Copy && !s.Writing(b.Index) {
			return []reread{{slot: *b}}
		}
	}
	return nil
}

// suspectAll follows an error of the medium. The system's cache still gives the other bodies if the whole card
// has died, and their partners would go on counting on them. One with no partner is left in that cache for its repair.
func (s *Store) suspectAll() {
	if len(s.suspects) > 0 {
		return
	}
	for b := range s.Bodies() {
		if b.Role.paired() && b.Partner != 0 {
			s.suspects = append(s.suspects, b.id())
		}
	}
}

func (s *Store) takeSuspects() (scrubs []reread) {
	for bytes := 0; len(s.suspects) > 0 && len(scrubs) < maxBatchSuspects && bytes < maxBatchWriteBytes; s.suspects = s.suspects[1:] {
		if n := s.slotOf[s.suspects[0]]; n != 0 && !s.Writing(s.slot(n).Index) {
			scrubs, bytes = append(scrubs, reread{slot: *s.slot(n)}), bytes+s.slot(n).Bytes
		}
	}
	return scrubs
}

func (s *Store) finishScrub(b *Batch) {
	for _, r := range b.scrubs {
		if n := s.slotOf[r.id()]; n != 0 && !s.Writing(r.Index) {
			_, _ = s.examine(n, r.data, r.err) // which deals with damage
		}
	}
}
