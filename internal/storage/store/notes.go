package store

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"strings"
)

// Limits on notes.
const (
	MaxNoteKeyBytes   = 1024
	MaxNoteValueBytes = 256 << 10
	MaxNotesBytes     = 8 << 20 // all keys and values together
)

// ErrNoteTooLarge means that a note would pass one of the limits.
var ErrNoteTooLarge = errors.New("no room for this note")

// notebook holds small values that other packages need after a restart.
type notebook struct {
	notes         map[string][]byte
	noteBytes     int
	unloggedNotes map[string]bool
}

// SetNote keeps a copy of value under key; nil deletes. The change is durable
// after the next Sync, or the next Put or Update that is.
func (n *notebook) SetNote(key string, value []byte) error {
	old, had := n.notes[key]
	if had == (value != nil) && bytes.Equal(old, value) {
		return nil
	}
	if len(key) > MaxNoteKeyBytes || len(value) > MaxNoteValueBytes || n.noteBytesWith(key, value) > MaxNotesBytes {
		return ErrNoteTooLarge
	}
	n.setNote(key, value)
	n.unloggedNotes[key] = true
	return nil
}

func (n *notebook) setNote(key string, value []byte) {
	n.noteBytes = n.noteBytesWith(key, value)
	if value == nil {
		delete(n.notes, key)
	} else {
		n.notes[key] = bytes.Clone(value)
	}
}

func (n *notebook) noteBytesWith(key string, value []byte) int {
	total := n.noteBytes
	if old, had := n.notes[key]; had {
		total -= len(key) + len(old)
	}
	if value != nil {
		total += len(key) + len(value)
	}
	return total
}

// Note returns the value under key, or nil. The caller must not change it.
func (n *notebook) Note(key string) []byte { return n.notes[key] }

// Notes yields the notes whose keys start with prefix, in the order of their
// keys. The caller may set and delete notes meanwhile.
func (n *notebook) Notes(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var keys []string
		for key := range n.notes {
			if strings.HasPrefix(key, prefix) {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			if value, ok := n.notes[key]; ok && !yield(key, value) {
				return
			}
		}
	}
}
