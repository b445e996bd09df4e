package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/storage/disk"
)

func TestAFolderKnowsFromWhenItIsACopy(t *testing.T) {
	wholeSince := func(path string, after time.Duration) time.Duration {
		dir := must(disk.Open(path))
		defer dir.Close()
		origin := OriginOf(dir.Stamp)
		s := must(Open(dir, self, noon.Add(after), 1))
		defer s.Close()
		s.NoteOrigin(origin)
		return s.WholeSince()
	}
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	if fresh, restarted := wholeSince(first, 0), wholeSince(first, time.Hour); fresh != 0 || restarted != 0 {
		t.Errorf("a folder that was never copied is whole since %v, and after a restart since %v", fresh, restarted)
	}
	time.Sleep(50 * time.Millisecond) // longer than a tick of the clock that dates files
	if err := os.CopyFS(second, os.DirFS(first)); err != nil {
		t.Fatal(err)
	}
	if copied, restarted := wholeSince(second, 2*time.Hour), wholeSince(second, 3*time.Hour); copied != 2*time.Hour || restarted != copied {
		t.Errorf("its copy is whole since %v, and after a restart since %v", copied, restarted)
	}
}
