package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileHasItsNameOnlyOnceItIsWhole(t *testing.T) { // bug 1231
	path := filepath.Join(t.TempDir(), "shift.cairn")
	err := CreateAtOnce(path, func(file io.Writer) error {
		if exports, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*.cairn")); len(exports) > 0 {
			t.Errorf("a kill now would leave %q", exports)
		}
		_, err := io.WriteString(file, "whole")
		return err
	})
	if got, _ := os.ReadFile(path); err != nil || string(got) != "whole" {
		t.Errorf("it has %q, after %v", got, err)
	}
}

func TestAFileThatIsMadeMeanwhileIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shift.cairn")
	err := CreateAtOnce(path, func(io.Writer) error { return os.WriteFile(path, []byte("another's"), 0o600) })
	all, _ := os.ReadDir(filepath.Dir(path))
	if got, _ := os.ReadFile(path); !errors.Is(err, fs.ErrExist) || string(got) != "another's" || len(all) != 1 {
		t.Errorf("it has %q beside %v, after %v", got, all, err)
	}
}
