package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/knownbug"
)

func TestAFolderKnowsThatItsChangedFilesWerePutBack(t *testing.T) {
	known := knownbug.Expect(t, 327, "has not noticed")
	path, saved := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "saved")
	wholeSince := func(after time.Duration) time.Duration {
		dir := must(disk.Open(path))
		defer dir.Close()
		s := must(Open(dir, self, noon.Add(after), 1))
		defer s.Close()
		s.setNumberNote("edit", int64(after))
		return s.WholeSince(dir.Stamp)
	}
	wholeSince(0)
	if err := os.CopyFS(saved, os.DirFS(path)); err != nil {
		t.Fatal(err)
	}
	wholeSince(time.Hour)
	// As rsync does, this leaves alone the file that never changes.
	for _, file := range must(os.ReadDir(path)) {
		if file.Name() != formatName {
			if err := os.RemoveAll(filepath.Join(path, file.Name())); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := os.Remove(filepath.Join(saved, formatName)); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(path, os.DirFS(saved)); err != nil {
		t.Fatal(err)
	}
	if since := wholeSince(2 * time.Hour); since != 2*time.Hour {
		known.Errorf("the folder has not noticed, and is whole since %v", since)
	}
}
