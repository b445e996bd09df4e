package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func contentsOf(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestInspectingLeavesAnOldFolderAsItWas(t *testing.T) {
	home := t.TempDir()
	must(0, os.CopyFS(home, os.DirFS("testdata/800e303")))
	before := contentsOf(t, home)
	d := must(Inspect(must(identity.Load(filepath.Join(home, "ada.id"))), filepath.Join(home, "data"), false))
	expectAdasItems(t, d)
	if must(0, d.Close()); !maps.Equal(before, contentsOf(t, home)) {
		t.Error("the folder has changed")
	}
}

func TestInspectingFindsAWriteThatWasConfirmedJustBeforeACrash(t *testing.T) {
	incident, dir := must(identity.NewIncident("flood", rand.Reader)), t.TempDir()
	ada, bo := must(incident.Enroll("ada", rand.Reader)), must(incident.Enroll("bo", rand.Reader))
	old := ada.Seal(item.Commit{Name: "victims", Version: 5, Line: 1}, []byte("both well"))
	confirmed := ada.Seal(item.Commit{Name: "victims", Version: 6, Line: 1}, []byte("one critical"))
	folder := must(disk.Open(dir))
	s := must(store.Open(folder, bo, time.Now(), 1))
	i := must(s.Learn(store.ListingOf(old, 0)))
	must(0, errors.Join(
		s.Put(store.Body{Index: i, Version: 5, Role: store.Pinned}, old), s.Put(store.Body{Index: i, Version: 6, Role: store.Pending}, confirmed),
		s.Close(), folder.Close(),
	))
	d := must(Inspect(bo, dir, false))
	defer d.Close()
	if got, _, ok := d.Export("ada", "victims"); !ok || string(got.Body()) != "one critical" {
		t.Errorf("it gives %+v", got)
	}
}

func TestAStoppedToolLeavesTheSignOfAReboot(t *testing.T) {
	id, dir := must(must(identity.NewIncident("flood", rand.Reader)).Enroll("ada", rand.Reader)), t.TempDir()
	config := Config{Identity: id, DataDir: dir, ClockStops: true}
	d := must(open(config, "the boot before", asItIs))
	must(d.Import(id.Seal(item.Commit{Name: "gas", Version: 5}, []byte("none")).Bytes, 0))
	must(0, d.Close())
	expectLowerBound := func(d *Device) {
		t.Helper()
		if listed := d.List(core.Query{Limit: 1}).Items; !listed[0].AgeAtLeast {
			t.Errorf("the age passes for exact: %+v", listed)
		}
		must(0, d.Close())
	}
	expectLowerBound(must(Inspect(id, dir, true)))
	must(0, must(OpenStopped(id, dir)).Close())
	expectLowerBound(must(Open(config)))
}

// A build of format 1 knew no generations, and noted only the name.
func TestAReplacementOpensOnlyItsOwnFolderOfFormat1(t *testing.T) {
	incident := must(identity.NewIncident("flood", rand.Reader))
	lost := must(incident.Enroll("ada", rand.Reader))
	must(incident.Revoke("ada"))
	spare := must(incident.Enroll("ada", rand.Reader))
	for name, c := range map[string]struct {
		writer *identity.Identity
		want   error
	}{"with no item": {nil, nil}, "with its own": {spare, nil}, "with the lost device's": {lost, store.ErrForeign}} {
		dir := t.TempDir()
		if c.writer != nil {
			d := must(OpenStopped(c.writer, dir))
			must(d.Import(c.writer.Seal(item.Commit{Name: "note", Version: 5}, []byte("text")).Bytes, 0))
			must(0, errors.Join(d.Close(), os.Remove(filepath.Join(dir, "log"))))
		}
		format := fmt.Appendf(nil, "cairn data format 1\nincident %s\ndevice \"ada\"\ndisk 7\ncreated %d\n", incident.ID, time.Now().UnixMicro())
		format = fmt.Appendf(format, "check %08x\n", crc32.Checksum(format, crc32.MakeTable(crc32.Castagnoli)))
		must(0, os.WriteFile(filepath.Join(dir, "format"), format, 0o600))
		d, err := OpenStopped(spare, dir)
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		} else if err == nil && (d.Close() != nil || !strings.Contains(contentsOf(t, dir)[filepath.Join(dir, "format")], "ada/generation 2")) {
			t.Errorf("%s: the folder does not name the replacement", name)
		}
	}
}

func TestAStoppedImportKeepsToTheBudgetOfTheLastRun(t *testing.T) {
	const budget = 2_000_000
	incident, dir := must(identity.NewIncident("flood", rand.Reader)), t.TempDir()
	base, ada := must(incident.Enroll("base", rand.Reader)), must(incident.Enroll("ada", rand.Reader))
	must(0, must(Open(Config{Identity: ada, DataDir: dir, BudgetBytes: budget})).Close())
	d := must(OpenStopped(ada, dir))
	defer d.Close()
	for n := range 30 {
		_, _ = d.Import(base.Seal(item.Commit{Name: fmt.Sprint(n), Version: 5}, noise.Bytes(100_000)).Bytes, 0) // some may not fit
	}
	if used := d.Status().UsedBytes; used > budget || used < budget/2 {
		t.Errorf("it holds %d bytes", used)
	}
}

// Bug 1417.
func TestInspectingFindsAnOwnWriteThatTheCatalogListsBeforeItsFileIsPinned(t *testing.T) {
	ada := must(must(identity.NewIncident("flood", rand.Reader)).Enroll("ada", rand.Reader))
	old := ada.Seal(item.Commit{Name: "victims", Version: 5, Line: 1}, []byte("both well"))
	edit := ada.Seal(item.Commit{Name: "victims", Version: 6, Line: 1}, []byte("one critical"))
	for _, saved := range []*item.Sealed{old, edit} {
		dir := t.TempDir()
		folder := must(disk.Open(dir))
		s := must(store.Open(folder, ada, time.Now(), 1))
		i := must(s.Learn(store.ListingOf(saved, 0)))
		must(0, errors.Join(
			s.Put(store.Body{Index: i, Version: 5, Role: store.Pinned}, old), s.Put(store.Body{Index: i, Version: 6, Role: store.Pending, Partner: ada.DeviceID}, edit),
			s.Close(), folder.Close(),
		))
		d := must(Inspect(ada, dir, false))
		if got, _, ok := d.Export("ada", "victims"); !ok || got.Version != saved.Version {
			t.Errorf("with version %d saved, it gives %+v", saved.Version, got)
		}
		must(0, d.Close())
	}
}
