package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"example.com/cairn/internal/storage/archive"
)

// filesAmong puts the files of each folder that suit in its place.
func filesAmong(paths []string, suits func(path string) bool) (files []string) {
	for _, path := range paths {
		entries, err := os.ReadDir(path)
		if err != nil {
			files = append(files, path)
		}
		for _, entry := range entries {
			if file := filepath.Join(path, entry.Name()); !strings.HasPrefix(entry.Name(), ".") && !entry.IsDir() && suits(file) {
				files = append(files, file)
			}
		}
	}
	return files
}

func hasExportName(path string) bool { return strings.EqualFold(filepath.Ext(path), ".cairn") }

// readCarried reads the exports that --since names. It returns nil if there are none.
func readCarried(paths []string) (*archive.Carried, error) {
	files := filesAmong(paths, hasExportName)
	if len(files) == 0 {
		return nil, nil
	}
	carried := &archive.Carried{}
	for _, path := range files {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("--since takes an earlier export, or a folder of them: %w", err)
		}
		if err := errors.Join(carried.Add(file), file.Close()); err != nil {
			return nil, fmt.Errorf("--since %s: %w; move it away, and the next export has what it had", path, err)
		}
	}
	return carried, nil
}

// produceSince is produce without the versions that are carried already.
func (o *exportOptions) produceSince(s *session, file io.Writer) error {
	if o.carried == nil {
		return o.produce(s, file)
	}
	source, sink := io.Pipe()
	produced := make(chan error)
	go func() {
		err := o.produce(s, sink)
		sink.CloseWithError(err)
		produced <- err
	}()
	err := o.carried.Omit(file, source)
	source.CloseWithError(err)
	if cause := <-produced; errors.Is(err, archive.ErrOtherIncident) {
		return badInput(fmt.Errorf("--since: %w", err))
	} else if cause != nil {
		return cause
	}
	return err
}
