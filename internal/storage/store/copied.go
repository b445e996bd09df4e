package store

import (
	"time"

	"example.com/cairn/internal/storage/disk"
)

const (
	stampNote, copiedNote = "stamp", "copied-at"
	// bornNote has when the log's file was made. A log that is written afresh gets it with its next records.
	bornNote = "log-born"
	// coarsestTime is the step of a file's time of writing on FAT.
	coarsestTime = 2 * time.Second
)

// Origin is what the file system says of a folder's files. A tool that skips unchanged files leaves the format file alone, but not the log.
type Origin struct {
	stamp       func(name string) disk.Stamp
	format, log disk.Stamp
}

// OriginOf must be called before Open, which writes to the log. stamp is nil if the disk has none.
func OriginOf(stamp func(name string) disk.Stamp) Origin {
	if stamp == nil {
		return Origin{}
	}
	return Origin{stamp, stamp(formatName), stamp(logName)}
}

// NoteOrigin finds out whether the folder is a copy.
func (s *Store) NoteOrigin(o Origin) {
	if s.stamp = o.stamp; s.stamp == nil {
		return
	}
	differs := func(note string, is int64) bool { return is != 0 && s.numberNote(note, is) != is }
	// An append sets both times. A tool that overwrites a file in place then puts one back.
	backdated := o.log.Changed > o.log.Written+int64(coarsestTime)
	// An earlier release's log, or one that has just been written afresh, cannot show that it is no copy.
	untold := o.log.Changed != 0 && s.Note(bornNote) == nil
	if differs(stampNote, o.format.Changed) || differs(bornNote, o.log.Born) || backdated || untold {
		s.foundCopied = true
		s.setNumberNote(copiedNote, int64(s.epoch))
	}
	if is := s.stamp(formatName).Changed; is != 0 {
		s.setNumberNote(stampNote, is)
	}
	s.setNumberNote(bornNote, s.stamp(logName).Born)
}

// FoundCopied reports whether this start has found it to be one.
func (s *Store) FoundCopied() bool { return s.foundCopied }

// WholeSince returns when the folder was new, or was last found to be a copy. What was saved before then may have successors that it lacks.
func (s *Store) WholeSince() time.Duration {
	return min(time.Duration(s.numberNote(copiedNote, 0)), s.epoch)
}
