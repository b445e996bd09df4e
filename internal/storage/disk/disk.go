// Package disk is the small file interface that the store is written over,
// and its real implementation: one private, locked folder, which needs Linux. What commands do to a user's files works on any system.
package disk

import "errors"

// FS is one flat folder. After a power loss a file's content is certain only
// as far as Sync covered it, and its name only as far as SyncDir did.
// A missing file gives an error that wraps fs.ErrNotExist.
type FS interface {
	// List returns the files, sorted by name. One whose inode is damaged stays listed once it is replaced, under another name.
	List() ([]File, error)
	// ReadFile returns a file's content, which the caller must not change.
	ReadFile(name string) ([]byte, error)
	// Recycle takes back what ReadFile gave, once nothing uses it any more.
	Recycle(data []byte)
	// ReadPart is ReadFile for so many bytes from an offset, or as many as there are.
	ReadPart(name string, at, size int) ([]byte, error)
	// Reread is ReadFile for a synced file, from the medium and not from the system's cache.
	Reread(name string) ([]byte, error)
	// WriteFile creates or overwrites a file. The caller must not change data afterwards.
	WriteFile(name string, data []byte) error
	// WriteParts is WriteFile for content that will be read back by its parts.
	WriteParts(name string, parts [][]byte) error
	// Append adds to a file that exists. If it fails, it may have added a part.
	Append(name string, data []byte) error
	// Truncate shortens a file.
	Truncate(name string, size int) error
	// Sync makes a file's content durable. After a failure, what was pending
	// must be written again: a second Sync may succeed without saving it.
	Sync(name string) error
	// SyncEach is Sync for several files at once. A failure counts for all.
	SyncEach(names []string) error
	// Rename atomically replaces the file called to, if there is one.
	Rename(from, to string) error
	Remove(name string) error
	// SyncDir makes every creation, renaming and removal so far durable. After a
	// failure they must be made again, which Names sees to.
	SyncDir() error
	// Space asks the system what is free.
	Space() Space
}

// Space is what a user may still put on a disk. Each is Unlimited if the system does not say.
type Space struct {
	Bytes, Files int64
	Remounts     int // how often it has come back as another mount, which others may have changed
}

// Unlimited is more than any disk has.
const Unlimited = 1 << 60

// File is one entry of a folder.
type File struct {
	Name string
	Size int // or Unreadable
}

// ErrLocked means that another process has the folder open.
var ErrLocked = errors.New("another node is using this data folder")

// LabelFile has a text that only this folder and its copies have. For a folder inside that one, it is in the parent.
const LabelFile = "format"

// Unreadable is the Size of a file whose inode is damaged.
const Unreadable = -1

// Stamp has a file's times in nanoseconds, each 0 if it is unknown.
type Stamp struct {
	Born, Changed int64 // of its inode: no program can give them to a copy
	Written       int64
}
