package main

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/archive"
	"example.com/cairn/internal/knownbug"
)

// Ten minutes have passed since the export, whatever the two clocks say.
func TestARestoredAgeIsRightOrALowerBound(t *testing.T) {
	for _, offBy := range []time.Duration{-5 * time.Minute, 24 * time.Hour} {
		exported := time.Now().Add(-10*time.Minute - offBy).UnixMilli()
		stays := archive.Entry{Owner: "ada", Name: "stays", Version: 1, AgeMs: time.Minute.Milliseconds(), ExportedMs: exported}
		lost := archive.Entry{Owner: "ada", Name: "lost", Version: 2, AgeMs: time.Hour.Milliseconds(), ExportedMs: exported}
		root, err := os.OpenRoot(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer root.Close()
		index, _ := json.Marshal([]archive.Entry{stays, lost})
		if err := root.WriteFile(archive.IndexName, index, 0o600); err != nil {
			t.Fatal(err)
		}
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
	now := time.Now()
	r := restorer{exporterAt: now.Add(10 * time.Minute), timedAt: now}
	lost := archive.Entry{Owner: "ada", Name: "lost", Version: 2, AgeMs: time.Hour.Milliseconds(), ExportedMs: now.Add(5 * time.Minute).UnixMilli()}
	if age := r.ageOf(lost); !age.AtLeast && age.Round(time.Minute) != 70*time.Minute {
		knownbug.Expect(t, 371, "^the age is").Errorf("the age is %+v", age)
	}
}
