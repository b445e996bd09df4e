package report

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

const (
	urgentHops     = 8
	urgentWithinMs = 5000
)

// Urgent says how far the scored urgent writes got in 5 s, from the moment at which each was due.
type Urgent struct {
	// Reached is the share of the Devices that held the version by then. Devices are those
	// within eight good links of the owner throughout the 5 s, summed over the writes.
	Reached       float64       `json:"reached"`
	Devices       int           `json:"devices"`
	ReachedByHops []float64     `json:"reached_by_hops"` // from one hop up to the furthest
	Writes        []UrgentWrite `json:"writes"`
}

// UrgentWrite is one write's part of Urgent.
type UrgentWrite struct {
	Item    int32     `json:"item"`
	At      record.Ms `json:"ms"`
	Bytes   int32     `json:"bytes"`
	Devices int       `json:"devices"`
	Held    int       `json:"held"`

	byHops [urgentHops]ratio
}

type urgentTally struct{ writes []UrgentWrite }

func (u *urgentTally) visit(t *timeline.Timeline, it *timeline.Item) {
	if _, urgent := slices.BinarySearch(t.UrgentItems, it.Number); !urgent {
		return
	}
	for i := range it.Ops {
		op := &it.Ops[i]
		if op.Kind != record.Write || op.End == 0 || op.Start < t.MeasureFrom || op.Start+urgentWithinMs > t.End {
			continue
		}
		w := UrgentWrite{Item: it.Number, At: op.Start, Bytes: it.Bytes}
		for device, hops := range mostHops(t, op.Device, op.Start) {
			if hops > 0 && hops <= urgentHops {
				w.byHops[hops-1].count(gotInTime(it, int32(device), op))
			}
		}
		all := sum(w.byHops[:])
		w.Held, w.Devices = all.part, all.whole
		u.writes = append(u.writes, w)
	}
}

// gotInTime accepts any version that was new since the write began, as an unconfirmed write tells no number.
func gotInTime(it *timeline.Item, device int32, write *record.Op) bool {
	return slices.ContainsFunc(it.SpansAfter(device, write.Start), func(s timeline.Span) bool {
		return s.From <= write.Start+urgentWithinMs && s.Version >= write.Version && it.Version(s.Version).Seen >= write.Start
	})
}

// mostHops returns each device's greatest distance from an owner during the time allowed, up to one above urgentHops.
func mostHops(t *timeline.Timeline, owner int32, from record.Ms) []int {
	most := make([]int, t.Devices)
	for second := t.SecondOf(from); second <= t.SecondOf(from+urgentWithinMs-1); second++ {
		for device, hops := range hopsFrom(t.Links(second), owner, t.Devices) {
			most[device] = max(most[device], hops)
		}
	}
	return most
}

func hopsFrom(links timeline.Links, owner int32, devices int) []int {
	hops := slices.Repeat([]int{urgentHops + 1}, devices)
	hops[owner] = 0
	for queue := []int32{owner}; len(queue) > 0; queue = queue[1:] {
		for other := range int32(devices) {
			if hops[other] > hops[queue[0]]+1 && links.Good(queue[0], other) {
				hops[other], queue = hops[queue[0]]+1, append(queue, other)
			}
		}
	}
	return hops
}

func (r *Report) fillUrgent(tallies []*urgentTally) {
	var u Urgent
	for _, tally := range tallies {
		u.Writes = append(u.Writes, tally.writes...)
	}
	if len(u.Writes) == 0 {
		return
	}
	slices.SortFunc(u.Writes, func(a, b UrgentWrite) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Item, b.Item)) })
	byHops := make([]ratio, urgentHops)
	for _, w := range u.Writes {
		for i := range byHops {
			byHops[i].add(w.byHops[i])
		}
	}
	u.Reached, u.Devices, u.ReachedByHops = sum(byHops).share(), sum(byHops).whole, []float64{}
	for i := 0; sum(byHops[i:]).whole > 0; i++ {
		u.ReachedByHops = append(u.ReachedByHops, byHops[i].share())
	}
	r.Urgent = &u
}
