package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/cairn/internal/testing/loopback"
)

// TestRetire runs bases and other devices as processes, which are linked on this machine.
func TestRetire(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Files: []string{"testdata/retire.txtar", "testdata/home_sites.txtar", "testdata/restore_retired.txtar"},
		Setup: func(env *testscript.Env) error {
			for _, name := range []string{"ONE", "TWO", "ADA", "BO", "ONE_LINK", "TWO_LINK", "BO_LINK"} {
				port, err := loopback.Reserve(0)
				if err != nil {
					return err
				}
				env.Setenv(name, port.Address())
				env.Defer(port.Release)
			}
			env.Setenv("HOME", env.WorkDir)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": scriptExits, "until": scriptUntil},
	})
}
