package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The folders in testdata were written by real nodes of those releases, in a made-up incident.
func TestFoldersOfFormat1OpenWhole(t *testing.T) {
	for _, release := range []string{"800e303", "e72f011"} {
		t.Run(release, func(t *testing.T) {
			home := t.TempDir()
			if err := os.CopyFS(home, os.DirFS(filepath.Join("testdata", release))); err != nil {
				t.Fatal(err)
			}
			data := filepath.Join(home, "data")
			for range 2 { // the first opening raises the format
				d := must(OpenStopped(must(identity.Load(filepath.Join(home, "ada.id"))), data))
				expectAdasItems(t, d)
				expectAdasDuties(t, d)
				if err := d.Close(); err != nil {
					t.Fatal(err)
				}
			}
			expectRaisedFormat(t, data)
			expectQueuedNote(t, data)
		})
	}
}

func expectAdasItems(t *testing.T, d *Device) {
	for path, want := range map[string]string{
		"ada/note": "two people, cellar", "ada/gone": "", "bo/report": "later", "bo/backup": "only ada can hold this",
		"cy/maps/north": "north", "cy/unread": "never fetched",
	} {
		owner, name, _ := strings.Cut(path, "/")
		if s, _, ok := d.Export(owner, name); !ok || string(s.Body()) != want || s.Deleted != (want == "") || s.Place.Known != (name == "note") {
			t.Errorf("%s is %+v", path, s)
		}
	}
}

func expectAdasDuties(t *testing.T, d *Device) {
	status := d.Status()
	if status.Backups != 1 || len(status.Displaced) != 1 || strings.Contains(strings.Join(status.Risks, ""), "damaged") {
		t.Fatalf("the status is %+v", status)
	}
	if s, ok := d.Displaced("bo", "report", status.Displaced[0].Version); !ok || string(s.Body()) != "forgotten" {
		t.Errorf("the displaced body is %+v", s)
	}
	if plans := d.Plans(); len(plans) != 1 || plans[0].Selection != (core.Selection{Prefix: "maps/"}) {
		t.Errorf("the plans are %+v", plans)
	}
}

func expectRaisedFormat(t *testing.T, data string) {
	if format := string(must(os.ReadFile(filepath.Join(data, "format")))); !strings.HasPrefix(format, "cairn data format 6\n") {
		t.Errorf("the format file is %q", format)
	}
}

func expectQueuedNote(t *testing.T, data string) outbox.Entry {
	folder := must(disk.Open(filepath.Join(data, outbox.Folder)))
	defer folder.Close()
	queued := must(outbox.Open(folder))
	all := queued.List()
	if len(all) != 1 || string(must(queued.Read(all[0].ID)).Body) != "written alone" {
		t.Fatalf("the outbox has %+v", all)
	}
	return all[0]
}
