package bundle

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"example.com/cairn/internal/storage/disk"
)

// Folder shows a folder with its bundles' members as files. Those cannot be appended to, truncated or read in part.
//
// It is weaker than disk.FS in two ways. A kill may undo what is not synced, as a power loss may: a member's removal,
// or a file that waits. And a member's new name with the same suffix is durable only once Tidy has rewritten its bundle.
type Folder struct {
	disk.FS
	set *Set
}

// Over returns the view of a folder, which must be the one that the set was loaded from.
func (s *Set) Over(folder disk.FS) Folder { return Folder{folder, s} }

// List implements disk.FS.
func (f Folder) List() ([]disk.File, error) {
	files, err := f.FS.List()
	files = slices.DeleteFunc(files, func(file disk.File) bool {
		return strings.HasSuffix(file.Name, suffix) || f.set.Has(file.Name) || file.Name == reserveName
	})
	for name, m := range f.set.members {
		files = append(files, disk.File{Name: name, Size: int(m.size)})
	}
	for name, data := range f.set.waiting {
		files = append(files, disk.File{Name: name, Size: len(*data)})
	}
	slices.SortFunc(files, func(a, b disk.File) int { return strings.Compare(a.Name, b.Name) })
	return files, err
}

// Location is where a member is. File is empty for any other file.
type Location struct {
	File, next string
	At, Size   int
	waiting    *[]byte
}

// InMemory reports whether the file has yet to be written.
func (l Location) InMemory() bool { return l.waiting != nil }

// Locate finds a member.
func (f Folder) Locate(name string) Location {
	f.set.mu.Lock()
	defer f.set.mu.Unlock()
	if m := f.set.members[name]; m != nil {
		return Location{File: m.in.file, next: m.in.next, At: int(m.at), Size: int(m.size)}
	}
	return Location{waiting: f.set.waiting[name]}
}

// ReadFile implements disk.FS. It finds a file even while that is being moved.
func (f Folder) ReadFile(name string) (data []byte, err error) {
	for at := f.Locate(name); ; {
		if at.waiting != nil {
			return *at.waiting, nil
		} else if at.File == "" {
			data, err = f.FS.ReadFile(name)
		} else if data, err = f.FS.ReadPart(at.File, at.At, at.Size); errors.Is(err, fs.ErrNotExist) && at.next != "" {
			data, err = f.FS.ReadPart(at.next, at.At, at.Size)
		}
		tried := at
		if len(data) > 0 {
			return data, err
		} else if at = f.Locate(name); at == tried {
			return data, err
		}
	}
}

// Reread implements disk.FS.
func (f Folder) Reread(name string) ([]byte, error) {
	at := f.Locate(name)
	if at.waiting != nil {
		return *at.waiting, nil
	} else if at.File == "" {
		return f.FS.Reread(name)
	}
	data, err := f.FS.Reread(at.File)
	if len(data) < at.At+at.Size && errors.Is(err, syscall.EIO) { // the bad sector may be another member's
		return f.FS.ReadPart(at.File, at.At, at.Size)
	} else if len(data) < at.At+at.Size {
		return nil, err
	}
	return slices.Clone(data[at.At:][:at.Size]), nil
}

// WriteFile implements disk.FS.
func (f Folder) WriteFile(name string, data []byte) error {
	if f.set.mayWait(name) && f.Space().Bytes > maxTidied*maxBytes {
		f.set.noteLoose(name)
		f.set.setWaiting(name, &data)
		return nil
	}
	err := f.FS.WriteFile(name, data)
	if err == nil {
		f.created(name)
	} else if f.set.Has(name) {
		f.set.extra = append(f.set.extra, name) // a part of it may be there
	}
	return err
}

// writeOut gives those of these files that wait in memory their own.
func (f Folder) writeOut(names ...string) error {
	for _, name := range names {
		if data := f.set.waiting[name]; data != nil {
			if err := f.WriteFile(name, *data); err != nil {
				_ = f.FS.Remove(name) // the next try replaces it otherwise
				return err
			}
		}
	}
	return nil
}

// created follows a new loose file, which takes the place of any member of that name.
func (f Folder) created(name string) {
	s := f.set
	s.extra = slices.DeleteFunc(s.extra, func(extra string) bool { return extra == name })
	s.setWaiting(name, nil)
	if s.noteLoose(name); s.Has(name) {
		s.moved = true
		s.place(name, nil)
	}
}

// Sync implements disk.FS.
func (f Folder) Sync(name string) error {
	if f.set.Has(name) {
		return nil
	}
	if err := f.writeOut(name); err != nil {
		return err
	}
	return f.FS.Sync(name)
}

// SyncEach implements disk.FS.
func (f Folder) SyncEach(names []string) error {
	if err := f.writeOut(names...); err != nil {
		return err
	}
	return f.FS.SyncEach(slices.DeleteFunc(slices.Clone(names), f.set.Has))
}

// Rename implements disk.FS. A member that takes another suffix, or is not small, becomes a loose file, which costs a sync.
func (f Folder) Rename(from, to string) error {
	s, m := f.set, f.set.members[from]
	switch {
	case m == nil:
		if err := f.writeOut(from); err != nil {
			return err
		}
		if err := f.FS.Rename(from, to); err != nil {
			return err
		}
		s.forgetLoose(from)
		f.created(to)
	case s.kindOf(to) == m.in.kind && !s.loose[m.in.kind][to] && !s.Has(to):
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.members, from)
		s.members[to], m.name, m.in.renamed = m, to, true
	default:
		data, err := f.ReadFile(from)
		if err == nil {
			err = disk.Replace(f.FS, draftName(0), to, data)
		}
		if err != nil {
			return err
		}
		f.created(to)
		s.moved = true
		s.place(from, nil)
	}
	return nil
}

// Remove implements disk.FS.
func (f Folder) Remove(name string) error {
	s, m := f.set, f.set.members[name]
	if m == nil {
		waited := s.waiting[name] != nil
		s.forgetLoose(name)
		if err := f.FS.Remove(name); !waited || !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if s.place(name, nil); m.in.empty() && !s.moved && !s.unsure {
		_ = f.file() // so that its room is free at once; SyncDir tries again
	}
	return nil
}

// SyncDir implements disk.FS.
func (f Folder) SyncDir() error {
	if f.set.moved || f.set.unsure {
		if err := f.syncNames(); err != nil {
			return err
		}
	}
	if err := f.file(); err != nil {
		return err
	}
	return f.syncNames()
}

func (f Folder) syncNames() error {
	s := f.set
	err := f.FS.SyncDir()
	if err == nil && s.unsure {
		err = f.findAgain()
	}
	if s.synced, s.unsure = err == nil, err != nil; err == nil {
		s.moved, s.removed = false, nil
	}
	return err
}

// findAgain follows a failed sync. A card that has been mounted again since may have lost any change of name.
func (f Folder) findAgain() error {
	s := f.set
	files, err := f.FS.List()
	listed := func(name string) bool {
		return slices.ContainsFunc(files, func(file disk.File) bool { return file.Name == name })
	}
	for _, file := range files {
		found, isBundle := parseName(file.Name, s.rules.Kinds)
		if !isBundle && s.Has(file.Name) || isBundle && slices.Contains(s.removed, found.id) {
			s.extra = append(s.extra, file.Name)
		} else if !isBundle {
			continue
		} else if at := slices.IndexFunc(s.bundles, func(b *bundle) bool { return b.id == found.id }); at >= 0 && file.Name != s.bundles[at].file && !listed(s.bundles[at].file) {
			b := s.bundles[at]
			b.filed = found.filed
			s.setFile(b, file.Name, "")
			s.noteDeaths(b)
		}
	}
	return err
}

// file gives up on the disk the places that have been given up in memory.
func (f Folder) file() error {
	s := f.set
	for ; len(s.extra) > 0; s.extra = s.extra[1:] { // first, since a bundle may be about to take such a name
		if err := f.FS.Remove(s.extra[0]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for ; len(s.unfiled) > 0; s.unfiled = s.unfiled[1:] {
		if err := f.fileBundle(s.unfiled[0]); err != nil {
			return err
		}
	}
	return nil
}

func (f Folder) fileBundle(b *bundle) error {
	s := f.set
	if b.empty() {
		if err := f.FS.Remove(b.file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.bundles, s.removed = slices.DeleteFunc(s.bundles, func(other *bundle) bool { return other == b }), append(s.removed, b.id)
		return nil
	}
	name := b.name()
	s.setFile(b, b.file, name)
	err := f.FS.Rename(b.file, name)
	if err == nil {
		b.filed = b.dead
		s.setFile(b, name, "")
	} else if disk.IsGone(err) { // a bad inode must not keep the whole folder from being synced
		b.erase = true
		s.names.Haunt()
		return nil
	}
	return err
}
