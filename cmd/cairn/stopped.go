package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/node"
	"example.com/cairn/internal/store"
)

// stoppedDevice lets export and import work on a data folder, in place of a running node.
type stoppedDevice struct{ identityFile, dataDir string }

func (d *stoppedDevice) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&d.identityFile, "identity", "", "a stopped device's identity `file`")
	command.Flags().StringVar(&d.dataDir, "data", "", "a stopped device's data `folder`")
	command.MarkFlagsRequiredTogether("identity", "data")
	command.MarkFlagsMutuallyExclusive("node", "data")
}

// checkUsed catches a mistaken folder, which opening would turn into an empty device.
func (d *stoppedDevice) checkUsed() (err error) {
	for _, mark := range store.Marks {
		if _, err = os.Stat(filepath.Join(d.dataDir, mark)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s is no device's data folder: %w", d.dataDir, err)
}

func (d *stoppedDevice) open(use func(*node.Device) error) error {
	id, err := identity.Load(d.identityFile)
	if err != nil {
		return badInput(err)
	}
	device, err := node.OpenStopped(id, d.dataDir)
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

func (d *stoppedDevice) countQueued() (int, error) {
	queued, folder, err := openOutbox(d.dataDir)
	if errors.Is(err, syscall.EROFS) { // there is no outbox, and none can be made
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return len(queued.List()), folder.Close()
}
