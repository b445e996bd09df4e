package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

func TestAQueuedWriteThatTheCardHoldsBackBlocksNoOtherItem(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, edit, other := c.devices[0], firstTry("2 trapped", "a"), firstTry("gas leak", "b")
	owner.save("note", "not searched")
	c.run(15 * time.Second)
	owner.restart()
	owner.failReads(disk.ErrStalled, false)
	other.Name, edit.KeepPlace, edit.PlaceOver = "hazard", true, func(earlier item.Place, byHand item.ByHand, _ []byte) (item.Place, item.ByHand) {
		return earlier, byHand
	}
	for n, r := range []writing.Request{edit, other} {
		r.Ticket, _ = owner.writer().Accept(r)
		owner.writer().Queue(uint64(1000+n), r)
	}
	if c.run(30 * time.Second); c.results[1001].Outcome != writing.Saved {
		t.Errorf("the other item's write gets %+v, and the edit %+v", c.results[1001], c.results[1000])
	}
}
