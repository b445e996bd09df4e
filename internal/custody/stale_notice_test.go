package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
)

func TestReadersAreToldOfNoVersionThatOnlyAnOldImageHeld(t *testing.T) {
	for lasts := 20 * time.Millisecond; lasts < 3*time.Second; lasts *= 2 {
		c := newCrew(t, 1, 2)
		owner, backup := c.devices[0], c.devices[1]
		owner.save("note", "unsearched")
		owner.kill()
		owner.disk.Snapshot()
		owner.start()
		displaced := owner.save("note", "empty")
		c.run(10 * time.Second)
		owner.wipeApart(0)
		owner.save("note", "2 trapped")
		backup.island = 0
		c.run(time.Minute)

		owner.kill()
		owner.disk.Rollback()
		owner.start()
		c.run(lasts)
		owner.wipe()
		c.run(time.Minute)
		c.expectOnTop("2 trapped")
		if told := backup.Displaced(backup.KeyOf(0)); told != displaced {
			knownbug.Expect(t, 526, "readers are told").Errorf("after %v on the image, readers are told of %d, and %d is kept", lasts, told, displaced)
		}
	}
}
