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

// The folder and the export were written by a real node of that release, in a made-up incident.
func TestAFolderAndAnExportOfFormat2OpenWhole(t *testing.T) {
	home := t.TempDir()
	if err := os.CopyFS(home, os.DirFS("testdata/41fce4a")); err != nil {
		t.Fatal(err)
	}
	ada, data := must(identity.Load(filepath.Join(home, "ada.id"))), filepath.Join(home, "data")
	for range 2 { // the first opening raises the format
		d := must(OpenStopped(ada, data))
		expectFormat2Items(t, d)
		if status := d.Status(); status.Backups != 1 || strings.Contains(strings.Join(status.Risks, ""), "damaged") {
			t.Errorf("the status is %+v", status)
		}
		if plans := d.Plans(); len(plans) != 1 || plans[0].Near != item.PlaceAt(53.54, 9.98) {
			t.Errorf("the plans are %+v", plans)
		}
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
	expectRaisedFormat(t, data)
	if queued := expectQueuedNote(t, data); queued.Write.Place != item.PlaceAt(53.55, 9.99) {
		t.Errorf("the queued note is %+v", queued)
	}

	empty, export := must(OpenStopped(ada, filepath.Join(home, "empty"))), must(os.Open(filepath.Join(home, "shift.cairn")))
	defer empty.Close()
	defer export.Close()
	must(archive.Import(export, empty))
	expectFormat2Items(t, empty)
}

func expectFormat2Items(t *testing.T, d *Device) {
	t.Helper()
	places := map[string]item.Place{
		"note": item.PlaceAt(53.54, 9.98), "flood": item.PlaceAt(53.54, 9.98), "backup": item.PlaceAt(-33.45, -70.66), "gone": {},
	}
	listed := d.List(core.Query{WithDeleted: true}).Items
	if len(listed) != len(places) {
		t.Fatalf("the catalog has %+v", listed)
	}
	for _, l := range listed {
		s, _, held := d.Export(l.Owner, l.Name)
		if !held || s.Place != places[l.Name] || l.Place != s.Place || s.Deleted != (l.Name == "gone") || item.IsUrgent(s.Type) != (l.Name == "note") {
			t.Errorf("%+v is %+v", l, s)
		}
	}
}
