package holding

import (
	"iter"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Effect is something that custody leaves for the rest of the node to do. It is one of the types in this file.
type Effect interface{ effect() }

// Broadcast sends one wire.Custody message, which may be lost. It is never changed afterwards.
type Broadcast []byte

// Echo follows the Broadcast of a message that a write waits for. On lossy air it sends that again at once.
type Echo Broadcast

// Stage lets a device that names this exact version pull it, as a delta from Previous if it can. Previous may be nil.
type Stage struct{ Sealed, Previous *item.Sealed }

// Unstage undoes an item's Stage.
type Unstage struct{ Key item.Key }

// Collect pulls a staged version, until it ends in Holder.Collected or is abandoned.
type Collect struct {
	VersionID
	From  item.DeviceID
	Eager bool // without it, a request that brings no piece is repeated only by another Collect
}

// Push says that a write is being offered to a device, so that a short one need not wait for its Collect.
type Push struct {
	VersionID
	To      item.DeviceID
	HasBase bool // it is thought to hold the version before
}

// Abandon ends an item's Collect.
type Abandon struct{ Key item.Key }

// Recover fetches the catalog's version from anywhere, and ends in Holder.Admit.
type Recover struct{ Index store.Index }

// Hurry does the same until a deadline, for a write, which comes before all reads and repairs.
type Hurry struct {
	Index    store.Index
	Deadline time.Duration
}

func (Broadcast) effect() {}
func (Echo) effect()      {}
func (Stage) effect()     {}
func (Unstage) effect()   {}
func (Collect) effect()   {}
func (Push) effect()      {}
func (Abandon) effect()   {}
func (Recover) effect()   {}
func (Hurry) effect()     {}

// Emit leaves an effect for the node.
func (d *Device) Emit(e Effect) { d.effects = append(d.effects, e) }

func (d *Device) broadcast(payload []byte) {
	d.bookings.follow(ReadHead(d.Self, payload), d.Now)
	d.Emit(Broadcast(payload))
}

// say broadcasts a message of a placement.
func (d *Device) say(payload []byte, awaited bool) {
	if d.broadcast(payload); awaited {
		d.Emit(Echo(payload))
	}
}

// Effects takes what the calls so far have left to do, oldest first. The node may call custody while it carries one out.
func (d *Device) Effects() iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		for len(d.effects) > 0 {
			first := d.effects[0]
			if d.effects[0], d.effects = nil, d.effects[1:]; !yield(first) {
				return
			}
		}
	}
}
