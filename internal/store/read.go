package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/item"
)

// scrubEvery paces the checks of pinned bodies, which nobody may read for hours.
const scrubEvery = 2 * time.Second

// Reasons why Get returns no body.
var (
	ErrNotHeld = errors.New("that version is not held")
	ErrDamaged = errors.New("the body's file is damaged or missing")
)

// Get reads a body. It checks the signature and digest at the first use after
// Open, and a checksum from then on. A bad body is no longer held.
func (s *Store) Get(i Index, version item.Version) (*item.Sealed, error) {
	n := s.slotOf[bodyID{i, version}]
	if n == 0 {
		return nil, ErrNotHeld
	}
	sealed, err := s.read(s.slot(n), s.Entry(i).Key)
	if errors.Is(err, ErrDamaged) {
		was, _ := s.Held(i)
		bad := s.unshelve(n)
		s.setAside(bad.file, bad.Role)
		s.markUnlinked(i)
		s.lose(bad.Body)
		s.announceChange(i, was)
	}
	return sealed, err
}

func (s *Store) read(body *slot, key item.Key) (*item.Sealed, error) {
	data, err := s.fs.ReadFile(body.file)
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
	return sealed, nil
}

// lose accounts for a body that should be on the disk and is not.
func (s *Store) lose(b Body) {
	if b.Role == Copy {
		return
	}
	s.report("the %s body of %q, version %d, is lost", b.Role, s.describe(b.Index), b.Version)
	if b.Role == Pinned {
		s.missing, s.lost = append(s.missing, b), append(s.lost, b)
	}
	s.markBodyUnlogged(b.id())
}

// scrub reads the next pinned body in turn, if it is time to.
func (s *Store) scrub(now time.Duration) {
	if now-s.scrubbedAt < scrubEvery {
		return
	}
	s.scrubbedAt = now
	for range s.slots {
		s.scrubbed = (s.scrubbed + 1) % len(s.slots)
		if b := &s.slots[s.scrubbed]; b.Role == Pinned {
			_, _ = s.Get(b.Index, b.Version) // Get itself deals with damage
			return
		}
	}
}

// BeforeServing makes sure that no crash can bring back a body or a catalog
// version lower than Held(i), or than the item's deletion. It touches the disk
// only if the item changed since the last sync. The catalog must have been told
// of the version first.
func (s *Store) BeforeServing(i Index) error {
	if err := s.settle(); err != nil {
		return err
	}
	e := s.Entry(i)
	if e.unlogged && (e.Deleted || e.held == 0 || !s.slot(e.held).listed) {
		if err := s.flushLog(); err != nil {
			return err
		}
	}
	if e.held != 0 {
		s.slot(e.held).listed = s.slot(e.held).Version <= e.Version
	}
	if e.unlinked {
		return s.syncDir()
	}
	return nil
}
