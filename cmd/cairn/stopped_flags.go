package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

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
