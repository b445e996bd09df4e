package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/storage/disk"
)

func openWith(t *testing.T, name string) (dir *disk.Dir, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "data")
	dir, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	if err := dir.WriteFile(name, []byte("text")); err != nil {
		t.Fatal(err)
	}
	return dir, path
}

// Noting the time of a read is a write, and waits behind the others on a card that has stalled.
func TestAReadWritesNothing(t *testing.T) {
	dir, path := openWith(t, "body")
	long, file := time.Unix(1e9, 0), filepath.Join(path, "body")
	if err := os.Chtimes(file, long, time.Now()); err != nil {
		t.Fatal(err)
	}
	data, err := dir.ReadFile("body")
	var info syscall.Stat_t
	if err := errors.Join(err, syscall.Stat(file, &info)); err != nil || string(data) != "text" {
		t.Fatalf("read %q: %v", data, err)
	}
	if int64(info.Atim.Sec) != long.Unix() {
		t.Error("the read was noted in the file's inode")
	}
}

func TestNothingIsWrittenToAFolderThatHasTakenThePlace(t *testing.T) {
	dir, path := openWith(t, "log")
	if err := errors.Join(os.Rename(path, path+".away"), os.Mkdir(path, 0o700)); err != nil {
		t.Fatal(err)
	}
	if dir.WriteFile("body", nil) == nil || dir.SyncDir() == nil {
		t.Error("a change was confirmed in another folder")
	}
	if err := errors.Join(os.Remove(path), os.Rename(path+".away", path), dir.WriteFile("body", nil), dir.SyncDir()); err != nil {
		t.Errorf("once the folder is back: %v", err)
	}
}

func TestAFileIsNotTakenForRemovedWhileItsFolderIsAway(t *testing.T) {
	dir, path := openWith(t, "body")
	if err := os.Rename(path, path+".away"); err != nil {
		t.Fatal(err)
	}
	if err := dir.Remove("body"); err == nil || errors.Is(err, os.ErrNotExist) {
		t.Errorf("the removal gave %v", err)
	}
}
