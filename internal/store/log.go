package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"example.com/cairn/internal/disk"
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
	for _, i := range w.entries {
		s.Entry(i).set(unlogged, false)
		s.Entry(i).set(logging, true)
	}
	if whole {
		s.setNote(bornNote, nil)
		w.frames, w.stamp = s.encodeAll(), s.stamp
		s.takeVouchers(&w.frames, true)
		return w
	}
	w.frames.checkpoint(s.clock)
	s.takeVouchers(&w.frames, false)
	for _, i := range w.entries {
		w.frames.entry(&s.catalog, i)
	}
	for _, key := range w.notes {
		w.frames.note(key, s.notes[key])
	}
	for _, id := range w.bodies {
		w.frames.body(s.Entry(id.index).Key, s.expected(id))
	}
	return w
}

func (s *Store) encodeAll() frameWriter {
	f := frameWriter{out: make([]byte, 0, s.neededLogBytes())}
	f.header(s.header)
	f.checkpoint(s.clock)
	for i := range Index(s.count) {
		if !s.isSpentChunk(i) {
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
		err = b.replaceLog(folder, w.frames.finish())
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

func (b *Batch) replaceLog(folder disk.FS, log []byte) error {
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
	if err := writeAtomically(folder, logName, log); err != nil {
		return err
	}
	// Until the new name is durable, nothing appended to the file would be.
	b.log.mustRewrite = true
	if err := b.syncDir(folder); err != nil {
		return err
	}
	b.log, b.settled = logFile{bytes: len(log), rewrittenBytes: len(log)}, true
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
	for _, i := range w.entries {
		s.Entry(i).set(logging, false)
	}
	if b.logged {
		if s.checkpoint, s.wantCheckpoint = w.clock, false; w.stamp != nil {
			s.setNumberNote(bornNote, w.born)
		}
		return
	}
	for _, i := range w.entries {
		s.markUnlogged(i)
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
	return s.log.bytes > 2*max(s.neededLogBytes(), s.log.rewrittenBytes)+slackBytes
}

// neededLogBytes estimates the size of a log with no outdated record.
func (s *Store) neededLogBytes() int {
	const entryBytes, proofBytes = 64, 320
	return s.names.bytes + entryBytes*s.count + proofBytes*len(s.proofs) + s.noteBytes
}

func damagedLogName(log []byte) string {
	return fmt.Sprintf("%s-%08x%s", logName, crc32.Checksum(log, castagnoli), damagedSuffix)
}
