package main

import (
	"os"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestBaseCommands starts each script with an incident folder, identities and an export that the first release made.
func TestBaseCommands(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:   "testdata/base",
		Setup: func(env *testscript.Env) error { return os.CopyFS(env.WorkDir, os.DirFS("testdata/format1")) },
		Cmds:  map[string]func(*testscript.TestScript, bool, []string){"exits": scriptExits},
	})
}
