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
func (bs *burdens) watchShift(peers []Peer) {
	var starts []time.Duration
	for id, b := range bs.told {
		if b.room > 0 && bs.Now < b.heardAt+latelyFor && bs.silence(id) == aim.Missing {
			starts = append(starts, b.startedAt)
		}
	}
	if bs.shiftEnds = false; len(starts) < firstToGo {
		return
	}
	slices.Sort(starts)
	bs.reliefFrom = starts[firstToGo-1] + sameShift
	var all, relief int
	for _, peer := range append(slices.Clip(peers), Peer{ID: bs.Self, Quality: 1}) {
		if startedAt, known := bs.startOf(peer.ID); peer.Quality >= GoodLink && known {
			if all++; startedAt > bs.reliefFrom {
				relief++
			}
		}
	}
	bs.shiftEnds = relief*reliefPart >= all
}

func (bs *burdens) startOf(id item.DeviceID) (at time.Duration, known bool) {
	if id == bs.Self {
		return bs.StartedAt, true
	}
	return bs.told[id].startedAt, bs.told[id].room > 0
}

// isOfEndingShift reports whether a device has run about as long as those that have gone missing, or longer.
func (bs *burdens) isOfEndingShift(id item.DeviceID) bool {
	if !bs.shiftEnds {
		return false
	}
	startedAt, known := bs.startOf(id)
	return known && startedAt <= bs.reliefFrom
}
