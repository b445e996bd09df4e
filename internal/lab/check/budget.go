package check

import (
	"fmt"
	"sync/atomic"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var overBudget = rule{Budget, "over-budget"}

// usage adds up, for every device at every whole second, the bodies of other owners' items.
type usage struct {
	t       *timeline.Timeline
	changes []atomic.Int64 // by device, then second
}

func newUsage(t *timeline.Timeline) usage {
	return usage{t, make([]atomic.Int64, t.Devices*t.Seconds())}
}

func (u usage) add(it *timeline.Item) {
	unsure := false // whether a version that no client saw may be a deletion
	for i := range it.Ops {
		unsure = unsure || it.Ops[i].Kind == record.Delete
	}
	for _, s := range it.Spans {
		v := it.Version(s.Version)
		if it.Owns(s.Device, s.From) || v.Deletion || unsure && v.Acked == timeline.Never {
			continue
		}
		u.change(s.Device, s.From, u.t.StoredBytes(it.Item))
		u.change(s.Device, s.To, -u.t.StoredBytes(it.Item))
	}
}

func (u usage) change(device int32, at record.Ms, bytes int64) {
	if second := (int(max(at, 0)) + 999) / 1000; second < u.t.Seconds() {
		u.changes[int(device)*u.t.Seconds()+second].Add(bytes)
	}
}

// overruns has a finding for each time that a device went over its budget. The
// backups of time 0 are the lab's doing, so an overrun must grow to count.
func (u usage) overruns() (found findings) {
	seconds := u.t.Seconds()
	for device := range int32(u.t.Devices) {
		used, over := int64(0), false
		for second := range seconds {
			change := u.changes[int(device)*seconds+second].Load()
			used += change
			if budget := u.t.Budget(device); used <= budget {
				over = false
			} else if !over && second > 0 && change > 0 {
				over = true
				found.add(Finding{overBudget.promise, overBudget.name, record.Ms(second * 1000), device, -1,
					fmt.Sprintf("holds %d bytes of other owners' items, with a budget of %d", used, budget)})
			}
		}
	}
	return found
}
