package main

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/storage/archive"
)

// Ten minutes have passed since the export, whatever the two clocks say.
func TestARestoredAgeIsRightOrALowerBound(t *testing.T) {
	for _, offBy := range []time.Duration{-5 * time.Minute, 24 * time.Hour} {
		exported := time.Now().Add(-10*time.Minute - offBy).UnixMilli()
		stays := archive.Entry{Owner: "ada", Name: "stays", Version: 1, AgeMs: time.Minute.Milliseconds(), ExportedMs: exported, Export: 1}
		lost := archive.Entry{Owner: "ada", Name: "lost", Version: 2, AgeMs: time.Hour.Milliseconds(), ExportedMs: exported, Export: 1}
		root := folderWith(t, stays, lost)
		for version, want := range map[uint64]archive.Age{1: {Duration: 70 * time.Minute}, 3: {Duration: time.Hour, AtLeast: true}} {
			listed := client.Item{Version: version, AgeMs: (11 * time.Minute).Milliseconds()}
			r := restorer{folder: &unpacked{root: root}, catalog: map[string]client.Item{"stays": listed}, listedAt: time.Now()}
			err := r.timeExport()
			r.listedAt = time.Now().Add(time.Hour) // a later listing changes no age
			if age := r.ageOf(lost); err != nil || age.AtLeast != want.AtLeast || age.Round(time.Minute) != want.Duration {
				t.Errorf("with a clock %v off, and version %d listed: the age is %+v, %v", offBy, version, age, err)
			}
		}
	}
}

// Both exports were made ten minutes ago, and the second device's clock is five minutes fast.
func TestAnAgeFromASecondExportIsRightOrALowerBound(t *testing.T) {
	right, bound := archive.Age{Duration: 70 * time.Minute}, archive.Age{Duration: time.Hour, AtLeast: true}
	exported := time.Now().Add(-10 * time.Minute)
	for name, c := range map[string]struct {
		first, second int
		listed        []string
		want          archive.Age
	}{
		"with a version of each listed":      {1, 2, []string{"first", "second"}, right},
		"with only one of the first listed":  {1, 2, []string{"first"}, bound},
		"as an earlier release unpacks them": {0, 0, []string{"first", "second"}, bound},
	} {
		first := archive.Entry{Owner: "ada", Name: "first", Version: 1, AgeMs: time.Minute.Milliseconds(), ExportedMs: exported.UnixMilli(), Export: c.first}
		second := first
		second.Name, second.ExportedMs, second.Export = "second", exported.Add(5*time.Minute).UnixMilli(), c.second
		lost := second
		lost.Name, lost.AgeMs = "lost", time.Hour.Milliseconds()
		r := restorer{folder: &unpacked{root: folderWith(t, first, second, lost)}, catalog: map[string]client.Item{}, listedAt: time.Now()}
		for _, name := range c.listed {
			r.catalog[name] = client.Item{Version: 1, AgeMs: (11 * time.Minute).Milliseconds()}
		}
		err := r.timeExport()
		if age := r.ageOf(lost); err != nil || age.AtLeast != c.want.AtLeast || age.Round(time.Minute) != c.want.Duration {
			t.Errorf("%s, the age is %+v, %v", name, age, err)
		}
	}
}

func folderWith(t *testing.T, entries ...archive.Entry) *os.Root {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { root.Close() })
	index, _ := json.Marshal(entries)
	if err := root.WriteFile(archive.IndexName, index, 0o600); err != nil {
		t.Fatal(err)
	}
	return root
}
