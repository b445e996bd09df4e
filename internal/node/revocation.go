package node

import (
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/store"
)

// Revoke takes a checked revocation, and waits until it is on the disk.
func (d *Device) Revoke(r identity.Revocation) (err error) {
	var ticket store.Ticket
	d.do(func(clock core.Clock) { ticket, err = d.core.Revoke(clock, r) })
	for done := false; err == nil && !done; time.Sleep(tick) {
		d.do(func(core.Clock) { done, err = d.core.RevocationFlushed(ticket) })
	}
	return err
}
