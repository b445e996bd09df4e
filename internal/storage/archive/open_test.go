package archive

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/noise"
)

func TestAnImportIntoANewFolderCountsOnlyWhatADefaultBudgetKeeps(t *testing.T) {
	const maps = core.DefaultBudgetBytes/item.MaxBodyBytes + 5
	ids := enroll(t, "ada", "bo")
	file := bytes.NewBufferString(magic + format + ids[0].IncidentID + "\n")
	for n := range maps {
		_ = writeRecord(file, headOf(Age{}, time.Now()), ids[0].Seal(item.Commit{Name: fmt.Sprint(n), Version: 5}, noise.Bytes(item.MaxBodyBytes)).Bytes)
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
