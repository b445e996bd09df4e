package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/disk"
)

// Adopt moves the writes of an earlier outbox, which could not be read for a while, into the folder that stood in for it.
// Their items may have been edited since, so those that waited come as refused, for a person to look at.
func Adopt(folder, earlier disk.FS) error {
	files, err := earlier.List()
	for _, file := range files {
		if id, state, ok := parseFileName(file.Name); ok && state != unfinished {
			if state == waiting {
				state = writing.OrderUnknown
			}
			err = errors.Join(err, moveFile(earlier, file.Name, folder, id, state))
		}
	}
	return err
}

func moveFile(from disk.FS, name string, to disk.FS, id uint64, state string) error {
	data, err := from.ReadFile(name)
	if err != nil {
		return err
	}
	switch there, err := to.ReadFile(fileName(id, state)); {
	case errors.Is(err, fs.ErrNotExist):
		if err := disk.Replace(to, fileName(id, unfinished), fileName(id, state), data); err != nil {
			return err
		}
	case !bytes.Equal(there, data): // unless a crash has cut this move short
		return fmt.Errorf("%s: another write has its ID", name)
	}
	if err := to.SyncDir(); err != nil {
		return err
	}
	return errors.Join(from.Remove(name), from.SyncDir())
}
