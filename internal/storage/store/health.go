package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/storage/disk"
)

const (
	// inspectEvery paces the look at the free space, at a disk that has failed, and at the next pinned body.
	inspectEvery = 2 * time.Second
	// stalledAfter is twice what the largest batch takes at 100 ms a sync.
	stalledAfter = 3 * time.Second
	// hungAfter is when a stalled disk may never come back.
	hungAfter = 30 * time.Second
	// reserveBytes of the disk are left to the log and to writes.
	reserveBytes = 1 << 20
	// maxProblems is how many of the latest problems are remembered.
	maxProblems = 16
)

// health is what is known of the disk's state.
type health struct {
	space        disk.Space
	failure      error // of the last write, if none has succeeded since
	refusing     bool  // it has failed, and no probe has succeeded since
	logLacks     int   // the bytes that a full disk last refused the log
	logWasHarmed bool
	problems     []string
	damaged      int // bodies
	inspectedAt  time.Duration
	inspectDue   bool
}

// Room returns about how many more bytes of bodies the disk will take. It is 0
// while the disk fails or is behind, and very large with no sign of a limit.
func (s *Store) Room() int64 {
	if !s.takesCopy(len(probeBytes)) {
		return 0
	}
	return s.RoomSoon()
}

// RoomSoon is Room once the copies that wait for a working disk have been written. It is for choosing what to fetch.
func (s *Store) RoomSoon() int64 {
	if s.refusing || s.stalled() || s.space.Files == 0 {
		return 0
	}
	return max(s.space.Bytes-reserveBytes-int64(s.backlogBytes), 0)
}

// Free is Room however busy the disk is.
func (s *Store) Free() int64 { return max(s.space.Bytes-reserveBytes, 0) }

// FreeFiles returns how many more files the disk will take, and is very large with no sign of a limit.
func (s *Store) FreeFiles() int64 { return s.space.Files }

// Shortfall returns how much the disk lacks of the room that is left to the log and to writes.
func (s *Store) Shortfall() int64 { return max(reserveBytes-s.space.Bytes, 0) }

// LogLacks returns how many bytes a full disk has refused the log, or 0 if that has been written since.
func (s *Store) LogLacks() int64 { return int64(s.logLacks) }

// Remounts counts the times that the disk has come back as another mount.
func (s *Store) Remounts() int { return s.space.Remounts }

func (s *Store) stalled() bool { return s.running != nil && s.clock.now-s.runningSince >= stalledAfter }

// Hung reports whether the disk has stalled for so long that nobody should count on it. The system's cache may still give its bodies.
func (s *Store) Hung() bool { return s.running != nil && s.clock.now-s.runningSince >= hungAfter }

func (s *Store) noteSpace(space disk.Space) {
	if space.Remounts != s.space.Remounts { // another process may have had the folder meanwhile
		s.log.mustRewrite, s.flushes.due = true, s.clock.now
		s.doubtAll()
		s.suspectAll() // it may be an earlier copy of the folder
	}
	s.space = space
}

func (s *Store) noteHealth(b *Batch, err error) {
	s.noteSpace(b.space)
	if b.logged {
		s.logLacks = 0
	} else if b.flush && b.logWork != nil && disk.IsFull(b.err) {
		s.logLacks = len(b.logWork.frames.out)
	}
	if b.probe {
		s.refusing, s.failure = b.probeErr != nil, b.probeErr
	}
	if err != nil {
		s.refusing, s.failure = true, err
	} else if b.wrote && b.probeErr == nil {
		s.failure = nil
	}
}

// Failure returns why the last write failed, or nil if one has succeeded since.
func (s *Store) Failure() error { return s.failure }

// Trouble says in a sentence why the disk does not store now, or returns "".
func (s *Store) Trouble() string {
	switch {
	case s.stalled():
		return fmt.Sprintf("The disk has stalled: it has been busy with the same writes for %.0f s.", (s.clock.now - s.runningSince).Seconds())
	case s.failure != nil && (!disk.IsFull(s.failure) || s.space.Files > 0):
		return disk.Explain(s.failure)
	case s.space.Files == 0:
		return "The disk is full: its file system has no inodes left."
	case s.space.Bytes <= reserveBytes:
		return fmt.Sprintf("The disk is nearly full: %d KB are free, so no more copies are taken.", s.space.Bytes/1000)
	}
	return ""
}

// Problems describes, for a person, the damage found since Open and why the device cannot store now.
func (s *Store) Problems() []string {
	problems := slices.Concat(s.problems, s.strayProblems())
	if errors.Is(s.refusal, ErrCatalogFull) {
		problems = append(problems, fmt.Sprintf("No new item can be saved or listed here, because %v: it has %d items (the limit is %d) of %d owners (%d), and %d names with the deleted ones (%d). The office can retire old ones.",
			s.refusal, s.items(), s.limits.items, len(s.ownerIDs), s.limits.owners, s.count, MaxEntries))
	} else if s.refusal != nil {
		problems = append(problems, fmt.Sprintf("an item is missing from the catalog: %v", s.refusal))
	}
	if trouble := s.Trouble(); trouble != "" {
		problems = append(problems, trouble)
	}
	return problems
}

func (s *Store) report(format string, args ...any) {
	if len(s.problems) == maxProblems {
		s.problems = slices.Delete(s.problems, 0, 1)
	}
	s.problems = append(s.problems, fmt.Sprintf(format, args...))
}
