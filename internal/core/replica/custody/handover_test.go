package custody

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// handOver asks as the command does, and reports whether the device was called safe in time.
func (d *member) handOver(limit time.Duration, to ...*member) bool {
	var ids []item.DeviceID
	for _, other := range to {
		ids = append(ids, other.Self)
	}
	for end := d.crew.now + limit; d.crew.now < end; d.crew.run(time.Second / 2) {
		if d.Handover(d.clock(), ids...).Left == 0 {
			return true
		}
	}
	return false
}

func (d *member) mustHandOver(to ...*member) {
	d.crew.t.Helper()
	if !d.handOver(time.Minute, to...) {
		d.crew.t.Fatalf("the handover does not end: %+v", d.Holdup())
	}
}

// takeCopy gives a device a mere copy of another's item.
func (d *member) takeCopy(owner *member, name string) {
	d.hearNews(owner)
	key := item.KeyOf(owner.id.Device, name)
	i, _ := d.Store.Find(key)
	d.crew.must(d.Admit(d.clock(), i, owner.headOf(key)))
}

func TestAMateOnABreakIsNoDeviceThatStays(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, mate := c.devices[0], c.devices[1]
	owner.save("note", "own")
	c.run(holding.GroupsFormIn)
	mate.group = 1 // as after half a minute out of reach
	if owner.handOver(time.Minute) {
		t.Error("safe, though only the crew has the note")
	}
}

func TestADeviceThatHandsOverTakesNothingOver(t *testing.T) {
	c := newCrew(t, 1, 2)
	first, second := c.devices[0], c.devices[1]
	first.save("note", "own")
	first.mustHandOver(second)
	if second.handOver(time.Minute, first) || second.Holdup().Leaving != 1 {
		t.Errorf("each is safe because of the other: %+v", second.Holdup())
	}
}

func TestAHandoverCoversCopies(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, leaves, stays := c.devices[0], c.devices[2], c.devices[3]
	leaves.island, stays.island = 1, 1
	owner.save("map", "the only one")
	leaves.takeCopy(owner, "map")
	leaves.mustHandOver(stays)
	if !slices.Contains(c.holders(store.Pinned, "the only one"), 3) {
		t.Error("safe, though the device that stays lacks the map")
	}
}

func TestHandedCopiesLeaveRoomForNewWrites(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, leaves, stays := c.devices[0], c.devices[2], c.devices[3]
	leaves.island, stays.island, stays.limit = 1, 1, 250_000
	stays.restart()
	for _, name := range []string{"a", "b", "c", "d"} {
		owner.save(name, name+noise.String(50_000))
		leaves.takeCopy(owner, name)
	}
	if leaves.handOver(time.Minute, stays) || leaves.Holdup().Full != 1 || len(leaves.Holdup().Missing) == 0 {
		t.Fatalf("with too little room the holdup is %+v", leaves.Holdup())
	}
	leaves.save("note", noise.String(50_000))
}

func TestAHandoverTakesNobodysHoldingsOnTrust(t *testing.T) {
	for name, harm := range map[string]func(*member){
		"wiped": (*member).wipe,
		"damaged": func(d *member) {
			for b := range d.Store.Bodies() {
				d.crew.must(d.Store.Remove(b.Index, b.Version))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, stays := c.devices[0], c.devices[1]
			owner.save("note", "own")
			harm(stays)
			owner.mustHandOver(stays)
			c.expectHolders(store.Pinned, "own", 0, 1)
		})
	}
}

func TestWhatWasHandedOverDoesNotMoveBack(t *testing.T) {
	for _, restart := range []bool{false, true} {
		c := newCrew(t, 1, 3)
		owner, base, backup := c.devices[0], c.devices[1], c.devices[2]
		base.island, backup.group = 1, 1
		owner.save("note", "own")
		base.island = 0
		backup.mustHandOver(base)
		owner.mustHandOver(base)
		if c.run(time.Second); restart {
			owner.restart()
		}
		for range 240 {
			if c.run(5 * time.Second); !slices.Contains(c.holders(store.Pinned, "own"), 1) {
				t.Fatalf("at %v base has been released of the note", c.now)
			}
		}
	}
}

func TestAHandoverEndsOnACardThatTakesNothing(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, stays := c.devices[0], c.devices[2]
	owner.save("note", "own")
	c.expectHolders(store.Pinned, "own", 0, 1)
	owner.disk.FailSyncs(true)
	owner.mustHandOver(stays)
	if !slices.Contains(c.holders(store.Pinned, "own"), 2) {
		t.Error("the device that stays lacks the note")
	}
}

// looseContact fails every read.
type looseContact struct{ disk.FS }

func (looseContact) ReadFile(string) ([]byte, error) { return nil, syscall.EIO }
func (looseContact) Reread(string) ([]byte, error)   { return nil, syscall.EIO }

func TestAHandoverWaitsForABodyThatCannotBeReadJustNow(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, stays := c.devices[0], c.devices[2]
	owner.save("note", "own")
	c.devices[1].kill()
	owner.hiccups.FS = looseContact{owner.disk}
	if owner.handOver(12*time.Second, stays) {
		t.Fatal("safe, though the note could not be read")
	}
	owner.hiccups.FS = owner.disk
	owner.mustHandOver(stays)
	c.expectHolders(store.Pinned, "own", 0, 2)
}

func TestAHandoverCoversABackupThatOnlyNewsHasOutranked(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, leaves, stays := c.devices[0], c.devices[1], c.devices[3]
	owner.island, leaves.island = 1, 1
	owner.save("note", "unseen")
	owner.island, stays.island = 0, 1
	owner.wipe()
	c.run(3 * time.Second)
	owner.save("note", "later")
	stays.hearNews(owner)
	c.run(time.Second)
	leaves.mustHandOver(stays)
	leaves.kill()
	key := item.KeyOf(owner.id.Device, "note")
	stays.restart()
	if c.run(time.Hour); stays.Displaced(key) != 0 || len(stays.Status().Displaced) > 0 {
		t.Error("people are told that it was written over unseen, which nothing shows yet")
	}
	stays.island = 0
	if c.run(time.Minute); !slices.Contains(c.holders(store.Displaced, "unseen"), 3) || stays.Displaced(key) == 0 {
		t.Errorf("it is displaced on devices %v, and readers are told of %d", c.holders(store.Displaced, "unseen"), stays.Displaced(key))
	}
}

func TestAHandoverCoversWhatADeletionHasYetToErase(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, stays := c.devices[0], c.devices[2]
	stays.island = 1
	owner.save("note", "own")
	c.devices[1].island = 2
	c.join("stranger")
	owner.wipe()
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true, EvenIfUnknown: true})
	c.devices[1].island, c.devices[3].island = 0, 2
	c.run(time.Minute)
	c.expectHolders(store.Displaced, "own", 0, 1)
	stays.island = 0
	owner.mustHandOver(stays)
	if c.run(time.Minute); len(stays.Status().Displaced) != 1 {
		t.Errorf("the device that stays lists %v", stays.Status().Displaced)
	}
}

func TestAHandedCopyGetsNoSecondHolder(t *testing.T) {
	c := newCrew(t, 1, 5)
	owner, leaves, stays := c.devices[0], c.devices[2], c.devices[3]
	for _, d := range c.devices[2:] {
		d.island = 1
	}
	owner.save("map", "the only one")
	leaves.takeCopy(owner, "map")
	leaves.mustHandOver(stays)
	stays.restart()
	c.run(time.Hour)
	c.expectHolders(store.Pinned, "the only one", 0, 1, 3)
}

func TestABackupThatIsHandedOverAfterItsCopyGetsASecondHolder(t *testing.T) {
	c := newCrew(t, 1, 5)
	owner, backup, reader, stays := c.devices[0], c.devices[1], c.devices[2], c.devices[3]
	for _, d := range c.devices[2:] {
		d.island = 1
	}
	owner.save("map", "the only one")
	reader.takeCopy(owner, "map")
	owner.kill()
	reader.mustHandOver(stays)
	reader.kill()
	backup.island = 1
	backup.mustHandOver(stays)
	backup.kill()
	stays.restart()
	c.run(time.Hour)
	if holders := c.holders(store.Pinned, "the only one"); !slices.Contains(holders, 3) || !slices.Contains(holders, 4) {
		t.Errorf("its holders are %v", holders)
	}
}

func TestAHandoverSaysThatABodyCannotBeRead(t *testing.T) { // bug 1422
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	owner.save("note", "own")
	c.devices[1].kill()
	owner.hiccups.FS = looseContact{owner.disk}
	if owner.handOver(12*time.Second, c.devices[2]); owner.Holdup().Unreadable != 1 {
		t.Errorf("it is held up by %+v", owner.Holdup())
	}
}
