package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
)

// Revoke takes a checked revocation, and waits until it is on the disk.
func (d *Device) Revoke(r identity.Revocation) (outcome core.Revoking, err error) {
	err = d.durably(func(clock core.Clock) (err error) {
		outcome, err = d.core.Revoke(clock, r)
		return err
	})
	return outcome, err
}
