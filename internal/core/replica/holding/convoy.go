package holding

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// The short frames of a small write's handshake take more air than its body. So a keeper stores a burst of such
// writes in convoys, each of which shares its syncs, and one frame for its receipts and notices.

const (
	// convoyTime is the longest that a write waits for others.
	convoyTime = 100 * time.Millisecond
	// It waits only while so many more are coming, which keep the air full until its sender can begin others.
	convoyFollowers = 10
)

// IsSmall reports whether a write that asks for so much room takes about one frame. It asks for the largest commit.
func IsSmall(size int) bool { return size <= item.MaxHeadBytes+wire.MaxMessageBytes }

func (v *reservation) isSmallWrite() bool { return v.motive == ForWrite && IsSmall(v.size) }

// writes counts this device's that are under way.
func (pl *Placer) writes() (count int) {
	for _, p := range pl.active {
		if p.Motive == ForWrite && p.Awaited {
			count++
		}
	}
	return count
}

// convoy is the versions that have come, and are yet to be stored.
type convoy struct {
	versions []cameFor
	due      time.Duration
}

type cameFor struct {
	*reservation
	sealed *item.Sealed
}

// joinConvoy stores a version with those that have waited, unless it may wait itself.
func (in *intake) joinConvoy(v *reservation, s *item.Sealed) {
	c, followers := &in.convoy, 0
	for _, next := range in.reservations {
		if next.from == v.from && next.stage == collecting && next.isSmallWrite() {
			followers++
		}
	}
	if !v.isSmallWrite() || item.IsUrgent(s.Type) || followers < convoyFollowers {
		c.due = in.Now
	} else if len(c.versions) == 0 {
		c.due = in.Now + convoyTime
	}
	v.stage, c.versions = inConvoy, append(c.versions, cameFor{v, s})
	in.WakeBy(in.stepConvoy())
}

// stepConvoy returns when it is due again.
func (in *intake) stepConvoy() time.Duration {
	c := in.convoy
	if len(c.versions) > 0 && in.Now < c.due {
		return c.due
	}
	in.convoy = convoy{}
	for _, v := range c.versions {
		v.stage = storing
		in.save(v.reservation, v.sealed)
	}
	return wire.Never
}
