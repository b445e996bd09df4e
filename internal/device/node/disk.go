package node

import (
	"errors"
	"slices"
	"time"

	"example.com/cairn/internal/core"
)

// diskPatience is how long a request waits for the disk.
const diskPatience = 10 * time.Second

// ErrDiskStalled means that the disk has neither taken nor refused a change.
var ErrDiskStalled = errors.New("the disk has stalled; the change counts for now, but a restart may undo it")

// diskWait is a request that waits for the disk.
type diskWait struct {
	ended  func() (bool, error)
	result chan error
}

// startDiskWork runs the core's next batch, if it has one, without the lock.
func (d *Device) startDiskWork() {
	work := d.core.NextDiskWork()
	if work == nil {
		return
	}
	d.writer.Go(func() {
		work.Run(d.folder)
		d.mu.Lock()
		defer d.mu.Unlock()
		clock := d.clock()
		mustStep := d.core.DiskDone(clock, work)
		if d.endDiskWaits(); mustStep {
			d.step(clock)
		} else {
			d.startDiskWork()
		}
	})
}

func (d *Device) endDiskWaits() {
	d.diskWaits = slices.DeleteFunc(d.diskWaits, func(w *diskWait) bool {
		done, err := w.ended()
		if done {
			w.result <- err
		}
		return done
	})
}

// durably makes a change, and waits until it is durable.
func (d *Device) durably(change func(core.Clock) error) error {
	return d.awaitDisk(change, d.core.Flush, diskPatience)
}

// Sync waits until all changes so far are durable, or the disk has failed or taken too long.
func (d *Device) Sync(within time.Duration) {
	_ = d.awaitDisk(func(core.Clock) error { return nil }, d.core.Flush, within) // status tells of a bad disk
}

// awaitDisk makes a change, and unless that fails waits until the function that watch returns says that it has ended.
func (d *Device) awaitDisk(change func(core.Clock) error, watch func() func() (bool, error), patience time.Duration) error {
	w := &diskWait{result: make(chan error, 1)}
	d.do(func(clock core.Clock) {
		if err := change(clock); err != nil {
			w.result <- err
			return
		}
		w.ended, d.diskWaits = watch(), append(d.diskWaits, w)
		d.endDiskWaits()
	})
	select {
	case err := <-w.result:
		return err
	case <-time.After(patience):
		d.do(func(core.Clock) {
			d.diskWaits = slices.DeleteFunc(d.diskWaits, func(other *diskWait) bool { return other == w })
		})
		return ErrDiskStalled
	}
}

// withBody is do for a call that reads a body. It repeats it while a slow card has yet to give that, and waits without the lock.
func (d *Device) withBody(read func(core.Clock)) {
	const askEvery = 5 * time.Millisecond
	for putOff := false; ; time.Sleep(askEvery) {
		d.do(func(clock core.Clock) {
			before := d.hasty.PutOff()
			read(clock)
			putOff = d.hasty.PutOff() > before
		})
		if !putOff {
			return
		}
	}
}
