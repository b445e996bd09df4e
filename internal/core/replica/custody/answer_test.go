package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/testing/noise"
)

func TestASignedWriteThatNoNeighbourHasRoomForHoldsUpNoOther(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, roomy, full := c.devices[0], c.devices[1], c.devices[2]
	full.limit = 10_000
	full.restart()
	owner.save("note", "one")
	photo := firstTry(noise.String(100_000), "photo")
	c.lose = losing(holding.OpOffer)
	owner.begin(owner.queue(photo)())
	c.run(5 * time.Second)
	c.lose, roomy.island = nil, 1
	other := firstTry("gas leak", "other")
	other.Name = "other"
	id := owner.begin(owner.queue(other)())
	c.run(10 * time.Second) // in which it gives up on the one that has gone
	if got, last := c.await(id), owner.Writer.Waiting("photo").Last; got.Outcome != writing.Saved || last.Reason != writing.NoRoom {
		t.Errorf("the photo has got %+v, and the other %+v", last, got)
	}
}
