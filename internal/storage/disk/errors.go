package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

var (
	errRemounted = errors.New("the disk has been mounted again, and may lack the latest changes")
	errAway      = errors.New("the folder is not there") // unlike a missing file, it may come back with all its files
	errReplaced  = errors.New("another folder has taken its place; if that is meant, restart the node")
)

// IsFull reports whether err says that the disk, or the user's share of it, is full.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsReadOnly reports whether err says that the disk, or the folder for this user, cannot be changed.
func IsReadOnly(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)
}

// IsGone reports whether err says that a file is missing or that the medium
// cannot read it, as opposed to a shortage that may pass.
func IsGone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || isDamage(err)
}

// isDamage knows Linux's words for a bad sector, a file system's broken structure and its failed checksum.
func isDamage(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, errBrokenStructure) || errors.Is(err, syscall.EBADMSG)
}

// Explain says in a sentence why a write failed, with the system's own words.
func Explain(err error) string {
	cause := "The disk is failing"
	switch {
	case errors.Is(err, syscall.EDQUOT):
		cause = "The disk quota of the node's user is used up"
	case errors.Is(err, syscall.ENOSPC):
		cause = "The disk is full"
	case errors.Is(err, syscall.EROFS):
		cause = "The disk is read-only"
	case errors.Is(err, fs.ErrPermission):
		cause = "The node's user may not write to the data folder"
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errAway), errors.Is(err, errReplaced):
		cause = "The data folder is gone"
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		cause = "Too many files are open"
	}
	if first, ok := errors.AsType[*fs.PathError](err); ok {
		err = first
	}
	return fmt.Sprintf("%s, so nothing is stored (%v).", cause, err)
}
