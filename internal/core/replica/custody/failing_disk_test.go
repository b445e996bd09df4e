package custody

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// hiccups fails so many of the next reads and renames.
type hiccups struct {
	disk.FS
	reads, renames int
	bodies         int // unless 0, how many the disk has room for
	refusesPins    bool
}

func (h *hiccups) WriteFile(name string, data []byte) error {
	if files, _ := store.BodyFiles(h.FS); h.bodies != 0 && len(files) >= h.bodies {
		return syscall.ENOSPC
	}
	return h.FS.WriteFile(name, data)
}

func (h *hiccups) ReadFile(name string) ([]byte, error) {
	if h.reads--; h.reads >= 0 {
		return nil, syscall.EMFILE
	}
	return h.FS.ReadFile(name)
}

func (h *hiccups) Rename(from, to string) error {
	if h.renames--; h.renames >= 0 || h.refusesPins && strings.HasSuffix(to, store.Pinned.String()) {
		return syscall.ENOSPC
	}
	return h.FS.Rename(from, to)
}

func TestADiskErrorDoesNotLoseADisplacedBody(t *testing.T) {
	for name, errors := range map[string]hiccups{"a read": {reads: 1}, "a rename": {renames: 1}} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 3)
			owner, backup := c.devices[0], c.devices[1]
			c.devices[2].island = 1
			owner.save("note", "forgotten")
			owner.island = 1
			owner.wipe()
			owner.save("note", "later")
			later := owner.head(0)
			backup.restart()
			backup.Announce(store.ListingOf(later, backup.clock()), store.Measured)

			backup.hiccups.reads, backup.hiccups.renames = errors.reads, errors.renames
			if backup.Admit(backup.clock(), 0, later) != nil {
				c.must(backup.Admit(backup.clock(), 0, later))
			}
			c.expectHolders(store.Displaced, "forgotten", 1)
		})
	}
}

func TestAFullDiskEvictsCopiesBeforeItRefusesAWrite(t *testing.T) {
	for full := range 2 {
		c := newCrew(t, 1, 4)
		d, other := c.devices[full], c.devices[2]
		other.island, c.devices[3].island = 1, 1
		other.save("map", "a copy")
		d.Announce(store.ListingOf(other.head(0), d.clock()), store.Measured)
		c.must(d.Admit(d.clock(), 0, other.head(0)))
		d.hiccups.bodies = 1
		c.devices[0].save("note", "one")
		c.expectHolders(store.Pinned, "one", 0, 1)
		c.expectHolders(store.Copy, "a copy")
	}
}

func TestALossNoticedWhileTheDiskFailsIsStillMended(t *testing.T) {
	for name, lose := range map[string]func(*member){
		"a new disk":  (*member).wipe,
		"an old disk": func(d *member) { d.kill(); d.disk.Rollback(); d.start() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, backup := c.devices[0], c.devices[1]
			backup.disk.Snapshot()
			owner.save("note", "text")
			c.run(20 * time.Second)
			owner.disk.FailSyncs(true)
			lose(backup)
			c.run(20 * time.Second)
			owner.disk.FailSyncs(false)
			c.run(30 * time.Second)
			c.expectHolders(store.Pinned, "text", 0, 1)
		})
	}
}

func TestACopyThatADiskErrorBringsBackUnderADeletionIsErased(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, reader := c.devices[0], c.devices[2]
	reader.island = 1
	hear := func() { reader.Announce(store.ListingOf(owner.head(0), reader.clock()), store.Measured) }
	owner.save("note", "one")
	hear()
	c.must(reader.Admit(reader.clock(), 0, owner.head(0)))
	owner.save("note", "two")
	hear()
	edit := owner.head(0)
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})

	reader.Store.Drive(true) // so the edit still waits for the disk when the deletion comes
	c.must(reader.Admit(reader.clock(), 0, edit))
	hear()
	reader.Idle(reader.clock(), reader.wall())
	reader.hiccups.bodies = 1
	reader.Store.Drive(false)
	c.run(5 * time.Second)
	c.expectAnyRole("one")
}

func TestAThirdStaysFromTheFirstWordOfItsOwnersLostDisk(t *testing.T) {
	for _, lost := range []bool{false, true} {
		c := newCrew(t, 1, 3)
		owner := c.devices[0]
		c.devices[1].overhears, c.devices[2].overhears = true, true
		owner.save("note", "one")
		c.run(5 * time.Second)
		third := holding.First(c.devices, func(d *member) bool { return d.IsThird(0) })
		if lost {
			owner.wipe()
		} else {
			owner.restart()
		}
		if third.hearNews(owner); third.DropThirds(1000) == lost {
			t.Errorf("the disk was lost: %v; the third gave way: %[1]v", lost)
		}
	}
}
