package report

import (
	"time"

	"example.com/cairn/internal/lab/timeline"
)

// CountIslands is how every page counts them. A muted or deaf device is an island of its own, and a stopped or paused one is in none.
func CountIslands(t *timeline.Timeline, second int) (count int) {
	for device, island := range t.Islands(second) {
		if int(island) == device {
			count++
		}
	}
	return count
}

// fillNetwork adds the figures about islands, groups and the air.
func (r *Report) fillNetwork(t *timeline.Timeline) {
	for second := range t.Seconds() {
		r.Series.Islands = append(r.Series.Islands, CountIslands(t, second))
	}

	regroups := 0
	for change := range t.Regroups.All() {
		if change.At >= t.MeasureFrom {
			regroups++
		}
	}
	if scored := t.End - t.MeasureFrom; scored > 0 {
		r.Regroups = float64(regroups) / float64(t.Devices) * 600 / scored.Seconds()
	}

	var total time.Duration
	byPurpose := map[string]time.Duration{}
	for air := range t.Air.All() {
		if air.Second >= int32(t.MeasureFrom/1000) && air.Time > 0 {
			byPurpose[air.Purpose] += air.Time
			total += air.Time
		}
	}
	r.Airtime, r.AirSeconds = map[string]float64{}, map[string]float64{}
	for purpose, used := range byPurpose {
		r.Airtime[purpose], r.AirSeconds[purpose] = float64(used)/float64(total), used.Seconds()
	}
}
