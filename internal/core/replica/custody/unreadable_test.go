package custody

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// badReads fails to read bodies while it has an error: all reads, or only those past the system's cache.
type badReads struct {
	disk.FS
	err    error
	cached bool
}

func (f *badReads) ReadFile(name string) ([]byte, error) {
	if f.cached {
		return f.FS.ReadFile(name)
	}
	return f.Reread(name)
}

func (f *badReads) Reread(name string) ([]byte, error) {
	if f.err != nil && strings.Contains(name, "_") {
		return nil, f.err
	}
	return f.FS.ReadFile(name)
}

// failReads lasts until the device starts again, or the result's error is cleared.
func (d *member) failReads(err error, cached bool) *badReads {
	f := &badReads{d.disk, err, cached}
	d.hiccups.FS = f
	return f
}

func TestAWriteWaitsForTheVersionThatAStalledCardDoesNotGive(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "one")
	c.run(15 * time.Second)
	backup.island = 1
	owner.restart()
	card := owner.failReads(disk.ErrStalled, false)
	clear(owner.Shelf.Records)
	owner.Shelf.Changed()
	write := owner.begin(writing.Request{Name: "note", Body: []byte("two")})
	c.run(4 * time.Second)
	card.err = nil
	if result := c.await(write); result.Outcome != writing.Saved {
		t.Errorf("the write gave %+v", result)
	}
	backup.island = 0
	c.run(20 * time.Second)
	c.expectHolders(store.Displaced, "one")
}

func TestAWriteWaitsForTheVersionOnACardThatIsAway(t *testing.T) { // bug 1498
	for away, want := range map[time.Duration]writing.Outcome{4 * time.Second: writing.Saved, time.Minute: writing.DiskFull} {
		c := newCrew(t, 1, 3)
		owner := c.devices[0]
		owner.save("note", "one")
		c.run(15 * time.Second)
		owner.restart()
		c.run(5 * time.Second)
		card := owner.failReads(syscall.EIO, false)
		owner.disk.FailSyncs(true)
		clear(owner.Shelf.Records)
		owner.Shelf.Changed()
		write := owner.begin(owner.overTip(firstTry("two", "key")))
		for range away / tick {
			owner.wanted = nil // a node fetches nothing for a disk that refuses
			c.step()
		}
		card.err = nil
		owner.disk.FailSyncs(false)
		if result := c.await(write); result.Outcome != want {
			t.Errorf("away for %v, the write gave %+v", away, result)
		}
		c.run(20 * time.Second)
		c.expectHolders(store.Displaced, "one")
	}
}

func TestAllBackupsOnACardThatHasDiedAreRepaired(t *testing.T) {
	const notes = 100
	c := newCrew(t, 1, 3)
	owner, backup, other := c.devices[0], c.devices[1], c.devices[2]
	other.island = 1
	for n := range notes {
		owner.save(string(rune('a'+n/10))+string(rune('a'+n%10)), "text")
	}
	other.island = 0
	c.run(20 * time.Second)
	backup.failReads(syscall.EIO, true)
	backup.disk.FailSyncs(true)
	for range time.Minute / tick {
		backup.wanted = nil // a node fetches nothing for a disk that refuses
		c.step()
	}
	if made := other.Status().Backups; made != notes {
		t.Errorf("%d of %d have a new backup", made, notes)
	}
}

func TestABackupThatWasOutrankedWhileUnreadableIsJudgedOnceItReads(t *testing.T) {
	for _, fault := range []struct{ restarts, refusesRename bool }{{}, {restarts: true}, {true, true}} { // the last is bug 1211
		for _, unseen := range []bool{false, true} {
			c := newCrew(t, 1, 3)
			owner, backup := c.devices[0], c.devices[1]
			old := owner.save("note", "one")
			c.run(15 * time.Second)
			if backup.island = 1; unseen {
				c.devices[2].wipe()
				owner.wipe()
			}
			owner.save("note", "two")
			later := owner.head(0)
			card := backup.failReads(syscall.EIO, false)
			if _, err := backup.Store.Get(0, old); !errors.Is(err, store.ErrDamaged) {
				t.Fatal(err)
			}
			backup.Announce(store.ListingOf(later, backup.clock()), store.Measured)
			if fault.refusesRename {
				backup.hiccups.renames = 1
			}
			c.must(backup.Admit(backup.clock(), 0, later))
			if c.run(3 * time.Second); fault.refusesRename {
				c.run(time.Minute) // the copy reaches the disk
			}
			if card.err = nil; fault.restarts {
				backup.restart()
			}
			backup.island = 0
			c.run(30 * time.Second)
			holders, told := c.holders(store.Displaced, "one"), owner.Displaced(later.Key())
			if unseen && (len(holders) < 2 || told != old) || !unseen && (len(holders) > 0 || told != 0) {
				t.Errorf("unseen %t, %+v: it is displaced on %v, and readers are told of %d", unseen, fault, holders, told)
			}
		}
	}
}

func TestAnAuditThatAStalledCardHasCutShortIsMadeAgain(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("first", "one")
	c.run(20 * time.Second)
	backup.disk.Snapshot()
	owner.save("second", "two")
	c.run(20 * time.Second)
	card := owner.failReads(disk.ErrStalled, false)
	backup.kill()
	backup.disk.Rollback()
	backup.start()
	c.run(15 * time.Second)
	card.err = nil
	c.run(45 * time.Second)
	c.expectHolders(store.Pinned, "two", 0, 1)
}
