package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// createDurably leaves no file unless it is whole and on the disk, which may be a stick about to be pulled.
func createDurably(path string, fill func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return badInput(err)
	}
	if err = errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
