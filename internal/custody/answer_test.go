package custody

import (
	"strings"
	"testing"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/writing"
)

func TestASignedWriteThatNoNeighbourHasRoomForHoldsUpNoOther(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, roomy, full := c.devices[0], c.devices[1], c.devices[2]
	full.limit = 10_000
	full.restart()
	owner.save("note", "one")
	photo := keyed(strings.Repeat("x", 100_000), "photo")
	photo.Retried = true
	c.lose = losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, photo)
	c.lose, roomy.island = nil, 1
	owner.expect(writing.Unconfirmed, photo) // in which it gives up on the one that has gone
	if got := owner.expect(writing.Unconfirmed, photo); got.Reason != writing.NoRoom || !got.Apart {
		t.Errorf("%+v", got)
	}
}
