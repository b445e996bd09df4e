package node

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
)

// keepAgainAfter is the pause after the spare list could not be written.
const keepAgainAfter = 10 * time.Second

// spareList is a copy of the revocation outside the data folder. With an empty disk, nothing else tells a finder's call from a sound one.
// The device's mutex guards it.
type spareList struct {
	path    string // empty for none
	signed  []byte // the list that is there
	writing bool
	failure error
	retryAt time.Duration
}

// Revoke takes a checked revocation, and waits until it is on the disk.
func (d *Device) Revoke(r identity.Revocation) (outcome core.Revoking, err error) {
	err = d.durably(func(clock core.Clock) (err error) {
		outcome, err = d.core.Revoke(clock, r)
		return err
	})
	return outcome, err
}

// takeSpareList comes before the device hears anybody. The file is named for its incident, so one that does not open is damaged.
func (d *Device) takeSpareList(folder string) {
	d.spare.path = filepath.Join(folder, d.identity.IncidentID)
	text, err := os.ReadFile(d.spare.path)
	if err != nil {
		return // status tells of a folder that cannot be used, once there is a list to keep
	}
	all, err := d.identity.ReadRevocations(bytes.NewReader(text))
	if err != nil {
		d.core.MissRevocation()
	}
	for _, r := range all {
		if d.spare.signed = r.Bytes; r.Keys() > d.core.RevokedKeys() {
			_, _ = d.core.Revoke(d.clock(), r) // it counts even if the data folder takes nothing
		}
	}
}

// keepSpareList writes without the lock.
func (d *Device) keepSpareList(now time.Duration) {
	s, held := &d.spare, d.core.Revocation()
	if s.path == "" || s.writing || now < s.retryAt || held.Bytes == nil || bytes.Equal(held.Bytes, s.signed) {
		return
	}
	s.writing = true
	d.writer.Go(func() {
		err := d.identity.KeepRevocation(s.path, held)
		d.mu.Lock()
		defer d.mu.Unlock()
		if s.writing, s.failure = false, err; err == nil {
			s.signed = held.Bytes
		} else {
			s.retryAt = now + keepAgainAfter
		}
		d.keepSpareList(now) // a longer list may have come meanwhile
	})
}

func (s *spareList) risks() []string {
	if s.failure == nil {
		return nil
	}
	return []string{fmt.Sprintf("The list of revoked devices is only in the data folder, so with an empty disk this device would trust them again: %v. "+
		"Give --revoked a folder that it can write, on another disk.", s.failure)}
}
