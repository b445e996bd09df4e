package store

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"strings"
)

// Limits on one note. There is none on all together: each kind is bounded by the table that it mirrors,
// and a shared limit would let one kind crowd out what another must remember.
const (
	MaxNoteKeyBytes   = 1024
	MaxNoteValueBytes = 256 << 10
)

// ErrNoteTooLarge means that a note would pass one of the limits.
var ErrNoteTooLarge = errors.New("this note is too large")

// notebook holds small values that other packages need after a restart.
type notebook struct {
	notes         map[string]map[string][]byte // by kindOf their keys, so that listing a few does not walk them all
	noteBytes     int
	unloggedNotes map[string]bool
}

func newNotebook() notebook {
	return notebook{notes: map[string]map[string][]byte{}, unloggedNotes: map[string]bool{}}
}

// kindOf returns a key up to its first slash, or "" if it has none.
func kindOf(key string) string { return key[:strings.IndexByte(key, '/')+1] }

// SetNote keeps a copy of value under key; nil deletes. The change is durable
// after the next Sync, or the next Put or Update that is. A note within the limits is never refused.
func (n *notebook) SetNote(key string, value []byte) error {
	old, had := n.notes[kindOf(key)][key]
	if had == (value != nil) && bytes.Equal(old, value) {
		return nil
	}
	if len(key) > MaxNoteKeyBytes || len(value) > MaxNoteValueBytes {
		return ErrNoteTooLarge
	}
	n.setNote(key, value)
	n.unloggedNotes[key] = true
	return nil
}

func (n *notebook) setNote(key string, value []byte) {
	kind := kindOf(key)
	if old, had := n.notes[kind][key]; had {
		n.noteBytes -= len(key) + len(old)
		delete(n.notes[kind], key)
	}
	if value == nil {
		return
	}
	if n.notes[kind] == nil {
		n.notes[kind] = map[string][]byte{}
	}
	n.notes[kind][key] = bytes.Clone(value)
	n.noteBytes += len(key) + len(value)
}

// Note returns the value under key, or nil. The caller must not change it.
func (n *notebook) Note(key string) []byte { return n.notes[kindOf(key)][key] }

// Notes yields the notes whose keys start with prefix, in the order of their
// keys. The caller may set and delete notes meanwhile.
func (n *notebook) Notes(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var keys []string
		for kind, notes := range n.notes {
			if kind != kindOf(prefix) && !strings.HasPrefix(kind, prefix) {
				continue
			}
			for key := range notes {
				if strings.HasPrefix(key, prefix) {
					keys = append(keys, key)
				}
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			if value, ok := n.notes[kindOf(key)][key]; ok && !yield(key, value) {
				return
			}
		}
	}
}
