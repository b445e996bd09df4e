package disk

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
)

// Draft returns a view of a folder whose changes stay in memory, so that the folder itself is only read.
func Draft(folder FS) FS { return &draft{folder: folder, changed: map[string]*drafted{}} }

type draft struct {
	folder  FS
	mu      sync.Mutex
	changed map[string]*drafted // nil for a name that has been removed
}

type drafted struct {
	data   []byte
	origin string // unless empty, the folder's file that has the content
}

func (d *draft) List() ([]File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	found, err := d.folder.List()
	var files []File
	sizes := map[string]int{}
	for _, file := range found {
		if _, changed := d.changed[file.Name]; !changed {
			files = append(files, file)
		}
		sizes[file.Name] = file.Size
	}
	for name, f := range d.changed {
		if f != nil {
			files = append(files, File{name, len(f.data) + sizes[f.origin]})
		}
	}
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	return files, err
}

func (d *draft) read(name string) ([]byte, error) {
	switch f, changed := d.changed[name]; {
	case !changed:
		return d.folder.ReadFile(name)
	case f == nil:
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	case f.origin != "":
		return d.folder.ReadFile(f.origin)
	default:
		return f.data, nil
	}
}

func (d *draft) ReadFile(name string) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.read(name)
}

func (d *draft) ReadPart(name string, at, size int) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, changed := d.changed[name]; !changed {
		return d.folder.ReadPart(name, at, size)
	}
	data, err := d.read(name)
	return slices.Clone(data[min(at, len(data)):min(at+size, len(data))]), err
}

func (d *draft) WriteParts(name string, parts [][]byte) error {
	return d.WriteFile(name, slices.Concat(parts...))
}

func (d *draft) Reread(name string) ([]byte, error) { return d.ReadFile(name) }

func (d *draft) WriteFile(name string, data []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changed[name] = &drafted{data: slices.Clip(data)}
	return nil
}

func (d *draft) edit(name string, edit func([]byte) []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	data, err := d.read(name)
	if f := d.changed[name]; f == nil || f.origin != "" {
		data = slices.Clip(data) // what lies beyond is the folder's
	}
	if err == nil {
		d.changed[name] = &drafted{data: edit(data)}
	}
	return err
}

func (d *draft) Append(name string, more []byte) error {
	return d.edit(name, func(data []byte) []byte { return append(data, more...) })
}

func (d *draft) Truncate(name string, size int) error {
	return d.edit(name, func(data []byte) []byte { return slices.Clip(data[:min(size, len(data))]) })
}

func (d *draft) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, changed := d.changed[from]
	if !changed {
		f = &drafted{origin: from}
	}
	if _, err := d.read(from); IsGone(err) {
		return err
	}
	d.changed[from] = nil
	d.changed[to] = f
	return nil
}

func (d *draft) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changed[name] = nil
	return nil
}

func (d *draft) Sync(string) error       { return nil }
func (d *draft) SyncEach([]string) error { return nil }
func (d *draft) SyncDir() error          { return nil }
func (d *draft) Space() Space            { return Space{Bytes: Unlimited, Files: Unlimited} }

// Recycle does nothing, since what is written stays in memory.
func (d *draft) Recycle([]byte) {}
