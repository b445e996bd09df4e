package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/testing/noise"
)

func TestADeletionPassesASignedWriteThatFindsNoRoom(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, roomy, small := c.devices[0], c.devices[1], c.devices[2]
	small.limit, small.island = 50_000, 1
	small.restart()
	c.lose = losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, writing.Request{Name: "photo", Body: noise.Bytes(100_000)})
	c.lose, roomy.island, small.island = nil, 1, 0
	c.run(time.Minute)
	owner.save("note", "there is room for this")
	if got := c.await(owner.begin(writing.Request{Name: "photo", Delete: true})); got.Outcome != writing.Saved {
		t.Errorf("the deletion is refused: %s", got.Reason)
	}
}
