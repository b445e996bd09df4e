package custody

import (
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/store"
)

// hiccups fails so many of the next reads and renames.
type hiccups struct {
	disk.FS
	reads, renames int
}

func (h *hiccups) ReadFile(name string) ([]byte, error) {
	if h.reads--; h.reads >= 0 {
		return nil, syscall.EMFILE
	}
	return h.FS.ReadFile(name)
}

func (h *hiccups) Rename(from, to string) error {
	if h.renames--; h.renames >= 0 {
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
