package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

func TestAPendingEditOfFormat1IsInNoConflictWithItsParent(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	parent := owner.save("note", "not searched")
	edit := owner.id.Seal(item.Commit{Name: "note", Version: parent + 2, Line: owner.head(0).Line}, []byte("2 trapped"))
	c.must(owner.Shelf.Move(store.Body{Version: edit.Version, Partner: owner.Self, SavedAt: owner.clock()}, life.Sign, edit))
	var receipt wire.Writer // as that release noted it
	receipt.Int(int64(owner.clock()))
	receipt.Fixed((&writing.Request{Name: "note", Body: edit.Body()}).Identity(owner.id.Device), 8)
	holding.WriteVersion(&receipt, edit.Version)
	holding.WriteVersion(&receipt, parent)
	owner.Store.SetNote("write/0102030405060708", append(receipt, 0, 0))
	c.must(owner.Store.Sync())
	owner.restart()
	c.run(time.Minute)
	if c.expectOnTop("2 trapped"); owner.Displaced(owner.KeyOf(0)) != 0 {
		t.Error("readers are told of a displaced version")
	}
}
