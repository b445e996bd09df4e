// Package fake is a disk.FS in memory that fails as real disks may: it loses
// power between any two operations, fills up, fails syncs and damages files.
package fake

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"example.com/cairn/internal/storage/disk"
)

// Disk is one device's folder. It is not safe for concurrent use.
type Disk struct {
	pool *Pool
	rand *rand.Rand

	files    map[string]*file
	durable  map[string]*file // the names as of the last SyncDir
	unsynced []nameChange     // what happened to names since
	snapshot map[string]*file

	opsLeft      int // until power is lost; negative means never
	full         bool
	capacity     int // in blocks, or 0 for no limit
	mostFiles    int // or 0 for no limit
	failSyncs    bool
	dropNames    bool
	remounts     int
	bytesWritten int64
}

// file is a file's content as a program sees it, and as it is on the medium.
type file struct {
	now, synced content
	dirty       bool
	// lostFrom and lostTo span bytes that a failed sync gave up on. They still
	// read back until the power goes, and no later sync saves them.
	lostFrom, lostTo int
}

// content is never changed in place, except that tail grows.
type content struct {
	head *blob
	more []*blob // further parts, which disks share one by one
	tail []byte
}

// nameChange is a creation (no from), a removal (no to) or a renaming.
type nameChange struct {
	from, to string
	file     *file
}

func contentOf(data []byte) content { return content{head: &blob{data}} }

func (c content) size() int {
	size := len(c.head.data) + len(c.tail)
	for _, part := range c.more {
		size += len(part.data)
	}
	return size
}

func (c content) clipped() content { return content{c.head, c.more, slices.Clip(c.tail)} }

func (c content) bytes() []byte {
	if len(c.tail)+len(c.more) == 0 {
		return slices.Clip(c.head.data)
	}
	data := append(make([]byte, 0, c.size()), c.head.data...)
	for _, part := range c.more {
		data = append(data, part.data...)
	}
	return append(data, c.tail...)
}

var empty = contentOf(nil)

// List implements disk.FS.
func (d *Disk) List() ([]disk.File, error) {
	files := make([]disk.File, 0, len(d.files))
	for _, name := range d.names() {
		files = append(files, disk.File{Name: name, Size: d.files[name].now.size()})
	}
	return files, nil
}

// ReadFile implements disk.FS. Unless the file was appended to, nothing is copied.
func (d *Disk) ReadFile(name string) ([]byte, error) {
	f, err := d.find(name)
	if err != nil {
		return nil, err
	}
	return f.now.bytes(), nil
}

// ReadPart implements disk.FS. A part that was written as one is not copied.
func (d *Disk) ReadPart(name string, at, size int) ([]byte, error) {
	f, err := d.find(name)
	if err != nil {
		return nil, err
	}
	var data []byte
	take := func(part []byte) {
		data = append(data, part[min(max(at, 0), len(part)):min(max(at+size, 0), len(part))]...)
		at -= len(part)
	}
	for _, parts := range [...][]*blob{{f.now.head}, f.now.more} {
		for _, part := range parts {
			if at == 0 && len(part.data) == size {
				return slices.Clip(part.data), nil
			}
			take(part.data)
		}
	}
	take(f.now.tail)
	return data, nil
}

// Reread implements disk.FS.
func (d *Disk) Reread(name string) ([]byte, error) {
	if f := d.files[name]; f != nil && !f.dirty {
		f.now, f.lostFrom, f.lostTo = f.synced.clipped(), 0, 0
	}
	return d.ReadFile(name)
}

// WriteFile implements disk.FS.
func (d *Disk) WriteFile(name string, data []byte) error {
	d.spendOp()
	f := d.files[name]
	if f == nil && d.mostFiles != 0 && len(d.files) >= d.mostFiles {
		return &fs.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	} else if f == nil {
		f = &file{synced: empty}
		d.files[name] = f
		d.unsynced = append(d.unsynced, nameChange{to: name, file: f})
	}
	f.now = empty
	data, err := d.fit(name, data)
	*f = file{now: content{head: d.pool.share(data)}, synced: f.synced, dirty: true}
	return err
}

// WriteParts implements disk.FS.
func (d *Disk) WriteParts(name string, parts [][]byte) error {
	if d.full || d.capacity+d.mostFiles != 0 || len(parts) == 0 {
		return d.WriteFile(name, slices.Concat(parts...))
	}
	err := d.WriteFile(name, parts[0])
	for _, part := range parts[1:] {
		d.files[name].now.more = append(d.files[name].now.more, d.pool.share(part))
		d.bytesWritten += int64(len(part))
	}
	return err
}

// Append implements disk.FS.
func (d *Disk) Append(name string, data []byte) error {
	d.spendOp()
	f, err := d.find(name)
	if err != nil {
		return err
	}
	data, err = d.fit(name, data)
	f.now.tail, f.dirty = append(f.now.tail, data...), true
	return err
}

// Truncate implements disk.FS.
func (d *Disk) Truncate(name string, size int) error {
	d.spendOp()
	f, err := d.find(name)
	if err != nil || size >= f.now.size() {
		return err
	}
	if head := f.now.head.data; len(f.now.more) > 0 {
		f.now = contentOf(f.now.bytes()[:size])
	} else if size < len(head) {
		f.now = contentOf(head[:size])
	} else {
		f.now.tail = slices.Clip(f.now.tail[:size-len(head)])
	}
	f.lostFrom, f.lostTo, f.dirty = min(f.lostFrom, size), min(f.lostTo, size), true
	return nil
}

// Sync implements disk.FS.
func (d *Disk) Sync(name string) error {
	d.spendOp()
	f, err := d.find(name)
	if err != nil {
		return err
	}
	if d.failSyncs {
		if f.dirty {
			if f.lostFrom == f.lostTo {
				f.lostFrom = commonPrefix(f.synced.bytes(), f.now.bytes())
			}
			f.lostTo = f.now.size()
		}
		return &fs.PathError{Op: "sync", Path: name, Err: syscall.EIO}
	}
	f.synced, f.dirty = f.onMedium(), false
	return nil
}

// SyncEach implements disk.FS.
func (d *Disk) SyncEach(names []string) error { return Each(names, d.Sync) }

// Each is SyncEach for a disk that syncs one file after another.
func Each(names []string, sync func(name string) error) (err error) {
	for _, name := range names {
		err = errors.Join(err, sync(name))
	}
	return err
}

// onMedium returns what writing the file back would leave on the medium.
func (f *file) onMedium() content {
	if f.lostFrom == f.lostTo {
		return f.now
	}
	data := slices.Clone(f.now.bytes())
	clear(data[f.lostFrom:f.lostTo])
	return contentOf(data)
}

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error { return d.changeName(from, to) }

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error { return d.changeName(name, "") }

func (d *Disk) changeName(from, to string) error {
	d.spendOp()
	f, err := d.find(from)
	if err != nil {
		return err
	}
	change := nameChange{from, to, f}
	change.apply(d.files)
	d.unsynced = append(d.unsynced, change)
	return nil
}

func (c nameChange) apply(names map[string]*file) {
	if c.from != "" {
		if names[c.from] != c.file {
			return // it depends on a change that was lost
		}
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.file
	}
}

// SyncDir implements disk.FS.
func (d *Disk) SyncDir() error {
	d.spendOp()
	if d.dropNames {
		d.saveSomeNames()
	}
	if d.failSyncs || d.dropNames {
		return &fs.PathError{Op: "sync", Path: ".", Err: syscall.EIO}
	}
	for _, change := range d.unsynced {
		if change.from != "" { // even if the medium never got the file under that name
			d.durable[change.from] = change.file
		}
		change.apply(d.durable)
	}
	d.unsynced = slices.Delete(d.unsynced, 0, len(d.unsynced))
	return nil
}

// Space implements disk.FS.
func (d *Disk) Space() disk.Space {
	if d.full {
		return disk.Space{Files: disk.Unlimited, Remounts: d.remounts}
	}
	if d.mostFiles != 0 {
		return disk.Space{Bytes: disk.Unlimited, Files: int64(d.mostFiles - len(d.files)), Remounts: d.remounts}
	}
	if d.capacity != 0 {
		return disk.Space{Bytes: int64(d.capacity-d.blocks()) * blockBytes, Files: disk.Unlimited, Remounts: d.remounts}
	}
	return disk.Space{Bytes: disk.Unlimited, Files: disk.Unlimited, Remounts: d.remounts}
}

const blockBytes = 4096

func blocksOf(bytes int) int { return (bytes + blockBytes - 1) / blockBytes }

func (d *Disk) blocks() (used int) {
	for _, f := range d.files {
		used += blocksOf(f.now.size())
	}
	return used
}

// Fill leaves the disk only the blocks that it uses now. Unlike after SetFull, those that are freed can be used again.
func (d *Disk) Fill() { d.capacity = d.blocks() }

// UseUpInodes leaves the disk only as many files as it has now.
func (d *Disk) UseUpInodes() { d.mostFiles = len(d.files) }

// BytesWritten counts the content written since the disk was made.
func (d *Disk) BytesWritten() int64 { return d.bytesWritten }

// fit returns the part of data that the disk has room for.
func (d *Disk) fit(name string, data []byte) (written []byte, err error) {
	size := d.files[name].now.size()
	if len(data) > 0 && (d.full || d.capacity != 0 && d.blocks()-blocksOf(size)+blocksOf(size+len(data)) > d.capacity) {
		part := 0
		if d.full {
			part = d.rand.IntN(len(data))
		}
		data, err = data[:part], &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	d.bytesWritten += int64(len(data))
	return data, err
}

func (d *Disk) find(name string) (*file, error) {
	if f := d.files[name]; f != nil {
		return f, nil
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

func (d *Disk) names() []string { return slices.Sorted(maps.Keys(d.files)) }

// Recycle does nothing, since files and their readers share their bytes.
func (d *Disk) Recycle([]byte) {}
