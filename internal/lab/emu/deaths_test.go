package emu

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestARunIsVoidIfADeviceDiesUnasked(t *testing.T) {
	t.Parallel()
	s, out := inLine(10, 0, 10), t.TempDir()
	busy(s)
	l := startLab(t, "run", written(t, s), "--out", out)
	if err := syscall.Kill(l.cluster(t, out).Devices[1].Pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if _, r := l.finished(t, out); !r.Void || !strings.Contains(r.VoidReason, "d001") {
		t.Errorf("void %t: %q", r.Void, r.VoidReason)
	}
	if said, err := exec.Command(l.Path, "lab", "check", out).CombinedOutput(); err == nil || !strings.Contains(string(said), "void") {
		t.Errorf("lab check gave %v: %s", err, said)
	}
}
