package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func TestAWriteTakesAFirmLinkBeforeAMemberOrItsBackup(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, backup, stranger := c.devices[0], c.devices[1], c.devices[2]
	stranger.group = 1
	long := noise.String(260_000)
	owner.save("note", "first")
	owner.save("map", long)
	c.expectHolders(store.Pinned, "first", 0, 1)

	backup.shaky = true
	owner.save("new", "item")
	c.expectHolders(store.Pinned, "item", 0, 2)
	owner.save("note", "edit")
	c.expectHolders(store.Pinned, "edit", 0, 2)
	owner.save("map", long+"only a delta is quick")
	c.expectHolders(store.Pinned, long+"only a delta is quick", 0, 1)
}

func TestAnEditStaysWithItsBackupIfNoLinkIsFirm(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, stranger, backup := c.devices[0], c.devices[1], c.devices[2]
	stranger.group = 1
	owner.save("note", "first")
	stranger.shaky, backup.shaky = true, true
	owner.save("note", "edit")
	c.expectHolders(store.Pinned, "edit", 0, 2)
}

func TestABackupThatFallsSilentLeavesTimeForAnother(t *testing.T) {
	for seed := range uint64(10) {
		c := newCrew(t, seed, 3)
		owner, backup := c.devices[0], c.devices[1]
		owner.save("note", "first")
		backup.stalled = true
		began, edit := c.now, owner.begin(writing.Request{Name: "note", Body: []byte("edit")})
		c.run(time.Second)
		backup.kill()
		if got := c.await(edit); got.Outcome != writing.Saved || c.now > began+5*time.Second {
			t.Errorf("seed %d: %+v after %v", seed, got, c.now-began)
		}
	}
}
