package store

import (
	"errors"
	"testing"
	"testing/fstest"
)

func TestAFolderWithOnlyBundlesHasBeenUsed(t *testing.T) { // bug 1235
	for name, want := range map[string]error{"1-0badf00d_0.pinned.bundle": nil, "repository.bundle": ErrUnused} {
		if err := Recognize(fstest.MapFS{name: {}}); !errors.Is(err, want) {
			t.Errorf("beside %s: %v, want %v", name, err, want)
		}
	}
}
