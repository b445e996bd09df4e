package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/client"
	"example.com/cairn/internal/storage/disk"
)

// A user's past with an item is the version that they were last shown or told "saved" of, and the keys of their
// last writes. It is kept apart from their floor, which also rises for reads that deliver nothing.

// maxOwnKeys bounds the keys of one item. A write needs any but the last only if those after it were discarded, or sent at once.
const maxOwnKeys = 32

// shownVersions are kept in the same way as floors.
type shownVersions struct{}

// of returns 0 if nothing has been shown, or nothing can be kept.
func (v shownVersions) of(id client.ItemID) uint64 {
	version, _ := v.raise(id, 0)
	return version
}

func (v shownVersions) raise(id client.ItemID, version uint64) (uint64, error) {
	folder, err := v.folder()
	if err != nil {
		return 0, err
	}
	return folder.Raise(id, version)
}

// folder must first be called before any floor rises. Releases up to b5f928ba kept only floors, which then stand for what was shown.
func (shownVersions) folder() (client.FolderFloors, error) {
	folder, err := stateFolder("shown")
	if _, missing := os.Stat(folder); err != nil || missing == nil {
		return client.FolderFloors(folder), err
	}
	state := filepath.Dir(folder)
	floors := os.DirFS(filepath.Join(state, "floors"))
	all, _ := fs.Glob(floors, "*")
	later, _ := fs.Glob(floors, "*/"+shortHash("/\nnoted")) // the client's note that it has met them
	if len(all) == 0 || len(later) > 0 {
		return client.FolderFloors(folder), os.MkdirAll(folder, 0o700)
	}
	draft, err := os.MkdirTemp(state, "shown-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(draft)
	if err := os.CopyFS(draft, floors); err != nil {
		return "", err
	}
	_ = os.Rename(draft, folder) // another command may have been quicker
	return client.FolderFloors(folder), nil
}

// ownKeys are those of the user's last writes of one item, but for the refused. Each is a file whose name
// begins with a count, so commands that run at once need no lock.
type ownKeys struct{ id client.ItemID }

func (o ownKeys) folder() (string, error) {
	folder, err := stateFolder("written")
	return filepath.Join(folder, shortHash(o.id.Incident+"\n"+o.id.Owner+"/"+o.id.Name)), err
}

func shortHash(text string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))) }

// files gives the oldest first, and none where none can be kept.
func (o ownKeys) files() (paths []string) {
	if folder, err := o.folder(); err == nil {
		files, _ := os.ReadDir(folder)
		for _, file := range files {
			paths = append(paths, filepath.Join(folder, file.Name()))
		}
	}
	return paths
}

func isFileOf(key, path string) bool { return strings.HasSuffix(path, "-"+shortHash(key)) }

func (o ownKeys) list() (keys []string) {
	for _, path := range o.files() {
		if key, _ := os.ReadFile(path); isFileOf(string(key), path) { // or it is being written, or gone
			keys = append(keys, string(key))
		}
	}
	return keys
}

// addTo names them in a condition, which may be nil, and reports whether that lacked any.
func (o ownKeys) addTo(seen *client.Seen) (lacked bool) {
	for _, key := range o.list() {
		if seen != nil && !slices.Contains(seen.Keys, key) {
			seen.Keys, lacked = append(seen.Keys, key), true
		}
	}
	return lacked
}

func (o ownKeys) add(key string) error {
	folder, err := o.folder()
	if err == nil {
		err = disk.MakeFolder(folder)
	}
	if err != nil {
		return err
	}
	files, count := o.files(), uint64(0)
	for n, path := range files {
		if n <= len(files)-maxOwnKeys {
			_ = os.Remove(path) // one that stays still names no write but the user's
		}
		number, _, _ := strings.Cut(filepath.Base(path), "-")
		count, _ = strconv.ParseUint(number, 10, 64)
	}
	return disk.Create(filepath.Join(folder, fmt.Sprintf("%020d-%s", count+1, shortHash(key))), func(file io.Writer) error {
		_, err := io.WriteString(file, key)
		return err
	})
}

func (o ownKeys) remove(key string) {
	for _, path := range o.files() {
		if isFileOf(key, path) {
			_ = os.Remove(path) // likewise
		}
	}
}
