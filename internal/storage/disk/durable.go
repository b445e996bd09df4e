package disk

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// What a command says that it has written must be on the disk, which may be a stick about to be pulled.

// syncsAtOnce lets a journal commit many files in one go.
const syncsAtOnce = 32

// Create makes a new file for this user alone. It leaves none unless that is whole and durable.
func Create(path string, fill func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(fill(file), file.Sync(), file.Close(), SyncName(path)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// CreateAtOnce is Create for a file that is long in the making. It has another name until it is whole, so no kill leaves a cut one under this.
func CreateAtOnce(path string, fill func(io.Writer) error) error {
	isFree := func() error {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or[error](err, &fs.PathError{Op: "open", Path: path, Err: syscall.EEXIST})
		}
		return nil
	}
	if err := isFree(); err != nil {
		return err
	}
	draft := filepath.Join(filepath.Dir(path), "unfinished-"+rand.Text()[:8]+".part")
	if err := Create(draft, fill); err != nil {
		if named, ok := errors.AsType[*fs.PathError](err); ok && named.Path == draft {
			named.Path = path
		}
		return err
	}
	err := isFree() // a stick's file system has no links, and not every one can rename without replacing
	if err == nil {
		err = os.Rename(draft, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	if err := SyncName(path); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// MakeFolder durably makes a folder for this user alone, and any that are missing above it.
func MakeFolder(path string) error {
	var missing []string
	for above := filepath.Clean(path); above != filepath.Dir(above); above = filepath.Dir(above) {
		if _, err := os.Stat(above); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, above)
	}
	err := os.MkdirAll(path, 0o700)
	for _, made := range missing {
		if err == nil {
			err = SyncName(made)
		}
	}
	return err
}

// SyncTree makes a folder durable, with its name and all that lies in it, but for folders that match a pattern.
func SyncTree(folder string, except string) error {
	var syncs errgroup.Group
	syncs.SetLimit(syncsAtOnce)
	err := fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return unlessUnsyncable(err)
		}
		if skipped, _ := filepath.Match(except, entry.Name()); skipped && entry.IsDir() {
			return fs.SkipDir
		}
		syncs.Go(func() error { return syncPath(filepath.Join(folder, path)) })
		return nil
	})
	return errors.Join(err, syncs.Wait(), SyncName(folder))
}

// SyncName makes the name of a new file or folder durable.
func SyncName(path string) error { return syncPath(filepath.Join(path, "..")) }

func syncPath(path string) error {
	access := os.O_RDONLY
	if info, err := os.Stat(path); runtime.GOOS == "windows" && err == nil && !info.IsDir() {
		access = os.O_WRONLY // which it needs to sync a file. It syncs no folder that Go can open
	}
	file, err := os.OpenFile(path, access, 0)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	return unlessUnsyncable(err)
}

// unlessUnsyncable leaves a sync to the system in a folder that this user may enter but not read, or whose file system syncs no folders.
func unlessUnsyncable(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
