package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"example.com/cairn/internal/device/api/schema"
)

// A GeoPackage, an MBTiles file or any other SQLite database keeps edits in files beside it, while it is open and after a crash.

const (
	walSuffix     = "-wal"     // edits that the database may not have yet
	journalSuffix = "-journal" // what undoes an edit of which the database has only a part
	indexSuffix   = "-shm"
)

// checkDatabase refuses a database that is not whole without a file beside it.
func checkDatabase(file *os.File) error {
	if headOf(file) != schema.DatabaseMagic {
		return nil
	}
	// This finds the file behind a link or the standard input.
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil && file == os.Stdin { // as on any system but Linux
		return errors.New("the standard input is an SQLite database that may have its latest edits in a file beside it: name its file")
	} else if err != nil {
		if path, err = filepath.EvalSymlinks(file.Name()); err != nil {
			return err
		}
	}
	for _, suffix := range []string{walSuffix, journalSuffix} {
		// SQLite is done with one that it has emptied, or whose head it has zeroed.
		if head, err := headAt(path + suffix); err != nil {
			return err
		} else if strings.Trim(head, "\x00") != "" {
			return fmt.Errorf("%s may not be whole without the edits in %[1]s%s: close it in the program that has it open, or open and close it once", path, suffix)
		}
	}
	return nil
}

// readStream refuses a database whose log it cannot look for.
func readStream(r io.Reader, what string) ([]byte, error) {
	body, err := readBody(r, what)
	if schema.MayLackDatabaseLog(body, len(body)) {
		return nil, fmt.Errorf("%s is an SQLite database that may have its latest edits in a %s or %s file beside it: close it, and name its file in place of a pipe", what, walSuffix, journalSuffix)
	}
	return body, err
}

// servesDatabase reports whether a file is one of those. A reader's SQLite would apply it to any later version of the database.
func servesDatabase(path string) bool {
	for _, suffix := range []string{walSuffix, journalSuffix, indexSuffix} {
		if database, ok := strings.CutSuffix(path, suffix); ok {
			head, _ := headAt(database) // its own turn reports that
			return head == schema.DatabaseMagic
		}
	}
	return false
}

// headAt returns "" if there is no such file.
func headAt(path string) (string, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "", nil
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return headOf(file), nil
}

func headOf(file io.ReaderAt) string {
	head := make([]byte, len(schema.DatabaseMagic))
	size, _ := file.ReadAt(head, 0) // a file may be shorter
	return string(head[:size])
}
