package archive

import (
	"bytes"
	"errors"
	"testing"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/item"
)

func TestWitnessesGoFromExportToExportWithTheirVersion(t *testing.T) {
	ids := enroll(t, "ada", "bo", "cy")
	var whole, rest bytes.Buffer
	var witnesses []byte
	top := ids[0].Seal(item.Commit{Name: "note", Version: 1, Line: 1, Mark: 1}, nil)
	stopped(t, ids[1], t.TempDir(), func(bo *node.Device) {
		for range 3 * item.MaxAncestors {
			next := item.Commit{Name: "note", Version: top.Version + 1, Line: top.Line + 1, Mark: top.Mark + 1}
			order.Follow(&next, &top.Commit)
			top = ids[0].Seal(next, []byte("2 trapped"))
			if _, err := bo.Import(top.Bytes, 0); err != nil {
				t.Fatal(err)
			}
		}
		var carried Carried
		if err := errors.Join(Export(&whole, bo, Order{}), carried.Add(bytes.NewReader(exportOf(ids[0], bo.Wall()))), carried.Omit(&rest, &whole)); err != nil {
			t.Fatal(err)
		}
		witnesses = bo.Witnesses(top)
	})
	stopped(t, ids[2], t.TempDir(), func(cy *node.Device) {
		got, err := Import(&rest, cy)
		if got.Fresh != 1 || got.Refused != 0 || err != nil || witnesses == nil || !bytes.Equal(cy.Witnesses(top), witnesses) {
			t.Errorf("cy imported %+v, %v, with %d of %d bytes of witnesses", got, err, len(cy.Witnesses(top)), len(witnesses))
		}
	})
}
