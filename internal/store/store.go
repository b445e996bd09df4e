// Package store keeps a device's catalog, bodies and notes across crashes.
//
// Each body is an immutable file whose name gives its version and role, so the
// folder alone says what is held and what must not be served or evicted. The
// rest is in one checksummed log. A Store is not safe for concurrent use.
package store

import (
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/identity"
)

const (
	// flushEvery bounds what a crash forgets of changes that nothing waited for.
	flushEvery = 10 * time.Second
	// maxProblems is how many of the latest problems are remembered.
	maxProblems = 16
)

// Store is one device's data folder.
type Store struct {
	// OnChange, if set, is called whenever Held(i) has changed.
	OnChange func(i Index)

	fs     disk.FS
	id     *identity.Identity
	header header

	catalog
	shelf
	notebook
	log     logState
	flushes flushes

	epoch      time.Duration
	clock      checkpoint // as of the last Tick
	checkpoint checkpoint // the last that is in the log
	flushedAt  time.Duration
	retryAt    time.Duration

	// settled is false until what Open found is known to be durable: a killed
	// process leaves writes that can be read but that a power loss would undo.
	settled  bool
	failure  error // of the last write, if none has succeeded since
	problems []string
}

// DiskID is random, never 0, and new for every folder that starts empty.
func (s *Store) DiskID() uint32 { return s.header.diskID }

// Tick tells the store the time, about once a second or more often. Now and
// then it writes out changes and checks a pinned body.
func (s *Store) Tick(now time.Duration, wall time.Time) {
	s.clock = checkpoint{now, wall.Round(0)} // without the monotonic reading, which hides jumps
	s.scrub(now)
	if now < s.retryAt || now-s.flushedAt < flushEvery && !s.clockJumped() {
		return
	}
	s.flushedAt = now
	if s.Sync() != nil || s.logIsBloated() && s.noteWrite(s.rewriteLog()) != nil {
		if s.retryAt = now + flushEvery; s.clockJumped() {
			s.retryAt = now + jumpRetry
		}
	}
}

// Sync makes the catalog, the notes and every removal durable.
func (s *Store) Sync() error {
	if err := s.settle(); err != nil {
		return err
	}
	if err := s.flushLog(); err != nil {
		return err
	}
	if len(s.unlinked) > 0 {
		return s.syncDir()
	}
	return nil
}

func (s *Store) settle() error {
	if s.settled {
		return nil
	}
	if err := s.fs.Sync(logName); err != nil {
		s.log.mustRewrite = true
		if err := s.flushLog(); err != nil {
			return err
		}
	}
	err := s.syncDir()
	s.settled = err == nil
	return err
}

// Close syncs the store and records the time. It does not close the folder.
func (s *Store) Close() error {
	s.log.wantCheckpoint = true
	return s.Sync()
}

// Problems describes, for a person, the damage found since Open and whether
// the disk is failing now.
func (s *Store) Problems() []string {
	problems := slices.Clone(s.problems)
	if s.refusal != nil {
		problems = append(problems, fmt.Sprintf("an item is missing from the catalog: %v", s.refusal))
	}
	if s.failure != nil {
		problems = append(problems, fmt.Sprintf("the last write to the disk failed: %v", s.failure))
	}
	return problems
}

func (s *Store) report(format string, args ...any) {
	if len(s.problems) == maxProblems {
		s.problems = slices.Delete(s.problems, 0, 1)
	}
	s.problems = append(s.problems, fmt.Sprintf(format, args...))
}

// noteWrite remembers how an attempt to write ended, and passes its error on.
func (s *Store) noteWrite(err error) error {
	s.failure = err
	return err
}
