package main

import (
	"errors"
	"fmt"
	"io"

	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/storage/disk"
)

// openOutbox works on a view of each folder. An earlier outbox that cannot be taken over is only reported, since the node must still start.
func openOutbox(dataDir string, view func(disk.FS) disk.FS, log io.Writer) (*outbox.Outbox, io.Closer, error) {
	dir, err := disk.OpenInside(dataDir, outbox.Folder)
	if err != nil {
		return nil, nil, err
	}
	folder := view(dir)
	for _, path := range dir.Mended() {
		earlier, err := disk.Open(path)
		if err == nil {
			err = errors.Join(outbox.Adopt(folder, view(earlier)), earlier.Close())
		}
		if err != nil {
			fmt.Fprintf(log, "Queued writes are left in %s, and the next start tries them again: %v\n", path, err)
		}
	}
	queued, err := outbox.Open(folder)
	if err != nil {
		return nil, nil, errors.Join(err, dir.Close())
	}
	return queued, dir, nil
}

func watchingNames(folder disk.FS) disk.FS { return disk.LoadNames(folder).Watch(folder) }
