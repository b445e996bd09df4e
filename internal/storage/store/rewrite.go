package store

import (
	"slices"

	"example.com/cairn/internal/storage/disk"
)

// A large catalog goes to the disk in parts, a batch each. In one piece it would double the device's memory, and hold up reads and writes.
const (
	// partEntries take about a millisecond to encode, and half a megabyte.
	partEntries = 4096
	nextLogName = "log-" + tempName
)

// logDraft is the beginning of the next log. Until that is whole, changes go to the present one.
type logDraft struct {
	bytes    int
	next     Index   // the first entry that it lacks
	outdated []Index // those that it has, and that have changed since
	wentLast bool    // so other work has the next turn
}

// takeLongLogWork returns the next part of a rewrite, or of more changes than one batch should take, or nil.
// Each is a batch of its own, so that a disk too full for it fails nothing else.
func (s *Store) takeLongLogWork(othersWait bool) *logWork {
	d := &s.draft
	if len(s.unlogged) > partEntries && s.failure == nil && !s.log.mustRewrite {
		w := &logWork{clock: s.clock, entries: slices.Clip(s.unlogged[:partEntries])}
		s.unlogged = s.unlogged[partEntries:]
		w.frames.checkpoint(s.clock)
		for _, i := range w.entries {
			w.frames.change(&s.catalog, i)
		}
		s.noteLogging(w.entries)
		return w
	}
	if d.wentLast = s.compactDue && !(d.wentLast && othersWait); !d.wentLast {
		return nil
	}
	end := d.next + partEntries
	if int(end) >= s.count || s.log.mustRewrite {
		return s.takeLogWork(true)
	}
	w := &logWork{part: true, drafted: d.bytes, frames: s.encodeUpTo(end)}
	d.next = end
	return w
}

// encodeUpTo continues the draft with the entries before end.
func (s *Store) encodeUpTo(end Index) frameWriter {
	f := frameWriter{out: make([]byte, 0, s.neededLogBytes()/max(s.count, 1)*int(end-s.draft.next))}
	if s.draft.next == 0 {
		s.stillLogged = 0
		f.header(s.header)
		f.checkpoint(s.clock)
	}
	for i := s.draft.next; i < end; i++ {
		if !s.isSpentChunk(i) && !s.Entry(i).isForgotten() {
			f.entry(&s.catalog, i)
		}
	}
	return f
}

// extendDraft syncs each part, so that no sync has the whole log to wait for.
func (w *logWork) extendDraft(folder disk.FS) error {
	write := folder.Append
	if w.drafted == 0 {
		write = folder.WriteFile
	}
	err := write(nextLogName, w.frames.finish())
	if err == nil {
		err = folder.Sync(nextLogName)
	}
	if err != nil {
		_ = folder.Remove(nextLogName) // the next draft replaces it otherwise
	}
	return err
}

// finishDraft ends a rewrite that is whole or has failed. The next flush tries again if need be.
func (s *Store) finishDraft(w *logWork, err error) {
	if w.part && err == nil {
		s.draft.bytes += len(w.frames.out)
	} else if w.part || w.whole {
		s.draft, s.compactDue = logDraft{}, false
	}
}
