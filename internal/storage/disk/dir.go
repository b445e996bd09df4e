//go:build linux

package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Dir is a real folder.
type Dir struct {
	path string
	// foreign is set when root works in another user's folder, as in an import for a stopped service.
	foreign *syscall.Stat_t
	// readFlags keep a read from noting its time, for which it would wait behind a stalled write. Only a file's owner may ask that.
	readFlags int

	mountMu sync.Mutex
	mount
	label                   string // see LabelFile
	remounts                int
	namesChanged, namesLost bool // since the last SyncDir; and on a mount that has gone
	unnamed                 bool // the new folder's own name has yet to be synced

	mu       sync.Mutex
	standIns standIns

	buffers buffers
}

// Open makes the folder if need be, and locks it until Close or the end of the process.
func Open(dir string) (*Dir, error) {
	// The folder's own name is synced when it is claimed.
	if err := cmp.Or(MakeFolder(filepath.Join(dir, "..")), os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	m, err := openMount(dir)
	if err != nil {
		return nil, err
	}
	d := &Dir{path: dir, mount: m}
	d.label = d.readLabel()
	if err := d.claim(); err != nil {
		m.handle.Close()
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return d, nil
}

func (d *Dir) claim() error {
	if err := d.lock(); err != nil {
		return err
	}
	folder := d.info.Sys().(*syscall.Stat_t)
	if os.Geteuid() == 0 && folder.Uid != 0 {
		d.foreign = folder
	}
	if os.Geteuid() == 0 || os.Geteuid() == int(folder.Uid) {
		d.readFlags = unix.O_NOATIME
	}
	entries, err := os.ReadDir(d.path)
	// A folder with files in it may have other uses, so it keeps its mode.
	if d.standIns = latestStandIns(entries); err != nil || len(entries) > 0 {
		return err
	}
	// The sync keeps a power loss from taking the whole new folder. A disk that takes no changes must still be read.
	// Only its owner may set a folder's mode. In another's, the files are private all the same.
	if err = d.handle.Chmod(0o700); err == nil || errors.Is(err, fs.ErrPermission) {
		err = SyncName(d.path)
	}
	if errors.Is(err, syscall.EROFS) || isDamage(err) {
		d.unnamed = true
		return nil
	}
	return err
}

// Close releases the folder.
func (d *Dir) Close() error {
	d.mountMu.Lock()
	defer d.mountMu.Unlock()
	return d.close()
}

// List implements FS.
func (d *Dir) List() ([]File, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	files := make([]File, 0, len(entries))
	for _, entry := range entries {
		name := withoutStandIn(entry.Name())
		inUse := filepath.Base(d.join(name)) == entry.Name()
		switch info, err := entry.Info(); {
		case isDamage(err) && inUse:
			files = append(files, File{name, Unreadable})
		case isDamage(err):
			files = append(files, File{entry.Name() + " (replaced)", Unreadable})
		case err != nil:
			return nil, err
		case info.Mode().IsRegular() && inUse && !strings.HasSuffix(name, retired):
			files = append(files, File{name, int(info.Size())})
		}
	}
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

// ReadFile implements FS.
func (d *Dir) ReadFile(name string) ([]byte, error) {
	f, err := os.OpenFile(d.join(name), os.O_RDONLY|d.readFlags, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	data := bytes.NewBuffer(d.buffers.take(int(info.Size()) + bytes.MinRead))
	_, err = data.ReadFrom(f)
	return data.Bytes(), err
}

// ReadPart implements FS.
func (d *Dir) ReadPart(name string, at, size int) ([]byte, error) {
	f, err := os.OpenFile(d.join(name), os.O_RDONLY|d.readFlags, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, size)
	n, err := f.ReadAt(data, int64(at))
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

// Reread implements FS.
func (d *Dir) Reread(name string) ([]byte, error) {
	f, err := os.Open(d.join(name))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()); err != nil {
		return nil, err
	}
	return d.ReadFile(name)
}

// WriteFile implements FS.
func (d *Dir) WriteFile(name string, data []byte) error {
	err := d.create(name, func(path string) error { return os.WriteFile(path, data, 0o600) })
	if d.foreign != nil && !errors.Is(err, errReplaced) {
		// The folder's owner must be able to read it, or to replace what a failure left.
		err = cmp.Or(err, os.Lchown(d.join(name), int(d.foreign.Uid), int(d.foreign.Gid)))
	}
	return err
}

// WriteParts implements FS.
func (d *Dir) WriteParts(name string, parts [][]byte) error {
	return d.WriteFile(name, slices.Concat(parts...))
}

// Append implements FS.
func (d *Dir) Append(name string, data []byte) error {
	return d.change(func() error {
		f, err := os.OpenFile(d.join(name), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		if _, err = f.Write(data); err == nil {
			allocateAhead(f)
		}
		return errors.Join(err, f.Close())
	})
}

// A file that grows takes aheadBytes before it needs them, while the disk has ample room. So another program that fills the disk does not stop it at once.
const aheadBytes, ampleBytes = 256 << 10, 4 << 20

func allocateAhead(f *os.File) {
	var file unix.Stat_t
	var system unix.Statfs_t
	fd := int(f.Fd())
	if unix.Fstat(fd, &file) == nil && file.Blocks*512 < file.Size+aheadBytes/2 && unix.Fstatfs(fd, &system) == nil && int64(system.Bavail)*int64(system.Bsize) >= ampleBytes {
		_ = unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, file.Size, aheadBytes) // not every file system can
	}
}

// Truncate implements FS.
func (d *Dir) Truncate(name string, size int) error {
	return d.change(func() error { return os.Truncate(d.join(name), int64(size)) })
}

// Sync implements FS.
func (d *Dir) Sync(name string) error {
	f, err := os.Open(d.join(name))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), d.stayed())
}

// SyncEach implements FS. A file system with a journal serves all the syncs that wait with one commit.
func (d *Dir) SyncEach(names []string) error {
	errs := make([]error, len(names))
	var syncs sync.WaitGroup
	for n, name := range names {
		syncs.Go(func() { errs[n] = d.Sync(name) })
	}
	syncs.Wait()
	return cmp.Or(errs...)
}

// Rename implements FS.
func (d *Dir) Rename(from, to string) error {
	err := d.create(to, func(path string) error { return os.Rename(d.join(from), path) })
	if err == nil && to == LabelFile {
		d.mountMu.Lock()
		defer d.mountMu.Unlock()
		d.label = d.readLabel()
	}
	return err
}

// Remove implements FS.
func (d *Dir) Remove(name string) error {
	err := d.change(func() error { return os.Remove(d.join(name)) })
	if err != nil && needsStandIn(d.join(name)) {
		return d.retire(name)
	}
	return err
}

// Space implements FS.
func (d *Dir) Space() Space {
	_, _ = d.follow() // so that an idle node locks it again; the next change has the error
	d.mountMu.Lock()
	space := Space{Unlimited, Unlimited, d.remounts}
	d.mountMu.Unlock()
	var system syscall.Statfs_t
	if syscall.Statfs(d.path, &system) != nil {
		return space
	}
	if system.Blocks > 0 {
		space.Bytes = int64(system.Bavail) * int64(system.Bsize)
	}
	if system.Files > 0 {
		space.Files = int64(min(system.Ffree, Unlimited))
	}
	return space
}
