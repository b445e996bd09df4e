package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/archive"
	"example.com/cairn/internal/storage/store"
)

func init() {
	var stopped stoppedDevice
	command := addClientCommand(&cobra.Command{
		Use:   "import [FILE | FOLDER]...",
		Short: "Give the device the versions in exported files, or a revocation",
		Long: `Checks the signature of each version in FILE, or standard input, and gives the
device those that it lacks. Importing twice is harmless. It exits 1 if any is refused,
or if they do not all fit.

A FOLDER stands for its *.cairn files and its revocations. Each file is imported and
reported by itself, the latest last. Those with versions that the device had not listed
must fit together. What the others brought can be evicted.

FILE may also be one that "cairn revoke" wrote. That is taken before any export, and
the device then tells all that it meets. If it is missing or damaged, no export is
taken. It exits 2 if a device that the file was to revoke has a replacement that stays
trusted.`,
		Example: "  cairn import maps.cairn\n  cairn import /media/stick\n  cairn import maps.cairn --identity ada.id --data cairn-data",
	}, func(s *session, args []string) error {
		files := filesAmong(args, func(path string) bool { return hasExportName(path) || isRevocation(path) })
		switch {
		case len(args) == 0:
			return s.importAndReport(stopped, "-")
		case len(files) == 0:
			return badInput(fmt.Errorf("%s is a folder with no *.cairn file: \"cairn put NAME %[1]s\" saves its files, and \"cairn restore\" an unpacked export", args[0]))
		case len(args) == 1 && files[0] == args[0]:
			return s.importAndReport(stopped, files[0])
		}
		return s.importEach(stopped, files)
	})
	stopped.addFlags(command)
}

// inImportOrder puts revocations first, or a finder's versions in the others would erase saved ones.
// The latest export goes last, since each can evict what the earlier ones have brought.
func inImportOrder(files []string) []string {
	var revocations, exports []string
	for _, path := range files {
		if beginsAsExport(path) || writtenAt(path).IsZero() { // a pipe may be either, so it goes between them
			exports = append(exports, path)
		} else {
			revocations = append(revocations, path)
		}
	}
	slices.SortStableFunc(exports, func(a, b string) int { return writtenAt(a).Compare(writtenAt(b)) })
	return append(revocations, exports...)
}

// mayBeRevocation is true also of a file that is missing or cannot be read, unless it is named or begins as an export does.
func mayBeRevocation(path string) bool {
	return !hasExportName(path) && !beginsAsExport(path)
}

// isRevocation goes by the name too, so that a damaged one is not passed over.
func isRevocation(path string) bool {
	return strings.EqualFold(filepath.Ext(path), ".revocation") || !beginsAsExport(path) && fileSuits(path, identity.ClaimsRevocation)
}

func beginsAsExport(path string) bool {
	return fileSuits(path, func(file io.Reader) bool { return archive.IsExport(bufio.NewReader(file)) })
}

func fileSuits(path string, suits func(io.Reader) bool) bool {
	if writtenAt(path).IsZero() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false // its import tells of the error
	}
	defer file.Close()
	return suits(file)
}

func (s *session) importEach(stopped stoppedDevice, files []string) error {
	var failures []error
	var withNews []string
	mayHaveEvicted := false
	for _, path := range inImportOrder(files) { // a bad file must not keep out the news in the others
		imported, err := s.importFiles(stopped, path)
		mayHaveEvicted = mayHaveEvicted || len(withNews) > 0 && (imported.Fresh > 0 || err != nil)
		if err != nil && mayBeRevocation(path) {
			stop := fmt.Errorf("%s: %w; the files after it were left out, since it may be a revocation that covers them", path, s.reportImport(imported, err, ""))
			return errors.Join(append(failures, stop)...)
		}
		if err = s.reportImport(imported, err, path+": "); s.ctx.Err() != nil {
			return cmp.Or(err, s.ctx.Err())
		} else if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", path, err))
		} else if imported.News > 0 && !writtenAt(path).IsZero() {
			withNews = append(withNews, path)
		}
	}
	if mayHaveEvicted { // no later export will carry those again, so they must fit together
		slices.Reverse(withNews) // within one import, what comes first keeps its room
		together, err := s.importFiles(stopped, withNews...)
		if err == nil && together.Refused > 0 {
			err = fmt.Errorf("the files with new versions do not fit together: %w", refusedVersions(together.Refused, together.Reasons))
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// writtenAt is zero for a pipe, which cannot be read twice.
func writtenAt(path string) (at time.Time) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() { // its import tells of an error
		at = info.ModTime()
	}
	return at
}

func (s *session) importAndReport(stopped stoppedDevice, path string) error {
	imported, err := s.importFiles(stopped, path)
	return s.reportImport(imported, err, "")
}

func (s *session) reportImport(imported client.Imported, err error, label string) error {
	switch revoked := strings.Join(imported.Revoked, ", "); {
	case errors.Is(err, archive.ErrBadFile):
		return badInput(err)
	case err != nil:
		return err
	case revoked != "" && imported.Fresh == 0:
		return s.report(imported, "%sNothing new: this device knew already that %s had been revoked. A replacement of any of them stays trusted.", label, revoked)
	case revoked != "":
		return s.report(imported, "%sRevoked: %s. That does not cover a later replacement. This device tells all that it meets; now delete the file.", label, revoked)
	}
	err = s.report(imported, "%sImported %s; %d already known, %d refused", label, formatCount(imported.Fresh, "new version"), imported.Known, imported.Refused)
	if imported.Refused > 0 {
		return refusedVersions(imported.Refused, imported.Reasons)
	}
	return err
}

// importFiles takes them as one.
func (s *session) importFiles(stopped stoppedDevice, paths ...string) (imported client.Imported, err error) {
	var source io.Reader
	if paths[0] != "-" {
		var files []io.Reader
		for _, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				return imported, badInput(err)
			}
			defer file.Close()
			files = append(files, file)
		}
		source = io.MultiReader(files...)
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
	return stopped.importFrom(metered, s.log)
}
