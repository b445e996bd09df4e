package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFolderThatRootMakesInsideAnothersIsTheirs(t *testing.T) {
	const user = 4711
	parent := t.TempDir()
	if err := os.Chown(parent, user, user); err != nil {
		t.Skip("needs root: ", err)
	}
	inner, err := OpenInside(parent, "outbox")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	if err := inner.WriteFile("write", nil); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"outbox", "outbox/write"} {
		if info, err := os.Stat(filepath.Join(parent, path)); err != nil || info.Sys().(*syscall.Stat_t).Uid != user {
			t.Errorf("%s is not its user's: %v", path, err)
		}
	}
}
