package node

import (
	"cmp"
	"context"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/breather"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

// Read waits for the core's answer. It fails only if ctx ends or the device stops first.
func (d *Device) Read(ctx context.Context, request core.ReadRequest) (core.ReadResult, error) {
	result, err := await(ctx, d, d.reads, func(clock core.Clock, id uint64) { d.core.Read(clock, id, request) }, d.core.CancelRead)
	if taken := result.Taken; taken != nil {
		result.Taken = func() { d.do(func(core.Clock) { taken() }) }
	}
	return result, err
}

// Write waits for the core's answer. It fails only if ctx ends or the device stops first. A write that is not yet signed then never will be.
func (d *Device) Write(ctx context.Context, request core.WriteRequest) (core.WriteResult, error) {
	request = d.withPlaceOver(request)
	return await(ctx, d, d.writes, func(clock core.Clock, id uint64) { d.core.Write(clock, id, request) }, func(id uint64) { d.core.CancelWrite(id) })
}

func await[R any](ctx context.Context, d *Device, waiting map[uint64]chan R, start func(core.Clock, uint64), cancel func(uint64)) (none R, _ error) {
	var id uint64
	done := make(chan R, 1)
	d.do(func(clock core.Clock) {
		d.lastID++
		id = d.lastID
		waiting[id] = done
		start(clock, id)
	})
	select {
	case result := <-done:
		return result, nil
	case <-ctx.Done():
	case <-d.stopped: // the core never steps again
	}
	d.do(func(core.Clock) {
		delete(waiting, id)
		cancel(id)
	})
	return none, cmp.Or(ctx.Err(), context.Canceled)
}

func answer[R any](waiting map[uint64]chan R, id uint64, result R) {
	if done, ok := waiting[id]; ok {
		delete(waiting, id)
		done <- result
	}
}

// Identity says who the device is.
func (d *Device) Identity() *identity.Identity { return d.identity }

// Wall is the time on the device's wall clock.
func (d *Device) Wall() time.Time {
	return look(d, func(clock core.Clock) time.Time { return clock.Wall })
}

// List returns a page of the catalog. It lets go of the core now and then, since it may have to look at every item.
func (d *Device) List(query core.Query) core.Page {
	work := breather.New()
	pause := func() {
		if work.Due() {
			d.mu.Unlock()
			work.Rest()
			d.mu.Lock()
		}
	}
	return look(d, func(clock core.Clock) core.Page { return d.core.ListPausing(clock, query, pause) })
}

// Changes is a run of versions and deletions, in the order that the device learned of them.
type Changes struct {
	Items   []core.Listed
	Cursors []core.Cursor // after each item
	Next    core.Cursor
	Reset   bool            // the cursor was not this device's; Next is now
	More    <-chan struct{} // closed when the device learns something else
}

// Changes returns up to limit changes after since.
func (d *Device) Changes(since core.Cursor, prefix, owner string, limit int) Changes {
	return look(d, func(clock core.Clock) Changes {
		if d.news == nil {
			d.news = make(chan struct{})
		}
		items, cursors, next, ok := d.core.Changes(clock, since, prefix, owner, limit)
		return Changes{Items: items, Cursors: cursors, Next: next, Reset: !ok, More: d.news}
	})
}

// Copies lists what the device would serve or send.
func (d *Device) Copies() (usedBytes int64, copies []core.Listed) {
	d.do(func(clock core.Clock) { usedBytes, copies = d.core.Copies(clock) })
	return usedBytes, copies
}

// Displaced returns a saved body that its owner wrote over without having seen it.
func (d *Device) Displaced(owner, name string, version item.Version) (s *item.Sealed, ok bool) {
	d.do(func(core.Clock) { s, ok = d.core.Displaced(owner, name, version) })
	return s, ok
}

// DisplacedHere lists those of such bodies that readers are told of.
func (d *Device) DisplacedHere(wanted func(core.Listed) bool) []core.Listed {
	return look(d, func(clock core.Clock) []core.Listed { return d.core.DisplacedHere(clock, wanted) })
}

// DiscardDisplaced removes such a body.
func (d *Device) DiscardDisplaced(owner, name string, version item.Version) (found bool, err error) {
	err = d.durably(func(core.Clock) (err error) {
		found, err = d.core.DiscardDisplaced(owner, name, version)
		return err
	})
	return found, err
}

// Handover starts or continues copying what only this group holds to other groups, or to the given devices.
func (d *Device) Handover(to []item.DeviceID) (progress core.HandoverProgress) {
	d.do(func(clock core.Clock) { progress = d.core.Handover(clock, to) })
	return progress
}
