package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
)

// Devices that were switched on together run down together, and many cannot read their batteries. So once some of
// a shift have gone missing beside a relief that was switched on later, the rest count as low too.

const (
	// Devices that start within sameShift of one another are of one.
	sameShift = 5 * time.Minute
	// One missing device may be an accident, but firstToGo show the end of their shift.
	firstToGo = 2
	// A relief is at least one part in reliefPart of the devices at hand. Fewer could not take it all, and have more likely just restarted.
	reliefPart = 3
	// Beacons tell a device's running time in these, up to longestRun of them.
	runningUnit, longestRun = 10 * time.Second, 1 << 20
)

// watchShift works out whose time seems to be up.
func (ns *neighbours) watchShift(peers []Peer) {
	var starts []time.Duration
	for id, b := range ns.told {
		if b.room > 0 && ns.Now < b.heardAt+latelyFor && ns.silence(id) == aim.Missing {
			starts = append(starts, b.startedAt)
		}
	}
	if ns.shiftEnds = false; len(starts) < firstToGo {
		return
	}
	slices.Sort(starts)
	ns.reliefFrom = starts[firstToGo-1] + sameShift
	var all, relief int
	for _, peer := range append(slices.Clip(peers), Peer{ID: ns.Self, Quality: 1}) {
		if startedAt, known := ns.startOf(peer.ID); peer.Quality >= GoodLink && known {
			if all++; startedAt > ns.reliefFrom {
				relief++
			}
		}
	}
	ns.shiftEnds = relief*reliefPart >= all
}

func (ns *neighbours) startOf(id item.DeviceID) (at time.Duration, known bool) {
	if id == ns.Self {
		return ns.StartedAt, true
	}
	return ns.told[id].startedAt, ns.told[id].room > 0
}

// isOfEndingShift reports whether a device has run about as long as those that have gone missing, or longer.
func (ns *neighbours) isOfEndingShift(id item.DeviceID) bool {
	if !ns.shiftEnds {
		return false
	}
	startedAt, known := ns.startOf(id)
	return known && startedAt <= ns.reliefFrom
}
