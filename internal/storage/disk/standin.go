//go:build linux

package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A name whose inode is damaged can be neither opened, replaced nor removed until fsck has run.
// Its file lives on under the name with standIn appended, and callers never see that.
// An empty file with retired appended says so for good, or the old file would come back once it is mended.
const standIn, retired = ".standin", ".retired"

// needsStandIn reports whether this path is damaged, as opposed to its whole folder.
func needsStandIn(path string) bool {
	_, err := os.Lstat(path)
	if !isDamage(err) {
		return false
	}
	_, err = os.Lstat(path + standIn)
	return errors.Is(err, fs.ErrNotExist)
}

// OpenInside is Open for a folder within another. If its inode is damaged, it starts afresh under a stand-in.
// One that root makes belongs to the other's user.
func OpenInside(parent, name string) (*Dir, error) {
	entries, _ := os.ReadDir(parent) // Open tells what is wrong
	path := filepath.Join(parent, latestStandIns(entries).of(name))
	if needsStandIn(path) {
		path += standIn
	}
	if info, err := os.Stat(parent); err == nil && os.Geteuid() == 0 && os.Mkdir(path, 0o700) == nil {
		user := info.Sys().(*syscall.Stat_t)
		if err := os.Lchown(path, int(user.Uid), int(user.Gid)); err != nil {
			return nil, err
		}
	}
	return Open(path)
}

// Earlier returns the folders that this one stands in for, whether or not they can be opened again.
func (d *Dir) Earlier() (paths []string) {
	for path := d.path; strings.HasSuffix(path, standIn); {
		path = strings.TrimSuffix(path, standIn)
		if info, err := os.Lstat(path); isDamage(err) || err == nil && info.IsDir() {
			paths = append(paths, path)
		}
	}
	return paths
}

// standIns has the name on the disk of each file that has another.
type standIns map[string]string

func latestStandIns(entries []fs.DirEntry) standIns {
	s := standIns{}
	for _, entry := range entries { // sorted, so a stand-in's own stand-in comes later
		if old, isNote := strings.CutSuffix(entry.Name(), retired); isNote {
			s[withoutStandIn(old)] = old + standIn
		} else if name := withoutStandIn(entry.Name()); name != entry.Name() {
			s[name] = entry.Name()
		}
	}
	return s
}

func withoutStandIn(name string) string {
	for strings.HasSuffix(name, standIn) {
		name = strings.TrimSuffix(name, standIn)
	}
	return name
}

func (s standIns) of(name string) string {
	if other, ok := s[name]; ok {
		return other
	}
	return name
}

// create does something that makes a file, under a stand-in if the name is damaged.
func (d *Dir) create(name string, do func(path string) error) error {
	path := d.join(name)
	if err := d.change(func() error { return do(path) }); err == nil || !needsStandIn(path) {
		return err
	}
	if err := d.retire(name); err != nil {
		return err
	}
	return do(path + standIn)
}

// retire takes a name's damaged file out of use.
func (d *Dir) retire(name string) error {
	path := d.join(name)
	if err := d.change(func() error { return os.WriteFile(path+retired, nil, 0o600) }); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.standIns[name] = filepath.Base(path) + standIn
	return nil
}

func (d *Dir) join(name string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return filepath.Join(d.path, d.standIns.of(name))
}
