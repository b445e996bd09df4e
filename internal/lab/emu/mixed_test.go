package emu

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEverySecondDeviceRunsTheOtherBuild(t *testing.T) {
	t.Parallel()
	folder, out, other := written(t, inLine(60, 0, 10, 20, 30)), t.TempDir(), filepath.Join(t.TempDir(), "other")
	if l := startLab(t, "up", folder, "--out", out, "--mixed", other); l.exitCode(t) != 2 || !strings.Contains(l.output(), "--mixed") {
		t.Errorf("with no such program: %s", l.output())
	}
	if err := os.Symlink(must(program())(t), other); err != nil {
		t.Fatal(err)
	}
	for number, d := range startLab(t, "up", folder, "--out", out, "--mixed", other).cluster(t, out).Devices {
		command := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", d.Pid)))(t))
		if strings.HasPrefix(command, other+"\x00") != (number%2 == 1) {
			t.Errorf("device %d runs %q", number, command)
		}
	}
}
