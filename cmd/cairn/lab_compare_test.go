package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnInterruptedComparisonLeavesNoEarlierResult(t *testing.T) {
	out := t.TempDir()
	earlier := filepath.Join(out, "comparison.json")
	if err := os.WriteFile(earlier, []byte("[]"), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "cairn", "lab", "compare", "small", "--policies", "cairn", "--out", out)
	said, err := command.StderrPipe()
	if err != nil || command.Start() != nil {
		t.Fatal("the comparison does not start: ", err)
	}
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "runs:") {
			_ = command.Process.Signal(os.Interrupt) // Wait tells if it had ended
		}
	}
	if command.Wait() == nil {
		t.Fatal("it was not interrupted")
	}
	if _, err := os.Stat(earlier); err == nil {
		t.Error("the earlier comparison passes for this one")
	}
}
