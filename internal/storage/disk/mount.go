//go:build linux

package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A card that drops off its bus and is mounted again has the same path, but the old handle neither locks nor syncs it.
// And while it is away, the path may lead to the bare mount point, where nothing must be written.

// mount is a folder as one mounting of its file system has it.
type mount struct {
	handle   *os.File // holds the lock
	info     os.FileInfo
	id       folderID
	mounting [3]uint64 // its device, and its number if the system gives that
	place    place
}

// place tells a card from the disk under its mount point, which may have the copy that the folder was moved from.
type place struct {
	kind  int64 // of file system
	depth int   // below the mount point
}

// folderID is the same in any mounting of some file systems. Others number themselves by their block device, and FAT numbers its inodes anew.
type folderID struct {
	system syscall.Fsid
	inode  uint64
}

func (d *Dir) readLabel() string {
	text, err := os.ReadFile(filepath.Join(d.path, LabelFile))
	if err != nil {
		text, _ = os.ReadFile(filepath.Join(d.path, "..", LabelFile)) // without one it is known only by its ID
	}
	return string(text)
}

// isAgain reports whether m is this folder in another mounting. A copy that is moved into its place in the same one is not.
func (d *Dir) isAgain(m mount) bool {
	return m.id == d.id || d.label != "" && d.label == d.readLabel() && m.mounting != d.mounting && m.place == d.place
}

func openMount(path string) (m mount, err error) {
	if m.handle, err = os.Open(path); err != nil {
		return m, err
	}
	var system syscall.Statfs_t
	if m.info, err = m.handle.Stat(); err == nil {
		err = syscall.Fstatfs(int(m.handle.Fd()), &system)
	}
	if err != nil {
		return m, errors.Join(err, m.handle.Close())
	}
	m.id, m.mounting = folderID{system.Fsid, m.info.Sys().(*syscall.Stat_t).Ino}, m.mountingAbove(0)
	for m.place.kind = int64(system.Type); m.place.depth < maxDepth && m.mountingAbove(m.place.depth+1) == m.mounting; {
		m.place.depth++
	}
	return m, nil
}

// maxDepth ends the way up on the root's file system, whose top is its own parent.
const maxDepth = 64

// mountingAbove returns that of the folder so many levels up.
func (m mount) mountingAbove(levels int) [3]uint64 {
	var info unix.Statx_t
	_ = unix.Statx(int(m.handle.Fd()), "."+strings.Repeat("/..", levels), 0, unix.STATX_MNT_ID, &info) // failing that, no mounting counts as new
	return [3]uint64{uint64(info.Dev_major), uint64(info.Dev_minor), info.Mnt_id}
}

func (m mount) lock() error {
	err := syscall.Flock(int(m.handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

func (m mount) close() error {
	// Closing alone would leave the lock with any child that has been forked and not yet started its program.
	return errors.Join(syscall.Flock(int(m.handle.Fd()), syscall.LOCK_UN), m.handle.Close())
}

// follow makes sure that the path leads to the locked folder, and reports whether that has been mounted again since the last call.
func (d *Dir) follow() (remounted bool, err error) {
	d.mountMu.Lock()
	defer d.mountMu.Unlock()
	info, err := os.Stat(d.path)
	if errors.Is(err, os.ErrNotExist) {
		return false, fmt.Errorf("%s: %w", d.path, errAway)
	} else if err != nil || os.SameFile(info, d.info) {
		return false, err
	}
	m, err := openMount(d.path)
	if err != nil {
		return false, err
	}
	if err = errReplaced; d.isAgain(m) {
		err = m.lock()
	}
	if err != nil {
		return false, errors.Join(fmt.Errorf("%s: %w", d.path, err), m.handle.Close())
	}
	_ = d.mount.close() // its disk is gone
	d.mount, d.remounts, d.namesLost = m, d.remounts+1, d.namesLost || d.namesChanged
	return true, nil
}

// change does something to the folder, if that is still in its place.
func (d *Dir) change(do func() error) error {
	if _, err := d.follow(); err != nil {
		return err
	}
	d.mountMu.Lock()
	d.namesChanged = true
	d.mountMu.Unlock()
	return do()
}

// stayed returns an error if a sync may have gone to another mounting than the changes before it.
func (d *Dir) stayed() error {
	remounted, err := d.follow()
	if remounted {
		return errRemounted
	}
	return err
}

// SyncDir implements FS.
func (d *Dir) SyncDir() error {
	if _, err := d.follow(); err != nil {
		return err
	}
	d.mountMu.Lock()
	handle, lost := d.handle, d.namesLost
	d.namesChanged, d.namesLost = false, false
	d.mountMu.Unlock()
	if lost {
		return errRemounted
	}
	if d.unnamed {
		if err := SyncName(d.path); err != nil {
			return err
		}
		d.unnamed = false
	}
	return handle.Sync()
}
