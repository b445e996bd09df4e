package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cairn/internal/crewtest"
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
