package node

import (
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/cut"
	"example.com/cairn/internal/storage/disk"
)

// stagedAtOnce is how much of a large body waits in memory, and shares a sync.
const stagedAtOnce = 1_000_000

// ErrNotStaged means that the disk has not taken a large body.
var ErrNotStaged = errors.New("the disk has not taken the body")

// Stage cuts the body of an own item into chunks as it comes, and syncs them. They stay until release, and for as long as a write has their list.
func (d *Device) Stage(name string, body io.Reader) (_ item.List, release func(), err error) {
	claim := look(d, func(core.Clock) *core.Claim { return d.core.Claim(core.WriteRequest{}) })
	release = func() { d.do(func(core.Clock) { d.core.Release(claim) }) }
	of, bytes := item.KeyOf(d.identity.Device, name), 0
	var batch []*item.Sealed
	list, err := cut.Body(body, func(c item.Chunk, part []byte) (err error) {
		if batch, bytes = append(batch, d.identity.Seal(c.Commit(of), part)), bytes+len(part); bytes >= stagedAtOnce {
			err = d.addChunks(claim, batch)
			batch, bytes = nil, 0
		}
		return err
	})
	if err == nil {
		err = d.addChunks(claim, batch)
	}
	if err != nil {
		release()
		return list, nil, err
	}
	return list, release, nil
}

func (d *Device) addChunks(claim *core.Claim, chunks []*item.Sealed) error {
	d.staging.Lock() // or several bodies at once would leave small writes no room in the disk's backlog
	defer d.staging.Unlock()
	for {
		err := d.durably(func(clock core.Clock) (err error) {
			for _, s := range chunks {
				err = errors.Join(err, d.core.AddChunk(clock, claim, s))
			}
			return err
		})
		if err == nil {
			return nil
		} else if !disk.IsFull(err) || !d.Evict(stagedAtOnce) {
			return fmt.Errorf("%w: %w", ErrNotStaged, err)
		}
	}
}

// Claim holds the chunks of a large write until release.
func (d *Device) Claim(request core.WriteRequest) (release func()) {
	claim := look(d, func(core.Clock) *core.Claim { return d.core.Claim(request) })
	return func() { d.do(func(core.Clock) { d.core.Release(claim) }) }
}

// ClaimUnlisted is as in package core.
func (d *Device) ClaimUnlisted() { d.do(func(core.Clock) { d.core.ClaimUnlisted() }) }

// Chunk returns one chunk of an item.
func (d *Device) Chunk(owner, name string, c item.Chunk) (s *item.Sealed, err error) {
	d.withBody(func(clock core.Clock) { s, err = d.core.Chunk(clock, owner, name, c) })
	return s, err
}

// Transfers lists the large versions that are being saved from this device, or fetched to it.
func (d *Device) Transfers() []core.Transfer {
	return look(d, func(clock core.Clock) []core.Transfer { return d.core.Transfers(clock) })
}

// Airtime is how long the radio needs for so many bytes, with the air to itself.
func (d *Device) Airtime(bytes int) time.Duration {
	return look(d, func(core.Clock) time.Duration { return d.core.Airtime(bytes) })
}
