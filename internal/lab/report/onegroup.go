package report

import (
	"slices"

	"example.com/cairn/internal/lab/timeline"
)

// settleMs is how long a version has to reach a second group.
const settleMs = 600_000

// groups lists by device the members that it named as its group when the run ended.
type groups [][]int32

func groupsAtEnd(t *timeline.Timeline) groups {
	g := make(groups, t.Devices)
	for m := range t.Members.All() {
		g[m.Device] = append(g[m.Device], m.Member)
	}
	return g
}

// oneHasAll reports whether the loss of one group would take all these devices.
// Devices that named no group did not answer, and so do not count as a second one.
func (g groups) oneHasAll(devices []int32) bool {
	devices = slices.DeleteFunc(devices, func(device int32) bool { return g[device] == nil })
	if len(devices) < 2 {
		return true
	}
	hasAll := func(speaker int32) bool {
		return !slices.ContainsFunc(devices, func(device int32) bool { return !slices.Contains(g[speaker], device) })
	}
	return slices.ContainsFunc(devices, func(device int32) bool { return slices.ContainsFunc(g[device], hasAll) })
}

// countOneGroup scores an item's latest version, if it was saved during the run and has had time to settle.
func (c *copyTally) countOneGroup(it *timeline.Item) {
	if len(it.Versions) == 0 {
		return
	}
	latest := it.Versions[len(it.Versions)-1]
	saved := min(latest.Acked, latest.Seen)
	if latest.Deletion || saved <= 0 || saved+settleMs >= c.t.End {
		return
	}
	var holders []int32
	for _, body := range it.Bodies {
		if body.Version == latest.Number {
			holders = append(holders, body.Device)
		}
	}
	c.oneGroup.count(c.groups.oneHasAll(holders))
}
