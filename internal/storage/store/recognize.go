package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"unicode/utf8"
)

// ErrUnused means that no device has used a folder.
var ErrUnused = errors.New("no device has used it")

var errOtherProgram = fmt.Errorf("%w: its file %q or %q is another program's", ErrForeign, logName, formatName)

// Recognize returns nil for a data folder, however damaged. Of any other it says whether a device could start in it, with ErrUnused.
func Recognize(folder fs.FS) error {
	entries, err := fs.ReadDir(folder, ".")
	if errors.Is(err, fs.ErrNotExist) {
		return ErrUnused
	} else if err != nil || slices.ContainsFunc(entries, holdsBodies) {
		return err
	}
	verdict := ErrUnused
	for _, name := range []string{formatName, logName} {
		switch data, err := fs.ReadFile(folder, name); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil || isOurs(data): // Open tells what is wrong with it
			return nil
		default:
			verdict = errOtherProgram
		}
	}
	return verdict
}

func holdsBodies(file fs.DirEntry) bool {
	_, isBody := parseBodyName(file.Name())
	return isBody || bundleRules.IsBundle(file.Name())
}

func isOurs(formatOrLog []byte) bool {
	for range frames(formatOrLog) {
		return true
	}
	return bytes.HasPrefix(formatOrLog, []byte("cairn data format "))
}

// isProse tells what a person or another program wrote from anything that damage makes of a log.
func isProse(log []byte) bool {
	return bytes.HasSuffix(log, []byte("\n")) && utf8.Valid(log) && !bytes.Contains(log, []byte{0}) && !isOurs(log)
}
