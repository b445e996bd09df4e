package store

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/storage/disk"
)

const witnessPrefix = "revoked-"

// Witness is a second record of the revocations, in a file of its own, so that it outlives the log.
// The file's name has the count, since a full disk still takes a name, and damage leaves that alone.
type Witness struct {
	Keys int    // how many are revoked
	Text []byte // unchecked, and nil if it cannot be read
}

// witnesses is the state of those files.
type witnesses struct {
	witness    Witness
	witnessDue bool
	named      int // the highest count that is durable as a name
	outdated   []string
}

// witnessWork is a batch's part in that.
type witnessWork struct {
	Witness
	outdated       []string
	named, written bool
}

func (w Witness) name() string { return witnessPrefix + strconv.Itoa(w.Keys) }

func (s *Store) loadWitness(files []disk.File) {
	for _, file := range files {
		number, isWitness := strings.CutPrefix(file.Name, witnessPrefix)
		if keys, err := strconv.Atoi(number); isWitness && err == nil {
			s.outdated, s.named = append(s.outdated, file.Name), max(s.named, keys)
		}
	}
	if s.witness.Keys = s.named; s.named > 0 {
		s.widen(s.named)
		s.witness.Text, _ = s.fs.ReadFile(s.witness.name()) // its reader checks it
	}
}

// Witness returns the latest, or the zero Witness.
func (s *Store) Witness() Witness { return s.witness }

// SetWitness has the next Flush write one, and later batches for as long as the disk refuses.
func (s *Store) SetWitness(w Witness) {
	s.witness, s.witnessDue, s.outdated = w, true, append(s.outdated, w.name())
	s.widen(w.Keys)
}

// Unwitnessed reports whether the disk has refused even the name of the latest.
func (s *Store) Unwitnessed() bool { return s.witness.Keys > s.named && s.refusing }

func (s *Store) takeWitnessWork() *witnessWork {
	if !s.witnessDue {
		return nil
	}
	isLatest := func(name string) bool { return name == s.witness.name() }
	return &witnessWork{Witness: s.witness, outdated: slices.DeleteFunc(slices.Clone(s.outdated), isLatest)}
}

// writeWitness fails no ticket, since the log has the same.
func (b *Batch) writeWitness(folder disk.FS) {
	w := b.witness
	if w == nil {
		return
	}
	err := writeAndSync(folder, w.name(), w.Text)
	_, missing := folder.ReadFile(w.name())
	w.named = cmp.Or(missing, b.syncDir(folder)) == nil
	if w.written = w.named && err == nil; w.written {
		for _, name := range w.outdated {
			_ = b.remove(folder, name) // the highest counts
		}
	}
}

func (s *Store) finishWitness(w *witnessWork) {
	if w != nil && w.named {
		s.named = max(s.named, w.Keys)
	}
	if w != nil && w.written && w.Keys == s.witness.Keys {
		s.witnessDue, s.outdated = false, []string{w.name()}
	}
}
