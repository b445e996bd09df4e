package fieldtest

import (
	"os"
	"strings"
	"testing"
)

// Whoever is handed the folder has not seen what unpack said.
func TestTheFolderOfADamagedExportSaysThatItIsNotWhole(t *testing.T) {
	f, base, _ := newPlacesField(t)
	base.saves("hazard", "gas leak")
	base.saves("victims", "two under the stairs")
	base.cairn("export", f.path("shift.cairn"))
	file, err := os.ReadFile(f.path("shift.cairn"))
	f.check(err)
	whole := string(file)
	for name, c := range map[string]struct{ export, lacks string }{
		"cut":     {whole[:strings.Index(whole, "the stairs")], "cut short"},
		"flipped": {strings.Replace(whole, "gas leak", "gas leek", 1), "1 damaged version"},
	} {
		if code, said := base.exitOf("unpack", f.file(name+".cairn", c.export), "--out", f.path(name)); code == 0 {
			t.Errorf("%s: %s", name, said)
		}
		noted, _ := os.ReadFile(f.path(name + "/lacks.txt")) // none notes nothing
		base.expectSaid(string(noted), c.lacks)
	}
}
