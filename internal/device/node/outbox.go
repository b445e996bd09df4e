package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// Note fixes the place in the order of a write that is not carried out.
func (d *Device) Note(request core.WriteRequest) {
	d.do(func(clock core.Clock) { d.core.Note(clock, request) })
}

// Accept gives a write that is to be queued its ticket, or else its answer.
func (d *Device) Accept(request core.WriteRequest) (ticket order.Ticket, result core.WriteResult) {
	request = d.withPlaceOver(request)
	d.do(func(clock core.Clock) { ticket, result = d.core.Accept(clock, request) })
	return ticket, result
}

// Queue has an accepted write tried until it has a result, which Settled gives.
func (d *Device) Queue(id uint64, request core.WriteRequest) {
	request = d.withPlaceOver(request)
	d.do(func(clock core.Clock) { d.core.Queue(clock, id, request) })
}

// Settling has a token when Settled may have more.
func (d *Device) Settling() <-chan struct{} { return d.settling }

// Settled returns the new results of queued writes.
func (d *Device) Settled() []core.WriteResult {
	return look(d, func(core.Clock) (results []core.WriteResult) {
		results, d.settled = d.settled, nil
		return results
	})
}

func (d *Device) settle(result core.WriteResult) {
	d.settled = append(d.settled, result)
	select {
	case d.settling <- struct{}{}:
	default:
	}
}

// Waiting says how a queued write stands.
func (d *Device) Waiting(idempotencyKey string) writing.Waiting {
	return look(d, func(core.Clock) writing.Waiting { return d.core.Waiting(idempotencyKey) })
}

// Unqueue ends the tries of a queued write. If that is for good, its repeats do nothing.
func (d *Device) Unqueue(idempotencyKey string, forGood bool) (was writing.Waiting) {
	d.do(func(core.Clock) { was = d.core.Unqueue(idempotencyKey, forGood) })
	return was
}

// Tip returns the version that a write of an own item would go over, which may still wait, or 0.
func (d *Device) Tip(name string) item.Version {
	return look(d, func(core.Clock) item.Version { return d.core.Tip(name) })
}

// Unconfirmed returns that write if it is signed and waits, or nil.
func (d *Device) Unconfirmed(name string) *item.Sealed {
	return look(d, func(core.Clock) *item.Sealed { return d.core.Unconfirmed(name) })
}

// Highest returns the highest version known of an own item, or 0.
func (d *Device) Highest(name string) item.Version {
	return look(d, func(core.Clock) item.Version { return d.core.Highest(name) })
}

// Evict frees about so much of a full disk, if it has that in copies. It reports whether it evicted any.
func (d *Device) Evict(bytes int) (evicted bool) {
	err := d.durably(func(core.Clock) error {
		evicted = d.core.Evict(bytes)
		return nil
	})
	return evicted && (err == nil || disk.IsFull(err)) // the files go even if the log has no room
}

// Guessed grows at each start, by how far the time switched off rests on the wall clock.
func (d *Device) Guessed() store.Guess {
	return look(d, func(core.Clock) store.Guess { return d.core.Guessed() })
}
