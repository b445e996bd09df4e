package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func TestAnOvertakenWriteWithoutRoomLeavesNoEarlierOneOnTop(t *testing.T) { // bug 1412
	c := newCrew(t, 1, 4)
	owner, backup, stranger, roomy := c.devices[0], c.devices[1], c.devices[2], c.devices[3]
	backup.limit, stranger.limit, stranger.island, roomy.island = 50_000, 50_000, 1, 2
	backup.restart()
	stranger.restart()
	owner.save("note", "empty")
	c.run(10 * time.Second)
	owner.island, owner.skew = 1, -time.Hour
	owner.wipe()
	owner.save("note", "2 trapped")
	roomy.island, c.lose = 1, losing(holding.OpOffer)
	c.run(2 * time.Second)
	owner.expect(writing.Unconfirmed, writing.Request{Name: "note", Body: noise.Bytes(100_000)})
	owner.island, stranger.island, c.lose = 0, 0, nil
	c.run(time.Minute)
	if top := string(owner.head(0).Body()); top != "2 trapped" {
		t.Errorf("readers get %.20q", top)
	}
}

func TestARepeatIsNotCalledSavedWhileItsOwnersFileIsDamaged(t *testing.T) { // bug 1413
	c := newCrew(t, 1, 2)
	owner, write := c.devices[0], firstTry("2 trapped", "a")
	version := owner.expect(writing.Saved, write).Version
	c.run(time.Minute)
	owner.island = 1
	owner.restart()
	files, _ := store.BodyFiles(owner.disk)
	owner.disk.Lose(files[0].Name)
	owner.expect(writing.Unconfirmed, write)
	owner.island = 0
	c.run(time.Second)
	if got := owner.expect(writing.Saved, write); got.Version != version || !got.Created {
		t.Errorf("the repeat gives %+v", got)
	}
	c.expectHolders(store.Pinned, "2 trapped", 0, 1)
}

func TestARepeatIsSupersededOnceAnUndatedEditNamesALaterVersion(t *testing.T) { // bug 1424
	c := newCrew(t, 1, 2)
	owner, refused := c.devices[0], firstTry("empty", "refused")
	base := owner.save("note", "not searched")
	sent := owner.refuse(refused)
	for _, reason := range []string{writing.OrderUnknown, writing.Superseded} {
		c.run(2 * time.Minute)
		edit := keyed("2 trapped", reason)
		edit.IfMatch = base
		base = owner.expect(writing.Saved, edit).Version
		owner.expectUnconfirmed(reason, c.repeatOf(refused, sent))
	}
}

func TestAnOwnersClockJumpBetweenAVersionsNewsAndItsBodyPutsNoOlderOneOnTop(t *testing.T) { // bug 1456
	c := newCrew(t, 1, 3)
	owner, backup, stranger := c.devices[0], c.devices[1], c.devices[2]
	stranger.island = 1
	owner.save("note", "empty")
	c.run(10 * time.Second)
	owner.island = 1
	owner.wipe()
	owner.save("note", "2 trapped")
	c.run(10 * time.Second)
	owner.wipe()
	owner.hearNews(stranger)
	c.must(owner.Store.Sync())
	owner.restartWithClock(100 * time.Hour)
	backup.restart()
	stranger.restart()
	c.run(10 * time.Second)
	backup.island = 1
	c.run(time.Minute)
	if top := string(owner.head(0).Body()); top != "2 trapped" {
		t.Errorf("readers get %q", top)
	}
}
