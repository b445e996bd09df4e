package node

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core"
)

// heardLately is longer than the gap between a device's beacons, and shorter
// than the time for which a silent device still counts as a neighbour.
const heardLately = 12 * time.Second

// InMemoryRisk is the risk of a data folder on tmpfs, on a RAM disk, or in an overlay over either.
const InMemoryRisk = "The data folder is only in memory, so this device takes no backups, and neighbours cannot save through it. Its own writes are saved only once two other devices have them, and switching off loses its outbox. Give --data a folder on a disk."

// Status is the core's status, with what only the driver knows.
type Status struct {
	core.Status
	Links    []LinkStatus
	LAN      *LANStatus // nil without one
	NoRadio  bool
	WrongKey bool // frames arrive, but none is from this incident
}

// Status describes the device.
func (d *Device) Status() Status {
	return look(d, func(clock core.Clock) Status {
		status := Status{Status: d.core.Status(clock)}
		counters := map[string]uint64{"frames_late": d.lateDrops, "announcements_dropped": d.forged + d.links.camp.drops(), "link_strangers": d.links.strangers}
		maps.Copy(counters, status.Counters)
		status.Counters = counters
		status.WrongKey = len(status.Neighbours) == 0 && counters["frames_foreign"]+d.forged > 0 && clock.Running-d.lastHeard < heardLately
		if d.radio != nil {
			status.Risks = slices.Concat(d.radio.Problems(), status.Risks)
		}
		status.Links, status.NoRadio = d.links.describe(status.Uplinks), d.noRadio
		status.LAN = d.links.camp.describe(clock.Running, status.Links)
		status.Risks = slices.Concat(status.Risks, linkRisks(status.Links), status.LAN.risks(), d.batteryRisks(), d.spare.risks())
		if d.inMemory {
			status.Risks = append(status.Risks, InMemoryRisk)
		}
		if status.WrongKey {
			status.Risks = append(status.Risks, "Other radios are in range, but this incident's key opens none of their frames: unless one side is revoked, check that every device was enrolled from the same incident folder.")
		}
		return status
	})
}

// InMemory reports whether the device runs InMemoryRisk.
func (d *Device) InMemory() bool { return d.inMemory }
