package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
)

// Bug 1348.
func TestAHandedOverBackupIsNoConflictWheneverItsTakerHearsOfTheEdit(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second/2; delay += tick {
		c := newCrew(t, 1, 4)
		owner, leaves, stays := c.devices[0], c.devices[1], c.devices[3]
		owner.island, leaves.island = 1, 1
		owner.save("note", "first")
		owner.island, stays.island = 0, 1
		c.run(3 * time.Second)
		owner.save("note", "edited")
		stays.newsless = true
		leaves.hearNews(owner)
		c.run(time.Second)
		leaves.Handover(leaves.clock(), stays.id.DeviceID)
		c.run(delay)
		stays.newsless = false
		stays.hearNews(owner)
		leaves.mustHandOver(stays)
		if c.run(time.Minute); stays.Displaced(item.KeyOf(owner.id.Device, "note")) != 0 || len(stays.Status().Displaced) > 0 {
			t.Errorf("with news after %v, people are told that an ordinary edit has displaced it", delay)
		}
	}
}
