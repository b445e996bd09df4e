package fieldtest

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// TestTheRunbook pastes every command of the runbook into one shell, as its reader would, and stops at the first that fails.
func TestTheRunbook(t *testing.T) {
	f := newField(t, "bash", "unshare")
	page, err := os.ReadFile("../../../docs/runbook.md")
	f.check(err)
	script := "mount -t tmpfs none /run\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	// These are the page's namespaces for a reader without root. One for processes ends the nodes if a command fails.
	shell := exec.CommandContext(ctx, "unshare", "-rnm", "--pid", "--mount-proc", "--kill-child", "bash", "-evc", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "PATH="+f.dir+":"+os.Getenv("PATH"), "CAIRN_NODE=", "CAIRN_TRUST_MEMORY=1")
	transcript, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v after:\n%s", err, transcript)
	}
	t.Logf("%s", transcript)

	rest := string(transcript)
	for _, outcome := range []string{
		`hearing +neighbours`,
		`gas leak at gate 3`,
		`Ready: 1 of 1`,
		`victim +B +found +1 +2`,
		`The camp cannot reach it yet`,
		`victim +B +evacuated +1 +2`,
		`Safe to switch off`,
		`5 devices`,
		`ada/hazards/gate3: .*REVOKED`,
		`Retired 1 item`,
		`Unpacked 4 files`,
		`the gas is shut off`,
	} {
		at := regexp.MustCompile(`(?m)^` + outcome).FindStringIndex(rest)
		if at == nil {
			t.Fatalf("no line starts with %q in what follows the outcome before it:\n%s", outcome, rest)
		}
		rest = rest[at[1]:]
	}
}
