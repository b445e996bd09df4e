package report

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

const (
	largeBytes    = 100_000
	hotParts      = 20 // the most-read twentieth of the items is hot
	worstParts    = 10
	writeWithinMs = 5000
)

// The figures that are a share of some operations.
const (
	missAll = iota
	missLarge
	missFirst
	within100Ms
	within1S
	fresh
	accessible
	savedInTime
	figures
)

// readTally adds up the operations on the items that one visitor sees.
type readTally struct {
	t                    *timeline.Timeline
	figure               [figures]ratio
	writes               int
	perSecond, perDevice []ratio // misses
	perItem              []ratio // shared, since an item has one visitor
	causes               map[cause]int
	timedCauses          map[timedCause]int // scored or not
	told                 []record.Ms        // how long each miss waited
	firstRead            []*record.Op       // by device; all nil between items
}

func newReadTally(t *timeline.Timeline, perItem []ratio) *readTally {
	return &readTally{t: t, perSecond: make([]ratio, t.Seconds()), perDevice: make([]ratio, t.Devices), perItem: perItem,
		causes: map[cause]int{}, timedCauses: map[timedCause]int{}, firstRead: make([]*record.Op, t.Devices)}
}

func (r *readTally) missed(op *record.Op) bool { return op.Missed(r.t.ReadDeadline) }

func (r *readTally) visit(it *timeline.Item) {
	for i := range it.Ops {
		op := &it.Ops[i]
		scored := op.Start >= r.t.MeasureFrom
		if op.Kind.Writes() && scored && op.End > 0 {
			r.countWrite(op)
		}
		if op.Kind != record.Read {
			continue
		}
		if first := r.firstRead[op.Device]; first == nil || op.Start < first.Start {
			r.firstRead[op.Device] = op
		}
		r.perSecond[r.t.SecondOf(op.Start)].count(r.missed(op))
		if r.missed(op) {
			r.countMiss(it, op, scored)
		}
		if scored {
			r.countRead(it, op)
		}
	}
	for i := range it.Ops {
		if op := &it.Ops[i]; r.firstRead[op.Device] == op {
			r.firstRead[op.Device] = nil
			if op.Start >= r.t.MeasureFrom {
				r.figure[missFirst].count(r.missed(op))
			}
		}
	}
}

func (r *readTally) countRead(it *timeline.Item, op *record.Op) {
	missed := r.missed(op)
	r.figure[missAll].count(missed)
	r.perDevice[op.Device].count(missed)
	r.perItem[op.Item].count(missed)
	if it.Bytes >= largeBytes {
		r.figure[missLarge].count(missed)
	}
	r.figure[within100Ms].count(op.Served() && op.End-op.Start <= 100)
	r.figure[within1S].count(op.Served() && op.End-op.Start <= 1000)
	r.figure[fresh].count(!missed && !savedAbove(it, op.Version, op.Start))
	r.figure[accessible].count(islandHasCopy(it, op))
}

func (r *readTally) countMiss(it *timeline.Item, op *record.Op, scored bool) {
	c := causeOf(r.t, it, op)
	r.timedCauses[timedCause{c, r.t.SecondOf(op.Start) / causeStepS}]++
	if scored {
		r.causes[c]++
		r.told = append(r.told, op.End-op.Start)
	}
}

// savedAbove reports whether a higher version had been saved before a time.
func savedAbove(it *timeline.Item, version uint64, before record.Ms) bool {
	for _, v := range it.Above(version) {
		if v.Acked < before || v.Acked == timeline.Never && v.Seen < before {
			return true
		}
	}
	return false
}

func islandHasCopy(it *timeline.Item, op *record.Op) bool {
	if own := it.Held(op.Device, op.Start); own != nil && !own.Retired && op.Outcome != record.Down {
		return true
	}
	for s := range it.InIsland(op.Device, op.Start) {
		if !s.Retired {
			return true
		}
	}
	return false
}

func (r *readTally) countWrite(op *record.Op) {
	r.writes++
	for second := r.t.SecondOf(op.Start); second <= r.t.SecondOf(op.Start+writeWithinMs-1); second++ {
		if links := r.t.Links(second); !links.Any(op.Device) {
			return
		}
	}
	r.figure[savedInTime].count(op.Outcome == record.Saved && op.End-op.Start <= writeWithinMs)
}

func (r *readTally) merge(other *readTally) {
	addAll := func(to, from []ratio) {
		for i := range to {
			to[i].add(from[i])
		}
	}
	addAll(r.figure[:], other.figure[:])
	addAll(r.perSecond, other.perSecond)
	addAll(r.perDevice, other.perDevice)
	r.writes += other.writes
	r.told = append(r.told, other.told...)
	for c, n := range other.causes {
		r.causes[c] += n
	}
	for c, n := range other.timedCauses {
		r.timedCauses[c] += n
	}
}

func (r *readTally) fill(report *Report) {
	report.Reads, report.Writes = r.figure[missAll].whole, r.writes
	report.Miss = r.figure[missAll].share()
	report.MissLarge, report.LargeReads = r.figure[missLarge].share(), r.figure[missLarge].whole
	report.MissFirstRead, report.FirstReads = r.figure[missFirst].share(), r.figure[missFirst].whole
	report.MissHot = top(r.perItem, hotParts, func(r ratio) float64 { return float64(r.whole) }).share()
	report.MissWorstTenth = top(r.perDevice, worstParts, ratio.share).share()
	report.Within100Ms = r.figure[within100Ms].share()
	report.Within1S = r.figure[within1S].share()
	slices.Sort(r.told)
	report.MissToldP50Ms, report.MissToldP90Ms, report.MissToldP99Ms = percentile(r.told, 50), percentile(r.told, 90), percentile(r.told, 99)
	report.Fresh = r.figure[fresh].share()
	report.Accessible = r.figure[accessible].share()
	report.SavedWithin5S, report.LinkedWrites = r.figure[savedInTime].shareOr(1), r.figure[savedInTime].whole
	report.fillCauses(r.causes)
	report.Series.causes = r.timedCauses

	seconds := r.perSecond
	for len(seconds) > 0 && seconds[len(seconds)-1].whole == 0 { // the lab waits for the last answers
		seconds = seconds[:len(seconds)-1]
	}
	report.MissByMinute = []float64{}
	for minute := range slices.Chunk(seconds, 60) {
		report.MissByMinute = append(report.MissByMinute, sum(minute).share())
	}
	for _, second := range r.perSecond {
		report.Series.Reads = append(report.Series.Reads, second.whole)
		report.Series.Misses = append(report.Series.Misses, second.part)
	}
}

// percentile returns the least of the sorted waits that so many in a hundred do not exceed, or 0 if there are none.
func percentile(waits []record.Ms, percent int) int {
	if len(waits) == 0 {
		return 0
	}
	return int(waits[(len(waits)*percent+99)/100-1])
}

// top pools the one part in `parts` of the ratios that rank highest.
func top(ratios []ratio, parts int, rank func(ratio) float64) ratio {
	slices.SortStableFunc(ratios, func(a, b ratio) int { return cmp.Compare(rank(b), rank(a)) })
	return sum(ratios[:(len(ratios)+parts-1)/parts])
}
