package main

import (
	"crypto/rand"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cairn/internal/testing/crewtest"
)

func TestAnExportNamesTheOwnersOfWhatIsNotHeld(t *testing.T) {
	crew := crewtest.New()
	defer crew.Close()
	ada := crew.Add("ada", 0)
	ada.Stop()
	ada.Learn("bo", "maps/north", 7, 100)
	ada.Learn("cy", "notes/one", 7, 100)
	expect := func(device ...string) {
		args := append([]string{"export", filepath.Join(t.TempDir(), "shift.cairn"), "--prefix", "maps/"}, device...)
		if said, err := exec.Command("cairn", args...).CombinedOutput(); err != nil || !strings.Contains(string(said), "does not hold, 1 of bo;") {
			t.Errorf("%q: %v\n%s", args, err, said)
		}
	}
	expect("--identity", ada.IdentityFile, "--data", ada.DataDir)
	ada.Start()
	expect("--node", ada.URL)
}

func TestAnExportNotesAnUnconfirmedEdit(t *testing.T) { // bug 1482
	crew := crewtest.New()
	defer crew.Close()
	ada := crew.Add("ada", 0)
	crewtest.AwaitNeighbour(ada, crew.Add("bo", 0))
	put := func(bytes int64, flags ...string) int {
		command := exec.Command("cairn", append([]string{"put", "maps/north", "--overwrite", "--node", ada.URL}, flags...)...)
		command.Stdin, command.Env = io.LimitReader(rand.Reader, bytes), append(command.Environ(), "XDG_STATE_HOME="+t.TempDir())
		_ = command.Run() // its exit code tells
		return command.ProcessState.ExitCode()
	}
	expect := func(noted bool, flags ...string) {
		t.Helper()
		said, err := exec.Command("cairn", append([]string{"export", filepath.Join(t.TempDir(), "shift.cairn")}, flags...)...).CombinedOutput()
		if err != nil || strings.Contains(string(said), "unconfirmed writes of 1 item of ada") != noted {
			t.Errorf("%q: %v\n%s", flags, err, said)
		}
	}
	first := put(100)
	expect(false, "--node", ada.URL)
	ada.MoveWhileSending(1)
	if edit := put(1_000_000, "--wait", "2s", "--settle", "1ms"); first != 0 || edit != exitUnconfirmed {
		t.Fatalf("the writes exit with %d and %d", first, edit)
	}
	expect(true, "--node", ada.URL)
	ada.Stop()
	expect(true, "--identity", ada.IdentityFile, "--data", ada.DataDir, "--prefix", "maps/", "--owner", "me")
}
