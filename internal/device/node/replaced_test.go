package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

// Format 2 had a replaced body as a displaced one whose partner was its own device. Two real nodes
// of that release each edited an item twice with undated keys, and one deleted another.
func TestReplacedBodiesOfFormat2OpenAsDisplacedButAlarmNobody(t *testing.T) {
	home := t.TempDir()
	if err := os.CopyFS(home, os.DirFS("testdata/41fce4a-edits")); err != nil {
		t.Fatal(err)
	}
	for range 2 { // the first opening raises the format
		d := must(OpenStopped(must(identity.Load(filepath.Join(home, "ada.id"))), filepath.Join(home, "data")))
		status := d.Status()
		conflict := slices.ContainsFunc(status.Displaced, func(l core.Listed) bool { return l.Conflict })
		told := slices.ContainsFunc(d.List(core.Query{}).Items, func(l core.Listed) bool { return l.Displaced != 0 })
		if len(status.Displaced) != 5 || conflict || told || status.Backups != 2 || strings.Contains(strings.Join(status.Risks, ""), "wrote over") {
			t.Errorf("the status is %+v", status)
		}
		for path, top := range map[string]item.Version{"ada/note": 1886623936578589, "bo/report": 1886623936586870} {
			owner, name, _ := strings.Cut(path, "/")
			for below, want := range map[item.Version]string{1: "second", 2: "first"} {
				if s, ok := d.Displaced(owner, name, top-below); !ok || string(s.Body()) != want {
					t.Errorf("%s has %+v in place of %q", path, s, want)
				}
			}
		}
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
