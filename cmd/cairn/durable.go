package main

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/storage/disk"
)

// createDurably is disk.CreateAtOnce, and blames the command line for a file that cannot even be begun.
func createDurably(path string, fill func(io.Writer) error) error {
	begun := false
	err := disk.CreateAtOnce(path, func(file io.Writer) error { begun = true; return fill(file) })
	if !begun {
		return badInput(err)
	}
	return err
}

// syncRedirected makes output durable that the shell has sent to a file.
func syncRedirected(out io.Writer) error {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file.Sync()
		}
	}
	return nil
}

// syncLabResults makes durable what a lab command has left in its --out. The lab's packages write it without waiting for the disk.
func syncLabResults(command *cobra.Command) error {
	const devicesData = "part-*" // which is no result, and can take gigabytes
	out := command.Flags().Lookup("out")
	if command.Parent() != labCommand || out == nil || out.Value.String() == "" {
		return nil
	}
	if err := disk.SyncTree(out.Value.String(), devicesData); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil // it wrote nothing, or another part of the run has renamed a file
}
