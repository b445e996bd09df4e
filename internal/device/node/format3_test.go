package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

// The folder and the export were written by a real node of that release. Bo wrote "backup" again after losing its disk.
func TestAFolderAndAnExportOfFormat3OpenWhole(t *testing.T) {
	home := t.TempDir()
	if err := os.CopyFS(home, os.DirFS("testdata/d3c70b5")); err != nil {
		t.Fatal(err)
	}
	ada, data := must(identity.Load(filepath.Join(home, "ada.id"))), filepath.Join(home, "data")
	for range 2 { // the first opening raises the format
		d := must(OpenStopped(ada, data))
		expectFormat3Items(t, d)
		expectFormat3Duties(t, d)
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
	expectRaisedFormat(t, data)

	empty, export := must(OpenStopped(ada, filepath.Join(home, "empty"))), must(os.Open(filepath.Join(home, "shift.cairn")))
	defer empty.Close()
	defer export.Close()
	must(archive.Import(export, empty))
	expectFormat3Items(t, empty)
}

func expectFormat3Items(t *testing.T, d *Device) {
	t.Helper()
	for path, want := range map[string]string{
		"ada/note": "gas leak", "ada/gone": "", "bo/backup": "2 trapped", "bo/pinned": "stairs unsafe", "cy/copy": "road closed",
	} {
		owner, name, _ := strings.Cut(path, "/")
		s, _, held := d.Export(owner, name)
		if isNote := name == "note"; !held || string(s.Body()) != want || s.Deleted != (want == "") || item.IsUrgent(s.Type) != isNote || (s.Place == item.PlaceAt(53.54, 9.98)) != isNote {
			t.Errorf("%s is %+v", path, s)
		}
	}
}

func expectFormat3Duties(t *testing.T, d *Device) {
	t.Helper()
	status := d.Status()
	if status.Backups != 1 || len(status.Displaced) != 1 || strings.Contains(strings.Join(status.Risks, ""), "damaged") {
		t.Fatalf("the status is %+v", status)
	}
	displaced := status.Displaced[0].Version
	if s, ok := d.Displaced("bo", "backup", displaced); !ok || string(s.Body()) != "empty" {
		t.Errorf("the displaced body is %+v", s)
	}
	if listed := d.List(core.Query{Prefix: "backup"}).Items; len(listed) != 1 || listed[0].Displaced != displaced {
		t.Errorf("readers are told %+v", listed)
	}
	if plans := d.Plans(); len(plans) != 1 || plans[0].Selection != (core.Selection{Prefix: "note"}) {
		t.Errorf("the plans are %+v", plans)
	}
	if crew := d.Crew(); len(crew.Members) != 2 {
		t.Errorf("the crew is %+v", crew)
	}
}
