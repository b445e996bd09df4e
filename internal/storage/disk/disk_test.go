package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
)

func TestRealAndFakeFoldersAgree(t *testing.T) {
	dir, err := disk.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	for name, fs := range map[string]disk.FS{"real": dir, "fake": fake.NewPool().NewDisk(1)} {
		if err := errors.Join(
			fs.WriteFile("a", []byte("a long first try")), fs.WriteFile("a", []byte("one")), fs.Append("a", []byte(" two")),
			fs.Truncate("a", 5), fs.Append("a", []byte("en")), fs.Sync("a"), fs.WriteFile("b", []byte("old")), fs.Rename("a", "b"),
			fs.WriteFile("c", nil), fs.WriteFile("d", nil), fs.Remove("d"), fs.SyncDir(),
		); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		files, _ := fs.List()
		if data, _ := fs.ReadFile("b"); string(data) != "one ten" || !slices.Equal(files, []disk.File{{Name: "b", Size: 7}, {Name: "c"}}) {
			t.Errorf("%s: b is %q among %v", name, data, files)
		}
		_, err := fs.ReadFile("a")
		for n, err := range []error{err, fs.Append("a", nil), fs.Truncate("a", 0), fs.Sync("a"), fs.Rename("a", "e"), fs.Remove("a")} {
			if !errors.Is(err, os.ErrNotExist) {
				t.Errorf("%s: operation %d on a missing file: %v", name, n, err)
			}
		}
	}
}

func TestAFolderIsPrivateAndLocked(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := disk.Open(path); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second Open: %v", err)
	}
	if err := errors.Join(dir.WriteFile("a", nil), dir.Close()); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{path, filepath.Join(path, "a")} {
		if info, err := os.Stat(name); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is open to others: %v, %v", name, info, err)
		}
	}
	if dir, err = disk.Open(path); err != nil {
		t.Fatalf("after Close: %v", err)
	}
	dir.Close()
}

func TestRootLeavesFilesToTheFoldersOwner(t *testing.T) {
	const service = 61568
	path := t.TempDir()
	if err := os.Chown(path, service, service); err != nil {
		t.Skip("needs root")
	}
	dir, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	var file syscall.Stat_t
	if err := errors.Join(dir.WriteFile("a", nil), syscall.Stat(filepath.Join(path, "a"), &file)); err != nil || file.Uid != service {
		t.Errorf("the file belongs to %d: %v", file.Uid, err)
	}
}

func TestAFolderOpensInsideOneThatCannotBeListed(t *testing.T) {
	const user = 61568
	parent, err := os.MkdirTemp("", "cairn-disk-test-")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(parent, "data")
	t.Cleanup(func() { os.Remove(path); os.Remove(parent) })
	if err := errors.Join(os.Mkdir(path, 0o700), os.Chmod(parent, 0o311)); err != nil {
		t.Fatal(err)
	}
	opened := make(chan error)
	go func() {
		runtime.LockOSThread() // and never unlocked, so that the thread ends with its other user
		if os.Chown(path, user, user) == nil {
			syscall.RawSyscall(syscall.SYS_SETFSUID, user, 0, 0) // root may list anything
		}
		dir, err := disk.Open(path)
		if err == nil {
			err = dir.Close()
		}
		opened <- err
	}()
	if err := <-opened; err != nil {
		t.Error(err)
	}
}
