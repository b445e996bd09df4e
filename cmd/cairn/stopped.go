//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/archive"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

func (d *stoppedDevice) open(open func(*identity.Identity, string) (*node.Device, error), use func(*node.Device) error) error {
	id, err := identity.Load(d.identityFile)
	if err != nil {
		return badInput(err)
	}
	device, err := open(id, d.dataDir)
	switch {
	case errors.Is(err, store.ErrForeign):
		return badInput(err)
	case errors.Is(err, disk.ErrLocked):
		return fmt.Errorf("%w; leave out --identity and --data to ask that node", err)
	case err != nil:
		return err
	}
	return errors.Join(use(device), device.Close())
}

func (d *stoppedDevice) countQueued(log io.Writer) (int, error) {
	if _, err := os.Stat(filepath.Join(d.dataDir, outbox.Folder)); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	queued, folder, _, err := openOutbox(d.dataDir, disk.Draft, log)
	if err != nil {
		return 0, err
	}
	return len(queued.List()), folder.Close()
}

func (d *stoppedDevice) importFrom(source io.Reader, log io.Writer) (imported client.Imported, err error) {
	err = d.open(node.OpenStopped, func(device *node.Device) (err error) {
		if disk.InMemory(d.dataDir) {
			fmt.Fprintln(log, node.InMemoryRisk)
		}
		imported, err = archive.Import(source, device)
		return err
	})
	return imported, err
}

func (d *stoppedDevice) exportTo(file io.Writer, filter client.Filter, log io.Writer) error {
	inspect := func(id *identity.Identity, dataDir string) (*node.Device, error) {
		return node.Inspect(id, dataDir, clockStopsWhenOff())
	}
	return d.open(inspect, func(device *node.Device) (err error) {
		order := archive.Order{Prefix: filter.Prefix, Owner: filter.Owner, Displaced: len(device.Status().Displaced), Stopped: true, Damage: device.Damage()}
		if order.Owner == client.Me {
			order.Owner = device.Identity().Device
		}
		if order.Queued, err = d.countQueued(log); err != nil { // which must not keep the saved items on a failing card
			fmt.Fprintf(log, "NOT in the file: any writes in the outbox, which cannot be read: %v.\n", err)
		}
		return archive.Export(file, device, order)
	})
}
