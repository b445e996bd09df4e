package sim

import (
	"iter"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/storage/disk"
)

// stalledSync is the time of a sync from which a disk counts as bad: no write fits into a client's wait.
const stalledSync = time.Second

// sharedSyncs is what files that are synced at once cost. On ext4, 32 took 2.5 commits (journal/bugs/286-slow-cards-repair-late.md).
const sharedSyncs = 3

// card runs a node's disk work in virtual time. Only syncs take time, and each
// takes effect at its end, so a power loss meanwhile may lose what it covers.
type card struct {
	syncTime  time.Duration
	noJournal bool // so files that are synced at once cost a sync each
	work      *core.DiskWork
	due       time.Duration // of the sync that the work waits for
	resume    func() (struct{}, bool)
	stop      func()
}

// abandoned is what ends the work of a node that has stopped.
type abandoned struct{}

// slowDisk hands control back to the simulator before each sync.
type slowDisk struct {
	disk.FS
	yield     func(struct{}) bool
	noJournal bool
}

func (s slowDisk) Sync(name string) error { s.wait(); return s.FS.Sync(name) }
func (s slowDisk) SyncDir() error         { s.wait(); return s.FS.SyncDir() }

func (s slowDisk) SyncEach(names []string) error {
	for n := range names {
		if s.noJournal || n < sharedSyncs {
			s.wait()
		}
	}
	return s.FS.SyncEach(names)
}

func (s slowDisk) wait() {
	if !s.yield(struct{}{}) {
		panic(abandoned{})
	}
}

func (c *card) begin(work *core.DiskWork, folder disk.FS, now time.Duration) {
	if c.work, c.due = work, now; c.syncTime == 0 {
		work.Run(folder)
		return
	}
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (abandoned{}) {
				panic(cause)
			}
		}()
		work.Run(slowDisk{folder, yield, c.noJournal})
	})
}

// advance plays the syncs that have ended by now, and reports whether the work is done.
func (c *card) advance(now time.Duration) bool {
	for c.resume != nil && c.due <= now {
		if _, waits := c.resume(); waits {
			c.due += c.syncTime
		} else {
			c.resume, c.stop = nil, nil
		}
	}
	return c.resume == nil
}

// setSyncTime also shortens the sync that is under way.
func (c *card) setSyncTime(now, syncTime time.Duration) {
	c.syncTime, c.due = syncTime, min(c.due, now+syncTime)
}

func (c *card) abandon() {
	if c.stop != nil {
		c.stop()
	}
	*c = card{syncTime: c.syncTime, noJournal: c.noJournal}
}

// RemoveJournal makes a device's card take a sync's time for each file, as FAT may.
func (s *Sim) RemoveJournal(device int) { s.devices[device].card.noJournal = true }

// workDisk carries the node's disk work as far as it gets by now, and reports whether the node must be stepped.
func (d *device) workDisk(now time.Duration) (step bool) {
	for c := &d.card; ; c.work = nil {
		if c.work == nil {
			work := d.node.NextDiskWork()
			if work == nil {
				return step
			}
			c.begin(work, d.disk, now)
		}
		if !c.advance(now) {
			return step
		}
		step = d.node.DiskDone(d.clock(now), c.work) || step
	}
}

// completeDiskWork lets the disk catch up at the end of a run, as it would if the node were stopped in good order.
func (d *device) completeDiskWork() {
	if d.node == nil {
		return
	}
	d.disk.CrashAfter(-1)
	d.card.setSyncTime(d.sim.Now(), 0)
	d.workDisk(d.sim.Now())
	d.node.WriteOut()
	d.workDisk(d.sim.Now())
}
