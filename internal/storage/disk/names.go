package disk

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
)

const (
	// UnsureFile lists the names whose sync has failed, for a process that starts before they are mended.
	// It needs no sync: after a power loss, whatever can be read is on the medium.
	UnsureFile = "unsure-names"
	// HauntedFile says that a process's first sync has failed. Nothing knows what the one before had removed by then,
	// so any later power loss may bring such files back. It stays for good, since a start cannot tell that there was one.
	HauntedFile = "haunted"
	redoFile    = "redoing.tmp"
)

// Names makes a second SyncDir as good as a first. A system may give up on the renamings and removals that it
// failed to sync, and then report success, so they are made again.
type Names struct {
	changed []string // since the last sync that succeeded
	unsure  bool     // one has failed since
	tried   bool     // this process has had a sync succeed, or fail
	haunted bool     // its first failed, or Haunt was called, which HauntedFile must say before another counts
}

// LoadNames takes over from the last process that used the folder. It changes nothing.
func LoadNames(folder FS) *Names {
	n := &Names{}
	text, err := folder.ReadFile(UnsureFile)
	n.unsure = err == nil
	for name := range strings.FieldsSeq(string(text)) {
		if !strings.ContainsAny(name, "/\x00") { // a crash may have torn the list
			n.Changed(name)
		}
	}
	return n
}

// Changed adds a name that another process may have left unsynced.
func (n *Names) Changed(name string) { n.changed = append(n.changed, name) }

// Haunt says that some file may come back though it counts as removed. The next SyncDir writes HauntedFile first.
func (n *Names) Haunt() { n.haunted = true }

// Watch returns the folder through which to change names. Only one caller at a time may change any.
func (n *Names) Watch(folder FS) FS { return watched{folder, n} }

type watched struct {
	FS
	names *Names
}

func (w watched) Rename(from, to string) error { return w.note(w.FS.Rename(from, to), from, to) }
func (w watched) Remove(name string) error     { return w.note(w.FS.Remove(name), name) }

func (w watched) note(err error, names ...string) error {
	if err == nil {
		w.names.changed = append(w.names.changed, names...)
		w.leaveWord()
	}
	return err
}

func (w watched) leaveWord() {
	if n := w.names; n.unsure {
		slices.Sort(n.changed)
		n.changed = slices.Compact(n.changed)
		_ = w.FS.WriteFile(UnsureFile, []byte(strings.Join(n.changed, "\n"))) // a disk that refuses leaves it to memory
	}
}

func (w watched) SyncDir() error {
	n := w.names
	err := w.markHaunted()
	if err == nil && n.unsure {
		err = w.redo()
	}
	if err == nil {
		err = w.FS.SyncDir()
	}
	n.haunted, n.tried = err != nil && (n.haunted || !n.tried), true
	if err != nil {
		n.unsure = true
		_ = w.markHaunted() // for the next process; this one tries again
		w.leaveWord()
		return err
	}
	if n.unsure {
		_ = w.FS.Remove(UnsureFile) // if it stays, the next process only redoes too much
	}
	n.changed, n.unsure = n.changed[:0], false
	return nil
}

func (w watched) markHaunted() error {
	if !w.names.haunted {
		return nil
	}
	return w.note(w.FS.WriteFile(HauntedFile, nil), HauntedFile)
}

// redo gives each file its name again. Only once that is durable does it make and remove each name that
// has no file, since the medium may still have a renamed file under that name alone.
func (w watched) redo() error {
	var free []string
	for _, name := range w.names.changed {
		data, err := w.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			free = append(free, name)
		}
		if IsGone(err) {
			continue
		}
		if err == nil {
			err = Replace(w.FS, redoFile, name, data)
		}
		if err != nil {
			return err
		}
	}
	if err := w.FS.SyncDir(); err != nil {
		return err
	}
	for _, name := range free {
		if err := errors.Join(w.FS.WriteFile(name, nil), w.FS.Remove(name)); err != nil {
			return err
		}
	}
	return nil
}

// Replace leaves name either as it was or with all of data, by way of a scratch file.
// The change is durable after the next SyncDir.
func Replace(folder FS, scratch, name string, data []byte) error {
	err := folder.WriteFile(scratch, data)
	if err == nil {
		err = folder.Sync(scratch)
	}
	if err == nil {
		err = folder.Rename(scratch, name)
	}
	if err != nil {
		_ = folder.Remove(scratch) // the next use replaces it otherwise
	}
	return err
}
