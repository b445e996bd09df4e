package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"example.com/cairn/internal/storage/disk"
)

const (
	logName = "log"
	// slackBytes is how far the log may grow beyond twice what it needs.
	slackBytes = 256 << 10
)

// logFile is the state of the log on the disk.
type logFile struct {
	bytes          int  // known to be sound
	rewrittenBytes int  // its size after the last rewrite
	raggedTail     bool // a failed or torn append may lie beyond bytes
	mustRewrite    bool
	vanished       bool
	unreadable     bool   // Open could not read it all, and it has yet to be kept aside
	damaged        []byte // the bad log that Open found, until it is kept aside
}

// logWork is what a batch adds to the log. Changes of the catalog and the notes
// are marked rather than queued, so a failing disk makes nothing pile up: the
// marks go back, and a retry writes them afresh.
type logWork struct {
	frames  frameWriter
	whole   bool // it replaces the log
	part    bool // it only goes into the draft of the next log
	drafted int  // the bytes of that draft which it follows
	clock   checkpoint
	entries []Index
	notes   []string
	bodies  []bodyID
	stamp   func(name string) disk.Stamp // if the log's birth is to be noted afterwards
	born    int64
}

func (s *Store) logIsBehind() bool {
	return len(s.unlogged)+len(s.unloggedBodies)+len(s.unloggedNotes) > 0 || s.log.mustRewrite ||
		s.wantCheckpoint || s.clockJumped() || s.clock.now-s.checkpoint.now >= checkpointEvery
}

// takeLogWork encodes what has changed, or for a whole log all that holds now.
func (s *Store) takeLogWork(whole bool) *logWork {
	w := &logWork{whole: whole, clock: s.clock, entries: s.unlogged, notes: slices.Sorted(maps.Keys(s.unloggedNotes)), bodies: s.unloggedBodies}
	s.unlogged, s.unloggedBodies = nil, nil
	clear(s.unloggedNotes)
	defer s.noteLogging(w.entries)
	if whole {
		s.setNote(bornNote, nil)
		if s.log.mustRewrite {
			s.draft = logDraft{} // whatever befell the log may have befallen that
		}
		w.frames, w.drafted, w.stamp = s.encodeRest(w.entries), s.draft.bytes, s.stamp
		s.takeVouchers(&w.frames, true)
		return w
	}
	w.frames.checkpoint(s.clock)
	s.takeVouchers(&w.frames, false)
	for _, i := range w.entries {
		w.frames.change(&s.catalog, i)
	}
	for _, key := range w.notes {
		w.frames.note(key, s.Note(key))
	}
	for _, id := range w.bodies {
		w.frames.body(s.Entry(id.index).Key, s.expected(id))
	}
	return w
}

func (s *Store) noteLogging(entries []Index) {
	for _, i := range entries {
		e := s.edit(i)
		e.set(unlogged|rewritten, false)
		if e.set(logging, true); i < s.draft.next {
			s.draft.outdated = append(s.draft.outdated, i)
		}
	}
}

// encodeRest encodes all that the draft lacks of a whole log, given the entries that have changed since the last batch.
func (s *Store) encodeRest(changed []Index) frameWriter {
	f := s.encodeUpTo(Index(s.count))
	f.checkpoint(s.clock)
	for _, i := range slices.Concat(s.draft.outdated, changed) {
		if i < s.draft.next {
			f.entry(&s.catalog, i)
		}
	}
	for key, value := range s.Notes("") {
		f.note(key, value)
	}
	bodies := slices.AppendSeq(slices.Clone(s.missing), s.BodiesAndChunks())
	for _, c := range s.queue {
		for _, old := range c.was {
			bodies = append(bodies, old.Body)
		}
	}
	for _, b := range bodies {
		if logged := s.expected(b.id()); logged.Role != Copy {
			f.body(s.Entry(b.Index).Key, logged)
		}
	}
	return f
}

// expected returns what the log should say of a body, before the queued changes add their own records.
func (s *Store) expected(id bodyID) Body {
	if b, ok := s.OnDisk(id.index, id.version); ok {
		return b
	}
	if at := slices.IndexFunc(s.missing, func(b Body) bool { return b.id() == id }); at >= 0 {
		return s.missing[at]
	}
	return Body{Version: id.version, Role: Copy}
}

// writeLog adds the records of the changes whose files are in place, and makes all durable.
func (b *Batch) writeLog(folder disk.FS) (err error) {
	w := b.logWork
	if w == nil {
		return nil
	}
	if w.part {
		return w.extendDraft(folder)
	}
	for _, c := range b.changes {
		if c.removes() || c.err != nil || !c.durable() {
			continue
		}
		for _, old := range c.was {
			if old.Role != Copy && old.Version != c.is.Version {
				w.frames.body(c.key, Body{Version: old.Version, Role: Copy})
			}
		}
		w.frames.body(c.key, c.is.Body)
	}
	if w.whole {
		err = b.replaceLog(folder, w)
	} else {
		err = b.log.append(folder, w.frames.finish())
	}
	if w.stamp != nil && err == nil {
		w.born = w.stamp(logName).Born
	}
	b.logged, b.wrote = err == nil, b.wrote || err == nil
	return err
}

func (l *logFile) append(folder disk.FS, frames []byte) error {
	if l.raggedTail {
		if err := folder.Truncate(logName, l.bytes); err != nil {
			return err
		}
	}
	err := folder.Append(logName, frames)
	if err == nil {
		err = folder.Sync(logName)
	}
	if l.raggedTail = err != nil; l.raggedTail {
		// Cut it off now, or a restart would read it back and take it for durable.
		return errors.Join(err, folder.Truncate(logName, l.bytes))
	}
	l.bytes += len(frames)
	return nil
}

func (b *Batch) replaceLog(folder disk.FS, w *logWork) error {
	if b.log.unreadable {
		// Another try may read more. A damaged inode cannot be renamed, but neither is it replaced.
		if err := folder.Rename(logName, logName+damagedSuffix); err != nil && !disk.IsGone(err) {
			return err
		}
		b.log.unreadable = false
	}
	if bad := b.log.damaged; bad != nil {
		if err := writeAtomically(folder, damagedLogName(bad), bad); err != nil {
			return err
		}
		if err := b.syncDir(folder); err != nil {
			return err
		}
	}
	if err := w.extendDraft(folder); err != nil {
		return err
	}
	if err := folder.Rename(nextLogName, logName); err != nil {
		_ = folder.Remove(nextLogName) // the next draft replaces it otherwise
		return err
	}
	// Until the new name is durable, nothing appended to the file would be.
	b.log.mustRewrite = true
	if err := b.syncDir(folder); err != nil {
		return err
	}
	bytes := w.drafted + len(w.frames.out)
	b.log, b.settled = logFile{bytes: bytes, rewrittenBytes: bytes}, true
	return nil
}

func (s *Store) finishLog(b *Batch) {
	if s.log = b.log; s.log.vanished {
		s.log.vanished = false
		s.report("the log vanished or was damaged, and was written again from memory")
	}
	w := b.logWork
	if w == nil {
		return
	}
	if s.finishDraft(w, b.err); w.part {
		return
	}
	for _, i := range w.entries {
		s.edit(i).set(logging, false)
	}
	if b.logged {
		if s.checkpoint, s.wantCheckpoint = w.clock, false; w.stamp != nil {
			s.setNumberNote(bornNote, w.born)
		}
		return
	}
	for _, i := range w.entries {
		s.markRewritten(i)
	}
	for _, key := range w.notes {
		s.unloggedNotes[key] = true
	}
	for _, id := range w.bodies {
		s.markBodyUnlogged(id)
	}
	if s.flushes.retryAt = s.clock.now + flushEvery; s.clockJumped() {
		s.flushes.retryAt = s.clock.now + jumpRetry
	}
}

func (s *Store) logIsBloated() bool {
	return s.logIsOutworn() || s.log.bytes > 2*max(s.neededLogBytes(), s.log.rewrittenBytes)+slackBytes
}

// neededLogBytes estimates the size of a log with no outdated record.
func (s *Store) neededLogBytes() int {
	const entryBytes, proofBytes = 64, 160
	return s.names.bytes - s.forgottenNameBytes + entryBytes*(s.count-s.forgotten) + proofBytes*len(s.proofs.of) + s.proofs.bytes + s.noteBytes
}

func damagedLogName(log []byte) string {
	return fmt.Sprintf("%s-%08x%s", logName, crc32.Checksum(log, castagnoli), damagedSuffix)
}
