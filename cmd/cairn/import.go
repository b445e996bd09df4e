package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/archive"
	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/node"
	"example.com/cairn/internal/store"
)

func init() {
	var stopped stoppedDevice
	command := addClientCommand(&cobra.Command{
		Use:   "import [FILE]",
		Short: "Give the device the versions in an exported file, or a revocation",
		Long: `Checks the signature of each version in FILE, or standard input, and gives the
device those that it lacks. Importing twice is harmless. It exits 1 if any is refused,
or if they do not all fit.

FILE may also be one that "cairn revoke" wrote. The device then tells all that it meets.
It exits 2 if a device that the file was to revoke has a replacement that stays trusted.`,
		Example: "  cairn import maps.cairn\n  cairn import maps.cairn --identity ada.id --data cairn-data",
		Args:    cobra.MaximumNArgs(1),
	}, func(s *session, args []string) error {
		imported, err := s.importFile(stopped, cmp.Or(strings.Join(args, ""), "-"))
		if errors.Is(err, archive.ErrBadFile) {
			return badInput(err)
		} else if err != nil {
			return err
		}
		if len(imported.Revoked) > 0 && imported.Fresh == 0 {
			return s.report(imported, "Nothing new: this device knew already that %s had been revoked. A replacement of any of them stays trusted.", strings.Join(imported.Revoked, ", "))
		} else if len(imported.Revoked) > 0 {
			return s.report(imported, "Revoked: %s. A replacement that the file's incident folder does not know of stays trusted. This device tells all that it meets; now delete the file.", strings.Join(imported.Revoked, ", "))
		}
		err = s.report(imported, "Imported %s; %d already known, %d refused", formatCount(imported.Fresh, "new version"), imported.Known, imported.Refused)
		if imported.Refused > 0 {
			return refusedVersions(imported.Refused, imported.Reasons)
		}
		return err
	})
	stopped.addFlags(command)
}

func (s *session) importFile(stopped stoppedDevice, path string) (imported client.Imported, err error) {
	var source io.Reader
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return imported, badInput(err)
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.IsDir() {
			return imported, badInput(fmt.Errorf("%s is a folder: \"cairn put NAME %[1]s\" saves its files, and \"cairn restore\" an unpacked export", path))
		}
		source = file
	} else if isTerminal(s.in) {
		return imported, badInput(errors.New("name a FILE that \"cairn export\" or \"cairn revoke\" wrote"))
	} else {
		source = s.input()
	}
	if stopped.dataDir != "" {
		if err := stopped.recognize(); errors.Is(err, store.ErrUnused) {
			fmt.Fprintf(s.log, "No device has used %s yet, so it becomes a new data folder.\n", stopped.dataDir)
		} else if err != nil {
			return imported, badInput(err)
		}
	}
	metered, stop := s.meter(source, "Read")
	defer stop()
	if stopped.dataDir == "" {
		return s.Import(s.ctx, metered)
	}
	err = stopped.open(node.OpenStopped, func(device *node.Device) (err error) {
		if disk.InMemory(stopped.dataDir) {
			fmt.Fprintln(s.log, node.InMemoryRisk)
		}
		imported, err = archive.Import(metered, device)
		return err
	})
	return imported, err
}
