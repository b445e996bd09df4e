package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/storage/store"
)

func TestAForkIsJudgedByAnAgeAsTheNewsHasCorrectedIt(t *testing.T) {
	const ahead = 800 * time.Hour
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	owner.wipeApart(0)
	owner.save("note", "2 trapped")
	stranger := c.devices[2]
	c.run(10 * time.Second)

	stranger.restartWithClock(ahead)
	owner.wipe()
	c.run(10 * time.Second)
	c.expectHolders(store.Pinned, "2 trapped", 0, 2)
	for _, d := range []*member{owner, stranger} { // as by a device that was off for only a second
		d.Store.Redate(func(store.Index) bool { return true }, ahead, store.GuessFor(time.Second))
	}
	backup.island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestAForkIsJudgedAnewWhenABetterAgeComes(t *testing.T) {
	const behind = 5 * time.Minute
	c, owner, backup := forkBySlowClock(t)
	all := func(store.Index) bool { return true }
	c.run(2 * behind)
	owner.restart()
	backup.restart()
	backup.Store.Redate(all, behind, store.GuessFor(behind)) // as if its clock had lost that much while it was off
	backup.island = 0
	c.run(time.Minute)
	c.expectOnTop("empty")
	for _, d := range c.devices {
		d.Store.Redate(all, -behind, store.Measured)
	}
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}
