package store

import (
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/bundle"
)

const (
	// flushEvery bounds what a crash forgets of changes that nothing waited for.
	flushEvery = 10 * time.Second
	// So many changes of the catalog do not wait for that, since they would take seconds of air to learn again.
	manyUnlogged = 500
	// servableWithin is how soon a new body is made safe to serve unasked, so that few reads wait for the disk.
	servableWithin = time.Second
)

// Store is one device's data folder.
type Store struct {
	// OnChange, if set, is called whenever Held(i) has changed.
	OnChange func(i Index)

	fs       bundle.Folder
	unsynced *disk.Names                  // only the running batch uses it, if there is one
	stamp    func(name string) disk.Stamp // nil if the disk has none
	hasty    *disk.Hasty                  // nil if the folder is none
	id       *identity.Identity
	header   header

	catalog
	shelf
	unread
	notebook
	witnesses
	spareNotes
	backlog
	tidying
	health
	flushes flushes
	blurs   blurs
	toSync  []reread // see SyncCopy

	log            logFile
	newFormat      []byte // what the format file is to say, while it still names an earlier format
	wantCheckpoint bool
	compactDue     bool
	draft          logDraft
	stillLogged    int // entries that have been forgotten since the last draft began
	foundCopied    bool
	guessedUntil   time.Duration // the latest version of this run whose age came as a guess

	driven       bool
	running      *Batch
	runningSince time.Duration
	fileSyncs    int  // that the next batch has the time for
	slow         bool // see slowBatch

	epoch      time.Duration
	clock      checkpoint // as of the last Tick
	checkpoint checkpoint // the last that is in the log

	// settled is false until what Open found is known to be durable: a killed
	// process leaves writes that can be read but that a power loss would undo.
	settled bool
}

// DiskID is random, never 0, and new for every folder that starts empty.
func (s *Store) DiskID() uint32 { return s.header.diskID }

// Tick tells the store the time, about once a second or more often. Now and
// then it has changes written out and the disk inspected.
func (s *Store) Tick(now time.Duration, wall time.Time) {
	s.clock = checkpoint{now, wall.Round(0)} // without the monotonic reading, which hides jumps
	if now-s.inspectedAt >= inspectEvery {
		s.inspectedAt, s.inspectDue = now, true
		s.tidyDue |= bundle.Crowds
	}
	if len(s.unvouched) > 0 && s.failure == nil {
		s.flushSoon()
	}
	if f := &s.flushes; now >= f.retryAt && (now >= f.due || s.clockJumped() || len(s.unlogged) >= manyUnlogged && s.failure == nil) {
		f.due, s.compactDue = now+flushEvery, s.compactDue || s.logIsBloated()
		s.wantCheckpoint = s.wantCheckpoint || len(s.unvouched) > 0
		s.tidyDue, s.settledUntil = s.tidyDue|bundle.Outworn, now-copySettles
		s.eraseAside()
		s.Flush()
	}
	_ = s.catchUp() // Problems tells of a failure
}

func (s *Store) flushSoon() { s.flushes.due = min(s.flushes.due, s.clock.now+servableWithin) }

// Close syncs the store and records the time. A driver must have finished its
// batch. Close does not close the folder.
func (s *Store) Close() error {
	s.driven, s.wantCheckpoint, s.tidyDue = false, true, 0
	err := s.Sync()
	s.tidyDue = bundle.Outworn // what is not erased now is after the next start
	s.WriteOut()
	return err
}
