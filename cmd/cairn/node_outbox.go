//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/storage/disk"
)

// resumeOutbox hands a starting device its queued writes. One that cannot be read now may be later, and needs its chunks then.
func resumeOutbox(device *node.Device, dataDir string, log io.Writer) (*outbox.Outbox, io.Closer, error) {
	queued, folder, someLeft, err := openOutbox(dataDir, watchingNames, log)
	if err != nil {
		return nil, nil, err
	}
	if someLeft || slices.ContainsFunc(queued.List(), func(e outbox.Entry) bool { return e.Damaged }) {
		device.ClaimUnlisted()
	}
	queued.Resume(device)
	device.FollowOutbox(queued)
	return queued, folder, nil
}

// openOutbox works on a view of each folder. An earlier outbox that cannot be taken over is only reported, since the node must still start.
func openOutbox(dataDir string, view func(disk.FS) disk.FS, log io.Writer) (_ *outbox.Outbox, _ io.Closer, someLeft bool, _ error) {
	dir, err := disk.OpenInside(dataDir, outbox.Folder)
	if err != nil {
		return nil, nil, false, err
	}
	folder := view(dir)
	for _, path := range dir.Earlier() {
		earlier, err := disk.Open(path)
		if err == nil {
			err = errors.Join(outbox.Adopt(folder, view(earlier)), earlier.Close())
		}
		if err != nil {
			someLeft = true
			fmt.Fprintf(log, "Queued writes are left in %s, and the next start tries them again: %v\n", path, err)
		}
	}
	queued, err := outbox.Open(folder)
	if err != nil {
		return nil, nil, false, errors.Join(err, dir.Close())
	}
	return queued, dir, someLeft, nil
}

func watchingNames(folder disk.FS) disk.FS { return disk.LoadNames(folder).Watch(folder) }
