package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// A card that drops off its bus and is mounted again has the same path, but the old handle neither locks nor syncs it.
// And while it is away, the path may lead to the bare mount point, where nothing must be written.

var (
	errRemounted = errors.New("the disk has been mounted again, and may lack the latest changes")
	errAway      = errors.New("the folder is not there") // unlike a missing file, it may come back with all its files
	errReplaced  = errors.New("another folder has taken its place; if that is meant, restart the node")
)

// mount is a folder as one mounting of its file system has it.
type mount struct {
	handle *os.File // holds the lock
	info   os.FileInfo
	same   folderID // in any mounting
}

type folderID struct {
	system syscall.Fsid
	inode  uint64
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
	m.same = folderID{system.Fsid, m.info.Sys().(*syscall.Stat_t).Ino}
	return m, nil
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
	if err = errReplaced; m.same == d.same {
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
