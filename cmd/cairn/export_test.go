package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestAnExportNamesTheOwnersNotHeardOfLately(t *testing.T) {
	gaps := exportGaps{}
	gaps.note("bo", false, time.Hour.Milliseconds())
	gaps.note("bo", false, 5000) // a later item shows that there has been news
	gaps.note("cy", false, 3*time.Hour.Milliseconds())
	if said := gaps.sentences(); len(said) != 1 || !strings.HasSuffix(said[0], ": cy (3 h).") {
		t.Errorf("it says %q", said)
	}
}
