package store

import (
	"cmp"
	"slices"
	"time"
)

// Limits on a batch, so that it ends soon even on a slow card.
const (
	maxBatchChanges    = 256
	maxBatchSuspects   = 32
	maxBatchWriteBytes = 1 << 20
	// Not every file system shares the work of syncs. So a batch has as many as the last would have made in batchTime, within these bounds.
	minBatchFileSyncs, maxBatchFileSyncs = 8, 32
	batchTime                            = stalledAfter * 2 / 3
)

// Drive says whether all writing is left to a driver, who takes each batch from
// Work, runs it and gives it to Finish. Otherwise, as after Open, every call does its own.
func (s *Store) Drive(driven bool) { s.driven = driven }

// catchUp does the work at once if there is no driver, and returns the first error.
func (s *Store) catchUp() (err error) {
	for !s.driven {
		b := s.Work()
		if b == nil {
			break
		}
		b.run(s.fs)
		err = cmp.Or(err, s.finish(b))
	}
	return err
}

// Writing reports whether the disk has yet to follow a change of the item's bodies.
func (s *Store) Writing(i Index) bool { return s.lastChange(i) != nil }

// Work returns the next batch, or nil if there is nothing to do or the last is unfinished.
func (s *Store) Work() *Batch {
	waited := s.flushes.issued > s.flushes.ended
	if s.running != nil {
		return nil
	}
	busy := waited || s.compactDue || s.inspectDue || s.mendDue || len(s.suspects)+len(s.readBacks.asked)+len(s.queue) > 0
	if w := s.takeTidyWork(busy); w != nil {
		s.running, s.runningSince = &Batch{tidy: w, unsynced: s.unsynced, bundles: s.bundles, looseNames: s.looseNames}, s.clock.now
		return s.running
	} else if !busy {
		return nil
	}
	b := &Batch{
		litter: s.litter, misnamed: s.misnamed, upTo: s.flushes.ended, witness: s.takeWitnessWork(), newFormat: s.newFormat,
		unsynced: s.unsynced, bundles: s.bundles, log: s.log, settled: s.settled, looseNames: s.looseNames || len(s.unlinked) > 0,
	}
	s.running, s.runningSince, s.litter, s.mendDue = b, s.clock.now, nil, false
	if b.logWork = s.takeLongLogWork(waited || len(s.queue) > 0); b.logWork != nil {
		return b
	}
	durable := s.takeChanges(b)
	b.syncs, s.toSync = s.toSync, nil
	b.flush = b.upTo > s.flushes.ended || durable && !s.settled
	if durable || b.flush && s.logIsBehind() {
		b.logWork = s.takeLogWork(s.log.mustRewrite)
		b.spare = s.takeSpareWork()
	}
	if s.inspectDue {
		s.inspectDue, b.probe, b.scrubs, b.rereads = false, s.refusing, s.nextToScrub(), s.takeRereads()
		b.strayReads = s.takeStrayReads()
	}
	b.scrubs = slices.Concat(b.scrubs, s.takeSuspects(), s.takeReadBacks())
	return b
}

// takeChanges fills a batch from the queue, and reports whether the log has a part in it.
func (s *Store) takeChanges(b *Batch) (durable bool) {
	b.upTo = s.flushes.issued
	bytes := 0
	for _, c := range s.queue {
		if len(b.changes) == maxBatchChanges || b.bodySyncs() >= max(s.fileSyncs, minBatchFileSyncs) || bytes >= maxBatchWriteBytes {
			b.upTo = min(b.upTo, c.after)
			break
		}
		if b.has(c.index) {
			b.upTo = min(b.upTo, c.after)
			continue
		}
		c.started, b.changes, bytes = true, append(b.changes, c), bytes+len(c.data)
		// Else a crash could bring back a higher version that was removed, and Open would drop this one in its favour.
		b.barrier = b.barrier || c.recasts() && c.is.Role.servable() && s.Entry(c.index).is(exposed)
		if !c.durable() {
			continue
		}
		if durable = true; s.slow && c.fitsBundle() {
			b.backups.add(c)
		} else if c.data != nil && !c.isNewCopy() || c.recasts() && s.bundles.Has(c.from) {
			b.fileSyncs++
		} else if c.removes() {
			s.markBodyUnlogged(c.was[0].id())
		}
	}
	return durable
}

// Finish takes in how a batch went, and reports whether that may matter to the store's users.
func (s *Store) Finish(b *Batch) (matters bool) {
	ended, undone, damaged, unread := s.flushes.ended, s.undone, s.damaged, len(s.unreadBodies)
	_ = s.finish(b) // tickets and Problems tell of it
	return s.flushes.ended != ended || s.undone != undone || s.damaged != damaged || len(s.unreadBodies) != unread
}

func (s *Store) finish(b *Batch) error {
	if s.finishTidy(b.tidy); b.tidy != nil {
		s.running, s.looseNames = nil, b.looseNames
		s.noteSpace(b.space)
		return nil
	}
	s.running, s.settled, s.looseNames = nil, b.settled, b.looseNames
	s.litter, s.misnamed = append(b.litter, s.litter...), b.misnamed
	if s.newFormat = b.newFormat; b.bodySyncs() > 0 {
		took := max(s.clock.now-s.runningSince, time.Millisecond)
		s.fileSyncs, s.slow = min(int(time.Duration(b.bodySyncs())*batchTime/took), maxBatchFileSyncs), took >= slowBatch
	}
	s.finishWitness(b.witness)
	s.finishLog(b)
	if b.again {
		for _, c := range b.changes {
			c.started = false
		}
		s.toSync = append(s.toSync, b.syncs...)
		return nil
	}
	err := s.finishChanges(b)
	if b.err != nil && b.flush {
		s.flushes.fail(b.err)
	}
	s.flushes.ended = max(s.flushes.ended, b.upTo)
	if b.tidied && !s.looseNames && len(s.litter)+len(s.misnamed) == 0 {
		s.forgetUnlinked()
		s.unpinned = nil
	}
	s.noteHealth(b, err)
	s.finishScrub(b)
	s.finishRereads(b)
	s.finishStrayReads(b)
	s.finishSyncs(b)
	s.finishSpare(b)
	return err
}

// finishChanges undoes those that failed, and returns the first error.
func (s *Store) finishChanges(b *Batch) error {
	first := b.err
	for _, c := range b.changes {
		if c.removes() {
			s.finishRemoval(c)
		} else if err := b.failure(c); err != nil {
			if first = cmp.Or(first, err); s.undoFrom(c) {
				s.flushes.fail(err)
			}
		} else if c.is.Role.servable() && s.slotOf[c.is.id()] != 0 {
			s.forgetMissing(c.index, 0, c.is.Version)
		}
		s.noteWritten(c)
		if e := s.edit(c.index); e.is(unlinked) {
			e.set(exposed, true)
		}
	}
	s.dequeue(func(c *change) bool { return c.started })
	return first
}

func (s *Store) finishRemoval(c *change) {
	switch old := c.was[0]; {
	case c.aside && c.dropped:
		s.reportAside(old.file, old.Role)
	case !c.aside && !c.dropped:
		s.litter = append(s.litter, old.file)
	}
}

// forgetUnlinked follows a sync of the folder, after which no removed file can come back.
func (s *Store) forgetUnlinked() {
	s.unlinked = slices.DeleteFunc(s.unlinked, func(i Index) bool {
		e := s.edit(i)
		e.set(unlinked, slices.ContainsFunc(s.queue, func(c *change) bool { return c.index == i && c.withdraws() }))
		e.set(exposed, false)
		return !e.is(unlinked)
	})
}
