package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func expectContent(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("%s holds %q, %v", path, got, err)
	}
}

// asNobody gives one thread another user's rights to files.
func asNobody(t *testing.T, do func() error) error {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends here
		done <- errors.Join(unix.Setfsgid(65534), unix.Setfsuid(65534), do())
	}()
	return <-done
}

// publicFolder is one that any user can reach.
func publicFolder(t *testing.T, mode os.FileMode) string {
	folder := t.TempDir()
	if err := errors.Join(os.Chmod(filepath.Dir(folder), 0o755), os.Chmod(folder, mode)); err != nil {
		t.Fatal(err)
	}
	if err := asNobody(t, func() error { _, err := os.Stat(folder); return err }); err != nil {
		t.Skip(err)
	}
	return folder
}

func TestSettingContentChangesNothingElse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "map")
	if err := errors.Join(SetContent(path, []byte("yesterday")), os.Chmod(path, 0o662)); err != nil {
		t.Fatal(err)
	}
	t.Log(os.Chown(path, 1000, 33), unix.Setxattr(path, "user.source", []byte("base"), 0)) // where this user and disk allow them
	describe := func() string {
		var info syscall.Stat_t
		err := syscall.Stat(path, &info)
		return fmt.Sprint(info.Uid, info.Gid, info.Mode, attributesOf(path), err)
	}
	before := describe()
	if err := SetContent(path, []byte("today")); err != nil || describe() != before {
		t.Errorf("%s became %s: %v", before, describe(), err)
	}
	expectContent(t, path, "today")

	if err := errors.Join(os.Link(path, path+"2"), SetContent(path, []byte("now"))); err != nil {
		t.Fatal(err)
	}
	expectContent(t, path+"2", "now")
}

func TestAUserSetsTheContentOfAnothersFile(t *testing.T) {
	for _, folderMode := range []os.FileMode{0o777, 0o755} {
		path := filepath.Join(publicFolder(t, folderMode), "map")
		err := errors.Join(os.WriteFile(path, []byte("yesterday"), 0), os.Chmod(path, 0o666), asNobody(t, func() error { return SetContent(path, []byte("today")) }))
		var info syscall.Stat_t
		beside, _ := os.ReadDir(filepath.Dir(path))
		if err = errors.Join(err, syscall.Stat(path, &info)); err != nil || info.Uid != 0 || len(beside) != 1 {
			t.Errorf("in a folder of mode %o it is user %d's, among %v: %v", folderMode, info.Uid, beside, err)
		}
		expectContent(t, path, "today")
	}
}

func TestAFolderOpensForAUserWhoMayWriteItButDoesNotOwnIt(t *testing.T) {
	folder := publicFolder(t, 0o777)
	err := asNobody(t, func() error {
		d, err := Open(folder)
		if err != nil {
			return err
		}
		return errors.Join(d.WriteFile("log", []byte("x")), d.Sync("log"), d.SyncDir(), d.Close())
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnOverwriteThatFillsTheDiskPutsTheOldContentBack(t *testing.T) {
	fd, err := unix.MemfdCreate("map", unix.MFD_ALLOW_SEALING)
	if err != nil {
		t.Skip(err)
	}
	defer unix.Close(fd)
	path, old := fmt.Sprint("/proc/self/fd/", fd), strings.Repeat("old ", os.Getpagesize())
	err = os.WriteFile(path, []byte(old), 0)
	if _, sealErr := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_GROW); err != nil || sealErr != nil {
		t.Fatal(err, sealErr)
	}
	if overwrite(path, make([]byte, 2*len(old))) == nil {
		t.Error("a file that cannot grow took it")
	}
	expectContent(t, path, old)
}

func TestSettingContentThroughALinkMakesItsMissingFile(t *testing.T) {
	folder := t.TempDir()
	link := filepath.Join(folder, "current")
	if err := os.Symlink("map.kml", link); err != nil {
		t.Fatal(err)
	}
	if err := SetContent(link, []byte("new")); err != nil {
		t.Fatal(err)
	}
	expectContent(t, filepath.Join(folder, "map.kml"), "new")
}

// watchedFile looks at its content after each write.
type watchedFile struct {
	*os.File
	look func()
}

func (f watchedFile) WriteAt(p []byte, at int64) (int, error) {
	defer f.look()
	return f.File.WriteAt(p, at)
}

func TestAFileThatIsWrittenInPlaceIsNeverAnUnmarkedBlend(t *testing.T) {
	old, path := strings.Repeat("safe ", 500), filepath.Join(t.TempDir(), "note")
	for _, fresh := range []string{"", "gas", strings.Repeat("gas ", 300), strings.Repeat("gas ", 900)} {
		file, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		watched := watchedFile{file, func() {
			if now, _ := os.ReadFile(path); string(now) != fresh && !strings.HasPrefix(string(now), unfinished) {
				t.Errorf("on the way to %d bytes it holds %.30q", len(fresh), now)
			}
		}}
		_, err = file.WriteAt([]byte(old), 0)
		if err = errors.Join(err, overwriteOpen(watched, []byte(fresh)), file.Close()); err != nil {
			t.Fatal(err)
		}
		expectContent(t, path, fresh)
	}
}
