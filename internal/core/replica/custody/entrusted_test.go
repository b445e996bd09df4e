package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
)

func TestAnOwnerThatStaysOnUndoesNoHandoverOfItsBackup(t *testing.T) {
	longtest.Slow(t)
	for _, restart := range []bool{false, true} {
		c := newCrew(t, 1, 3)
		owner, backup, stays := c.devices[0], c.devices[1], c.devices[2]
		stays.island = 1
		owner.save("note", "own")
		stays.island = 0
		c.run(time.Minute)
		backup.mustHandOver(stays)
		if restart {
			stays.restart()
		}
		for range 120 {
			if c.run(5 * time.Second); !slices.Contains(c.holders(store.Pinned, "own"), 2) {
				t.Fatalf("at %v the device that stays has been released of the note", c.now)
			}
		}
		backup.limit, stays.limit = shortBudget, shortBudget // or one would stay on as the third holder
		backup.restart()
		stays.restart()
		c.run(25 * time.Hour)
		if holders := c.holders(store.Pinned, "own"); len(holders) != 2 {
			t.Errorf("a day later the note is pinned on %v", holders)
		}
	}
}

// shortBudget is over half full with one small note.
const shortBudget = 400
