package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// errIrreplaceable says that no new file could be what the old one is, apart from its content.
var errIrreplaceable = errors.New("no other file can take its place")

// SetContent durably changes the content of a user's file and nothing else, or makes the file. If it fails, the old content stays.
func SetContent(path string, content []byte) error {
	old, err := os.Stat(path)
	if _, linkErr := os.Readlink(path); linkErr == nil && errors.Is(err, fs.ErrNotExist) { // a swap would replace the link
		if err := os.WriteFile(path, nil, 0o666); err != nil {
			return err
		}
		old, err = os.Stat(path)
	}
	if err != nil {
		return swap(path, content, nil)
	}
	if !old.Mode().IsRegular() { // a pipe or a device has no content to lose
		return os.WriteFile(path, content, 0)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// A folder may be closed to a user who can write the file, and a file that is mounted into a container is busy.
	if err = swap(path, content, old); errors.Is(err, errIrreplaceable) || IsReadOnly(err) || errors.Is(err, syscall.EBUSY) {
		return overwrite(path, content)
	}
	return err
}

// swap puts a new file in the old one's place, so that a reader or a power cut finds one of the two whole.
func swap(path string, content []byte, old fs.FileInfo) error {
	mode := fs.FileMode(0o666)
	if old != nil {
		mode = 0o600 // until it has the old one's
	}
	draft, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".cairn-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if _, err = draft.Write(content); err == nil && old != nil && !makeAlike(draft, path, old) {
		err = errIrreplaceable
	}
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return SyncName(path)
}

// overwrite works in the file itself. It puts the old content back after a failure, and a power cut leaves a file that says it is not whole.
func overwrite(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return overwriteOpen(file, content)
}

func overwriteOpen(file syncedFile, content []byte) error {
	covered, readErr := io.ReadAll(io.LimitReader(file, int64(max(len(content), len(unfinished)))))
	oldSize, err := file.Seek(0, io.SeekEnd)
	if err = errors.Join(readErr, err); err != nil {
		return err
	}
	if err = writeBehindNotice(file, content); err != nil {
		_, undoErr := file.WriteAt(covered, 0)
		return errors.Join(err, undoErr, file.Truncate(oldSize), file.Sync())
	}
	return finishHead(file, content)
}

// unfinished starts a file while the rest of it is neither version. It lies within one sector, so it is written whole.
const unfinished = "\x00NOT WHOLE: Cairn was cut off while it wrote this file. Get it again.\n"

type syncedFile interface {
	io.ReadSeeker
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

// writeBehindNotice takes all the room that the content needs, and leaves the end of a longer old one.
func writeBehindNotice(file syncedFile, content []byte) error {
	if _, err := file.WriteAt([]byte(unfinished), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	_, err := file.WriteAt(content[min(len(content), len(unfinished)):], int64(len(unfinished)))
	return err
}

func finishHead(file syncedFile, content []byte) error {
	if err := errors.Join(file.Truncate(int64(len(content))), file.Sync()); err != nil {
		return err
	}
	if _, err := file.WriteAt(content[:min(len(content), len(unfinished))], 0); err != nil {
		return err
	}
	return file.Sync()
}
