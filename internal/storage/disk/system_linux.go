package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

var errBrokenStructure error = syscall.EUCLEAN

// makeAlike gives a draft the owner, group, mode and extended attributes of a file, and reports whether it can then stand for it.
// It sets only what differs, since a file system such as FAT refuses the rest.
func makeAlike(draft *os.File, path string, old fs.FileInfo) bool {
	made, err := draft.Stat()
	if err != nil {
		return false
	}
	has, wants := made.Sys().(*syscall.Stat_t), old.Sys().(*syscall.Stat_t)
	return wants.Nlink == 1 && // its other names would keep the old content
		(has.Uid == wants.Uid && has.Gid == wants.Gid || draft.Chown(int(wants.Uid), int(wants.Gid)) == nil) &&
		copyAttributes(draft.Name(), path) == nil &&
		(made.Mode() == old.Mode() || draft.Chmod(old.Mode()) == nil)
}

// copyAttributes carries over access lists and security labels, and takes away those that came from the folder.
func copyAttributes(to, from string) (err error) {
	has, wants := attributesOf(to), attributesOf(from)
	for name := range has {
		if _, wanted := wants[name]; !wanted {
			err = errors.Join(err, unix.Removexattr(to, name))
		}
	}
	for name, value := range wants {
		if had, ok := has[name]; !ok || !bytes.Equal(had, value) {
			err = errors.Join(err, unix.Setxattr(to, name, value, 0))
		}
	}
	return err
}

// attributesOf returns the extended attributes that this user can read. Many file systems have none.
func attributesOf(path string) map[string][]byte {
	const most = 64 << 10 // Linux's limit for the list, and for a value
	attributes, buffer := map[string][]byte{}, make([]byte, most)
	size, err := unix.Listxattr(path, buffer)
	if err != nil {
		return nil
	}
	for name := range strings.SplitSeq(string(buffer[:size]), "\x00") {
		if size, err := unix.Getxattr(path, name, buffer); err == nil {
			attributes[name] = bytes.Clone(buffer[:size])
		}
	}
	return attributes
}
