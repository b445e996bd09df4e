package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"example.com/cairn/internal/storage/disk"
)

// What a person has set, no neighbour can tell again. Such notes are therefore in a file of their own too, which outlives the log.
const (
	spareName = "settings"
	// spareCountNote counts their changes, so that a start can tell which of the two has the later.
	spareCountNote = "settings-count"
)

type spareNotes struct {
	spared   map[string]bool // their keys
	spareDue bool
}

// spareWork is a batch's part in that.
type spareWork struct {
	count   uint64
	frames  []byte
	written bool
}

// SetSetting is SetNote for a note that must outlive the log.
func (s *Store) SetSetting(key string, value []byte) error {
	same := s.spared[key] && bytes.Equal(s.Note(key), value)
	if err := s.SetNote(key, value); err != nil || same {
		return err
	}
	s.spared[key], s.spareDue = true, true
	return s.SetNote(spareCountNote, binary.AppendUvarint(nil, s.spareCount()+1))
}

func (n *notebook) spareCount() uint64 {
	count, _ := binary.Uvarint(n.Note(spareCountNote))
	return count
}

// loadSpare takes the file's notes if the log has lost them, and has a file that is damaged or behind written again.
func (s *Store) loadSpare() {
	s.spared = map[string]bool{spareCountNote: true}
	data, _ := s.fs.ReadFile(spareName) // the log has the same
	spare := Store{catalog: newCatalog(), notebook: newNotebook()}
	if found := spare.replay(data); found.end < len(data) || found.damagedBytes > 0 {
		clear(spare.notes)
	}
	logIsBehind := spare.spareCount() > s.spareCount() || spare.spareCount() == s.spareCount() && s.log.mustRewrite
	for key, value := range spare.Notes("") {
		if s.spared[key] = true; logIsBehind && len(value) == 0 {
			_ = s.SetNote(key, nil)
		} else if logIsBehind {
			_ = s.SetNote(key, value) // it fitted before
		}
	}
	s.spareDue = spare.spareCount() < s.spareCount()
}

func (s *Store) takeSpareWork() *spareWork {
	if !s.spareDue {
		return nil
	}
	var f frameWriter
	for _, key := range slices.Sorted(maps.Keys(s.spared)) {
		f.note(key, append([]byte{}, s.Note(key)...)) // an empty one stands for none
	}
	return &spareWork{count: s.spareCount(), frames: f.finish()}
}

// writeSpare follows the log, so the file never has a change that was refused. It fails no ticket.
func (b *Batch) writeSpare(folder disk.FS) {
	if w := b.spare; w != nil && b.logged {
		w.written = writeAtomically(folder, spareName, w.frames) == nil && b.syncDir(folder) == nil
	}
}

func (s *Store) finishSpare(b *Batch) {
	if w := b.spare; w != nil && w.written && w.count == s.spareCount() {
		s.spareDue = false
	}
}
