package core

import (
	"fmt"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/wire"
)

const (
	// A battery that gives no time is low from lowPercent down.
	lowPercent = 10
	// A shutdown or a low battery is told in so many beacons, about farewellGap apart. One may be lost, above all when a whole crew stops at once.
	farewells, farewellGap = 4, 60 * time.Millisecond
	// MaxBatteryLeft bounds a reading's time.
	MaxBatteryLeft = 10_000 * time.Hour
)

// Battery is a reading of the device's charge.
type Battery struct {
	Percent  int           // negative if it is not known
	Left     time.Duration // likewise
	Charging bool          // or otherwise on outside power
}

// NoBattery is the reading of a device that has none.
var NoBattery = Battery{Percent: -1, Left: -1}

// Amount is so many saved versions.
type Amount = holding.Amount

// power is what the device knows of its own end.
type power struct {
	Battery
	readAt, offAt time.Duration
	falling       bool // its charge was last seen to go down, as it does on a weak charger
	warned        bool // the neighbours have been told that it is low
	farewells     int  // beacons that are still to go in haste
}

// SetBattery gives a reading. Its time counts down until the next. As the end nears, the device hands over what would be left on one other.
func (n *Node) SetBattery(clock Clock, b Battery) {
	if was := n.power.Battery; b.Percent != was.Percent || !was.Charging {
		n.power.falling = was.Charging && b.Percent < was.Percent
	}
	n.power.Battery, n.power.readAt = b, n.at(clock)
	n.presence.Own.SetBattery(b.Percent, b.Percent >= 0)
	n.keeper.EndsAt(n.now, n.power.endsAt())
	low := n.power.isLow(n.now)
	if low && !n.power.warned { // until a partner hears that, it counts on this device
		n.beacons.due, n.power.farewells = n.now, farewells
	}
	n.power.warned = low
}

// SwitchOffIn does the same for a shutdown, and tells the neighbours at once.
func (n *Node) SwitchOffIn(clock Clock, left time.Duration) {
	n.power.offAt = n.at(clock) + min(left, holding.LowWithin)
	n.keeper.EndsAt(n.now, n.power.endsAt())
	n.beacons.due, n.power.farewells = n.now, farewells
}

// HandedOver reports whether the device has told them, and has done what it can since.
func (n *Node) HandedOver() bool { return n.power.farewells == 0 && n.keeper.HandedOver() }

func (p power) isLow(now time.Duration) bool { return p.endsAt() <= now+holding.LowWithin }

func (p power) endsAt() time.Duration {
	switch {
	case p.Charging && !p.falling:
	case p.Left >= 0 && !p.Charging:
		return min(p.offAt, p.readAt+p.Left)
	case p.Percent >= 0 && p.Percent <= lowPercent:
		return min(p.offAt, p.readAt+holding.LowWithin*time.Duration(p.Percent)/lowPercent)
	}
	return p.offAt
}

// describePower fills in the battery, and the risk of a low one.
func (n *Node) describePower(s *Status) {
	if s.Battery = n.power.Battery; s.Battery.Left >= 0 {
		s.Battery.Left = max(n.power.readAt+n.power.Left-n.now, 0)
	}
	if s.BatteryLow = n.power.isLow(n.now); s.BatteryLow && s.OnlyHere.Items > 0 {
		s.Risks = append(s.Risks, fmt.Sprintf("The battery is low, so stay near a device that has charge. Saved versions that no such device is known to keep: %d.", s.OnlyHere.Items))
	}
}

func noPower() power { return power{Battery: NoBattery, offAt: wire.Never} }
