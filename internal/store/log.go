package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
)

const (
	logName = "log"
	// slackBytes is how far the log may grow beyond twice what it needs.
	slackBytes = 256 << 10
)

type logState struct {
	bytes          int  // known to be sound
	rewrittenBytes int  // its size after the last rewrite
	raggedTail     bool // a failed or torn append may lie beyond bytes
	mustRewrite    bool
	wantCheckpoint bool
	damaged        []byte // the bad log that Open found, until it is kept aside
}

// flushLog makes every change in memory durable. Changes are marked rather than
// queued, so a failing disk makes nothing pile up and a retry writes them afresh.
func (s *Store) flushLog() error {
	if s.log.mustRewrite {
		return s.noteWrite(s.rewriteLog())
	}
	if len(s.unlogged)+len(s.unloggedBodies)+len(s.unloggedNotes) == 0 &&
		!s.log.wantCheckpoint && !s.clockJumped() && s.clock.now-s.checkpoint.now < checkpointEvery {
		return nil
	}
	err := s.appendToLog(s.encodeChanges())
	if errors.Is(err, fs.ErrNotExist) {
		s.report("the log vanished, and was written again from memory")
		s.log.mustRewrite = true
		return s.flushLog()
	}
	if err == nil {
		s.markLogged()
	}
	return s.noteWrite(err)
}

func (s *Store) appendToLog(frames []byte) error {
	if s.log.raggedTail {
		if err := s.fs.Truncate(logName, s.log.bytes); err != nil {
			return err
		}
	}
	err := s.fs.Append(logName, frames)
	if err == nil {
		err = s.fs.Sync(logName)
	}
	if s.log.raggedTail = err != nil; s.log.raggedTail {
		// Cut it off now, or a restart would read it back and take it for durable.
		return errors.Join(err, s.fs.Truncate(logName, s.log.bytes))
	}
	s.log.bytes += len(frames)
	return nil
}

func (s *Store) encodeChanges() []byte {
	var f frameWriter
	f.checkpoint(s.clock)
	for _, i := range s.unlogged {
		f.entry(&s.catalog, i)
	}
	for _, key := range slices.Sorted(maps.Keys(s.unloggedNotes)) {
		f.note(key, s.notes[key])
	}
	for _, id := range s.unloggedBodies {
		f.body(s.Entry(id.index).Key, s.expected(id))
	}
	return f.finish()
}

// expected returns what the log should say of a body.
func (s *Store) expected(id bodyID) Body {
	if b, ok := s.Body(id.index, id.version); ok {
		return b
	}
	if at := slices.IndexFunc(s.missing, func(b Body) bool { return b.id() == id }); at >= 0 {
		return s.missing[at]
	}
	return Body{Version: id.version, Role: Copy}
}

func (s *Store) markLogged() {
	for _, i := range s.unlogged {
		s.Entry(i).unlogged = false
	}
	s.unlogged, s.unloggedBodies = nil, nil
	clear(s.unloggedNotes)
	s.checkpoint, s.log.wantCheckpoint = s.clock, false
}

func (s *Store) logIsBloated() bool {
	return s.log.bytes > 2*max(s.neededLogBytes(), s.log.rewrittenBytes)+slackBytes
}

// neededLogBytes estimates the size of a log with no outdated record.
func (s *Store) neededLogBytes() int {
	const entryBytes, proofBytes = 64, 320
	return len(s.names) + entryBytes*s.count + proofBytes*len(s.proofs) + s.noteBytes
}

// rewriteLog replaces the log with one that says only what holds now.
func (s *Store) rewriteLog() error {
	if err := s.keepDamagedLog(); err != nil {
		return err
	}
	f := frameWriter{out: make([]byte, 0, s.neededLogBytes())}
	f.header(s.header)
	f.checkpoint(s.clock)
	for i := range Index(s.count) {
		f.entry(&s.catalog, i)
	}
	for key, value := range s.Notes("") {
		f.note(key, value)
	}
	for _, b := range slices.AppendSeq(slices.Clone(s.missing), s.Bodies()) {
		if b.Role != Copy {
			f.body(s.Entry(b.Index).Key, b)
		}
	}
	log := f.finish()
	if err := writeAtomically(s.fs, logName, log); err != nil {
		return err
	}
	// Until the new name is durable, nothing appended to the file would be.
	s.log.mustRewrite = true
	if err := s.syncDir(); err != nil {
		return err
	}
	s.log = logState{bytes: len(log), rewrittenBytes: len(log)}
	s.markLogged()
	return nil
}

func (s *Store) keepDamagedLog() error {
	if s.log.damaged == nil {
		return nil
	}
	if err := writeAtomically(s.fs, damagedLogName(s.log.damaged), s.log.damaged); err != nil {
		return err
	}
	return s.syncDir()
}

func damagedLogName(log []byte) string {
	return fmt.Sprintf("%s-%08x%s", logName, crc32.Checksum(log, castagnoli), damagedSuffix)
}
