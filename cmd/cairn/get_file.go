package main

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

// replaceFile leaves the old file or the whole new one, whatever fails. A pipe or a device has no content to lose.
func replaceFile(path string, body []byte) error {
	old, missing := os.Stat(path)
	if missing == nil && !old.Mode().IsRegular() {
		return os.WriteFile(path, body, 0)
	}
	mode := os.FileMode(0o666)
	if target, err := filepath.EvalSymlinks(path); err == nil && missing == nil {
		path, mode = target, old.Mode().Perm()
	}
	draft, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".cairn-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = draft.Write(body)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return nil
}
