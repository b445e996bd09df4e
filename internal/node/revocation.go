package node

import (
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/identity"
)

// Revoke takes a checked revocation, and waits until it is on the disk.
func (d *Device) Revoke(r identity.Revocation) (outcome core.Revoking, err error) {
	d.do(func(clock core.Clock) { outcome, err = d.core.Revoke(clock, r) })
	for done := false; err == nil && !done; time.Sleep(tick) {
		d.do(func(core.Clock) { done, err = d.core.RevocationFlushed(outcome.Ticket) })
	}
	return outcome, err
}
