package emu

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/storage/disk"
)

const (
	markerFile = "part.json"
	// diskWorkers hides the wait for fsync when folders are filled, read or deleted.
	diskWorkers = 16
)

// folder is where a part keeps its devices' folders. It is locked while the part runs.
type folder struct {
	path      string
	lock      *os.File
	ownParent bool
	earlier   marker // as it was found
}

// marker shows that the lab made a folder, and holds what a part needs to rejoin its run.
type marker struct {
	Run     string `json:"run"` // empty until the devices' folders are complete
	Devices int    `json:"devices"`
}

func openFolder(c *Config) (_ *folder, err error) {
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return nil, err
	}
	f := &folder{ownParent: c.Data == ""}
	if f.path, err = filepath.Abs(c.partFolder()); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(f.path, 0o700); err != nil {
		return nil, err
	}
	if f.lock, err = os.Open(f.path); err != nil {
		return nil, err
	}
	if err := f.claim(); err != nil {
		f.lock.Close()
		return nil, err
	}
	return f, nil
}

func (f *folder) claim() error {
	if err := syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another run is using %s: %w", f.path, err)
	}
	text, err := os.ReadFile(filepath.Join(f.path, markerFile))
	if err == nil && json.Unmarshal(text, &f.earlier) == nil {
		return nil
	}
	if names, _ := f.lock.Readdirnames(1); len(names) > 0 {
		return fmt.Errorf("%s holds files that the lab did not put there; remove it or choose another --data", f.path)
	}
	return nil
}

// mark must come before anything else is put in the folder.
func (f *folder) mark(m marker) error {
	if err := record.WriteJSON(filepath.Join(f.path, markerFile), m); err != nil {
		return err
	}
	return f.lock.Sync()
}

// clear removes all but the marker, which then names no run.
func (f *folder) clear() error {
	if err := f.mark(marker{}); err != nil {
		return err
	}
	entries, err := os.ReadDir(f.path)
	if err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(diskWorkers)
	for _, entry := range entries {
		if entry.Name() != markerFile {
			workers.Go(func() error { return os.RemoveAll(filepath.Join(f.path, entry.Name())) })
		}
	}
	return workers.Wait()
}

func (f *folder) remove() error {
	if err := f.clear(); err != nil {
		return err
	}
	return os.Remove(filepath.Join(f.path, markerFile))
}

// close unlocks the folder. If it is empty it goes, as does a parent that the lab chose.
func (f *folder) close() {
	if os.Remove(f.path) == nil && f.ownParent {
		_ = os.Remove(filepath.Dir(f.path))
	}
	f.lock.Close()
}

// replaceTree makes to a durable copy of from. A missing from is an empty folder.
func replaceTree(to, from string) error {
	if err := emptyTree(to); err != nil {
		return err
	}
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(diskWorkers)
	err := filepath.WalkDir(to, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		private := fs.FileMode(0o600)
		if entry.IsDir() {
			private = 0o700
		}
		workers.Go(func() error { return errors.Join(os.Chmod(path, private), syncPath(path)) })
		return nil
	})
	return errors.Join(err, workers.Wait())
}

func emptyTree(path string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	return disk.SyncName(path)
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
