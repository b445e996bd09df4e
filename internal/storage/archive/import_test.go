package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/noise"
)

func TestAnImportCountsOnlyWhatStays(t *testing.T) {
	const maps = 30
	ids := enroll(t, "ada", "bo")
	file := bytes.NewBufferString(magic + format + ids[0].IncidentID + "\n")
	for n := range maps {
		_ = writeRecord(file, headOf(Age{}, time.Now()), ids[0].Seal(item.Commit{Name: fmt.Sprint(n), Version: 5}, noise.Bytes(100_000)).Bytes)
	}
	_ = writeEnd(file)
	bo, err := node.Open(node.Config{Identity: ids[1], DataDir: t.TempDir(), BudgetBytes: 2_000_000})
	if err != nil {
		t.Fatal(err)
	}
	defer bo.Close()
	got, err := Import(file, bo)
	if held := len(bo.List(core.Query{HeldOnly: true, Limit: maps}).Items); err != nil || held == maps || got.Fresh != held || got.Refused != maps-held {
		t.Errorf("it holds %d, and says %+v, %v", held, got, err)
	}
}

// damagedCopy returns a folder that has imported a file, and in whose map one bit has changed since.
func damagedCopy(t *testing.T, file []byte, importer func(dir string, use func(*node.Device))) (dir string) {
	dir = t.TempDir()
	importer(dir, func(d *node.Device) { _, _ = Import(bytes.NewReader(file), d) })
	paths, _ := filepath.Glob(filepath.Join(dir, "*.copy"))
	if len(paths) != 1 {
		t.Fatalf("the copies are %q", paths)
	}
	body, _ := os.ReadFile(paths[0])
	body[len(body)-1] ^= 1
	if err := os.WriteFile(paths[0], body, 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestADamagedBodyIsNeitherKnownNorSilentlyLeftOut(t *testing.T) {
	ids := enroll(t, "ada", "bo")
	file := exportOf(ids[0], time.Now())
	asBo := func(dir string, use func(*node.Device)) { stopped(t, ids[1], dir, use) }
	asBo(damagedCopy(t, file, asBo), func(bo *node.Device) {
		got, err := Import(bytes.NewReader(file), bo)
		if _, _, held := bo.Export("ada", "map"); !held || got.Fresh != 1 || err != nil {
			t.Errorf("the import gave %+v, %v, and the map is held: %v", got, err, held)
		}
	})
	asBo(damagedCopy(t, file, asBo), func(bo *node.Device) {
		var out bytes.Buffer
		err := Export(&out, bo, Order{})
		if got, _ := Read(&out); err != nil || len(got.Gaps) != 1 || got.Gaps[0].Unread != 1 || len(got.Gaps[0].Owners) != 1 {
			t.Errorf("the export is %+v, %v", got, err)
		}
	})
}

// An hour in the file cannot be told from a clock that is an hour fast.
func TestAnImportNeverTakesTheDifferenceOfTwoClocksForAge(t *testing.T) {
	ids := enroll(t, "ada", "bo")
	stopped(t, ids[1], t.TempDir(), func(bo *node.Device) {
		_, err := Import(bytes.NewReader(exportOf(ids[0], time.Now().Add(-time.Hour))), bo)
		if listed := bo.List(core.Query{Limit: 1}).Items; err != nil || listed[0].Age.Round(time.Minute) != time.Hour || !listed[0].AgeAtLeast {
			t.Errorf("an age of one hour became %+v, %v", listed, err)
		}
	})
}

func TestAnExportCountsASavedBodyThatIsKnownToBeLost(t *testing.T) {
	ada, dir := enroll(t, "ada")[0], t.TempDir()
	stopped(t, ada, dir, func(d *node.Device) { _, _ = Import(bytes.NewReader(exportOf(ada, time.Now())), d) })
	paths, _ := filepath.Glob(filepath.Join(dir, "*_5_*.pinned"))
	if len(paths) != 1 || os.Remove(paths[0]) != nil {
		t.Fatalf("the bodies are %q", paths)
	}
	stopped(t, ada, dir, func(d *node.Device) {
		var out bytes.Buffer
		err := Export(&out, d, Order{})
		if got, _ := Read(&out); err != nil || len(got.Gaps) != 1 || got.Gaps[0].Unread != 1 {
			t.Errorf("the export is %+v, %v", got, err)
		}
	})
}

// The version is an hour old at its export. The restoring device's clock may be a day fast, or a day may have passed.
func TestARestoreNeverTakesTheDifferenceOfTwoClocksForAge(t *testing.T) {
	ada, exported := enroll(t, "ada")[0], time.Now().Add(-24*time.Hour)
	for _, known := range []bool{false, true} {
		stopped(t, ada, t.TempDir(), func(d *node.Device) {
			if known { // with an age that is no lower bound
				_, _ = Import(bytes.NewReader(exportOf(ada, time.Now())), d)
			}
			_, err := Restore(bytes.NewReader(exportOf(ada, exported)), d)
			if it := d.List(core.Query{Limit: 1}).Items[0]; err != nil || it.Age.Round(time.Hour) != time.Hour || it.AgeAtLeast == known {
				t.Errorf("known %t: it lists %+v, %v", known, it, err)
			}
		})
	}
}

func TestARestoredLowerBoundIsNeverTooHigh(t *testing.T) {
	exported := time.Now()
	if age := headOf(Age{time.Hour, true}, exported).ageAt(exported.Add(24 * time.Hour)); age != (Age{time.Hour, true}) {
		t.Errorf("it is %+v", age)
	}
}
