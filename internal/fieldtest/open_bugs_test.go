package fieldtest

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
)

// reproductions are kept beside the checkout. Each exits 1 while its bug is there, and 2 if its set-up has failed.
const reproductions = "../../../shared/faults"

// openBugs have no test in Go yet.
var openBugs = map[string]int{}

func TestOpenBugs(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(reproductions); err != nil {
		t.Skip(err)
	}
	for script, bug := range openBugs {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			f := newField(t, "python3", "unshare")
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			cmd := exec.CommandContext(ctx, "python3", "-B", filepath.Join(reproductions, script+".py"))
			cmd.Env = append(os.Environ(), "CAIRN="+f.path("cairn"))
			cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it stops its nodes
			said, err := cmd.CombinedOutput()
			tb := knownbug.Expect(t, bug, "^the bug is there")
			if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 && !bytes.Contains(said, []byte("Traceback")) {
				tb.Errorf("the bug is there:\n%s", said)
			} else if err != nil {
				tb.Errorf("no result: %v\n%s", err, said)
			}
		})
	}
}
