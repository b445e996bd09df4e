package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// stoppedDevice lets export and import work on a data folder, in place of a running node.
type stoppedDevice struct{ identityFile, dataDir string }

func (d *stoppedDevice) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&d.identityFile, "identity", "", "a stopped device's identity `file`")
	command.Flags().StringVar(&d.dataDir, "data", "", "a stopped device's data `folder`")
	command.MarkFlagsRequiredTogether("identity", "data")
	command.MarkFlagsMutuallyExclusive("node", "data")
}

// recognize catches a mistaken folder, which opening would turn into an empty device.
func (d *stoppedDevice) recognize() error {
	if err := store.Recognize(os.DirFS(d.dataDir)); err != nil {
		return fmt.Errorf("%s is no device's data folder: %w", d.dataDir, err)
	}
	return nil
}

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
