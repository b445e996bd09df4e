package archive

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/node"
)

func TestAnImportIntoANewFolderCountsOnlyWhatADefaultBudgetKeeps(t *testing.T) {
	const maps = core.DefaultBudgetBytes/item.MaxBodyBytes + 5
	ids := enroll(t, "ada", "bo")
	file := bytes.NewBufferString(magic + format + ids[0].IncidentID + "\n")
	for n := range maps {
		_ = writeRecord(file, headOf(Age{}, time.Now()), ids[0].Seal(item.Commit{Name: fmt.Sprint(n), Version: 5}, make([]byte, item.MaxBodyBytes)).Bytes)
	}
	_ = writeEnd(file)
	stopped(t, ids[1], t.TempDir(), func(bo *node.Device) {
		if got, err := Import(file, bo); err != nil {
			t.Error(err)
		} else if got.Refused == 0 {
			t.Errorf("it reports %d maps, more than a start with the default budget keeps", got.Fresh)
		}
	})
}

// The version is an hour old, and the restoring device's clock is a day fast.
func TestARestoredAgeIsNeverTooHigh(t *testing.T) {
	ada, open := enroll(t, "ada")[0], knownbug.Expect(t, 208, "is said to be at least")
	stopped(t, ada, t.TempDir(), func(d *node.Device) {
		if _, err := Restore(bytes.NewReader(exportOf(ada, time.Now().Add(-24*time.Hour))), d); err != nil {
			t.Fatal(err)
		}
		if age := d.List(core.Query{Limit: 1}).Items[0].Age; age > 2*time.Hour {
			open.Errorf("it is said to be at least %v old", age)
		}
	})
}
