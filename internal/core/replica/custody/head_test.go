package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
)

// The API notes a keyed write when its head arrives, and sends it on with its body.
func TestAWriteIsNotNumberedAboveItsOwnHead(t *testing.T) {
	for seed := range uint64(10) {
		c := newCrew(t, seed, 2)
		owner, r := c.devices[0], firstTry("empty", "k")
		c.run(5 * time.Second)
		r.Arrived = owner.clock()
		head := r
		head.Body = nil
		owner.writer().Note(head)
		earlier := owner.expect(writing.Saved, r).Version

		c.devices[1].island = 1
		c.run(r.Arrived + time.Second - owner.clock())
		owner.wipe()
		c.join("stranger")
		if later := owner.save("note", "2 trapped"); later <= earlier {
			t.Errorf("seed %d: a second later, the wiped owner signs %d below %d", seed, later, earlier)
		}
	}
}
