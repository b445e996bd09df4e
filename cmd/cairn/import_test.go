package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"example.com/cairn/internal/archive"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/node"
	"example.com/cairn/internal/noise"
)

// Bug 1442. Each file takes over half of the budget.
func TestAStickWhoseNewFilesDoNotFitTogetherIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	incident, err := identity.NewIncident("flood", rand.Reader)
	check(err)
	ada, err := incident.Enroll("ada", rand.Reader)
	check(err)
	bo, err := incident.Enroll("bo", rand.Reader)
	check(err, bo.Save("bo.id"))
	source, err := node.OpenStopped(ada, "ada")
	check(err)
	const records = 12
	for n, day := range []string{"wednesday", "thursday"} {
		for record := range records {
			_, err := source.Import(ada.Seal(item.Commit{Name: fmt.Sprint(day, record), Version: 5}, noise.Bytes(100_000)).Bytes, 0)
			check(err)
		}
		var file bytes.Buffer
		check(archive.Export(&file, source, archive.Order{Prefix: day}))
		check(os.WriteFile(day, file.Bytes(), 0o600), os.Chtimes(day, time.Time{}, time.Now().AddDate(0, 0, n-2)))
	}
	check(source.Close())
	smallDevice := func(dir string) stoppedDevice {
		d, err := node.Open(node.Config{Identity: bo, DataDir: dir, BudgetBytes: 2_000_000})
		check(err)
		check(d.Close())
		return stoppedDevice{"bo.id", dir}
	}
	s := &session{ctx: t.Context(), out: io.Discard, log: io.Discard, rawLog: io.Discard}
	if s.importEach(smallDevice("both new"), []string{"thursday", "wednesday"}) == nil {
		t.Error("it has taken more than fits, and says nothing")
	}

	daily := smallDevice("one a day")
	check(s.importEach(daily, []string{"wednesday"}))
	for range 2 {
		check(s.importEach(daily, []string{"thursday", "wednesday"}))
		check(daily.open(node.OpenStopped, func(d *node.Device) error {
			if held := len(d.List(core.Query{Prefix: "thursday", HeldOnly: true}).Items); held != records {
				return fmt.Errorf("it holds %d of the latest records", held)
			}
			return nil
		}))
	}
}
