package record

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// runFile holds the Setup and Ending. It is the last of the records, so it marks a finished run.
const runFile = "run.json"

// The files that others add to the folder of a finished run.
const (
	ReportFile   = "report.json"
	PageFile     = "report.html"
	CountersFile = "counters.json"
)

// prepareFolder removes an earlier run's results, which scripts would take for this one's.
func prepareFolder(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, name := range []string{runFile, ReportFile, PageFile, CountersFile} {
		if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// WriteJSON replaces a file at a stroke, so that a script that waits for it, or a crash, finds it whole.
func WriteJSON(path string, value any) error {
	draft, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(draft)
	encoder.SetIndent("", "  ")
	if err := errors.Join(encoder.Encode(value), draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return os.Rename(draft.Name(), path)
}
