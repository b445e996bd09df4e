package report

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// Where the nearest current copy was when a read began. A copy is current if it
// is not retired, meets the read's floor and is the newest in the island.
const (
	copyHere      = "here"
	copyNeighbour = "neighbour" // over one good link
	copyIsland    = "island"
	copyOutdated  = "outdated" // the island had only older or retired bytes
	copyNone      = "none"
)

var copyPlaces = []string{copyHere, copyNeighbour, copyIsland, copyOutdated, copyNone}

// lateReason is the reason for a version that came after the deadline.
const lateReason = "late"

var sizeClasses = []string{"<20KB", "20-100KB", "100KB+"}

type cause struct{ reason, copy, size string }

// causeStepS is how many seconds of a run have their causes counted together.
const causeStepS = 10

type timedCause struct {
	cause
	step int
}

// causesInTime returns the misses of each step, by heading and then by cause in the page's words.
func (s Series) causesInTime() map[string]map[string][]int {
	headings := map[string]map[string][]int{}
	for c, n := range s.causes {
		for heading, part := range map[string]string{"The device's answer": c.reason, "Nearest current copy": c.copy} {
			if headings[heading] == nil {
				headings[heading] = map[string][]int{}
			}
			if headings[heading][partName(part)] == nil {
				headings[heading][partName(part)] = make([]int, len(s.Reads)/causeStepS+1)
			}
			headings[heading][partName(part)][c.step] += n
		}
	}
	return headings
}

func causeOf(t *timeline.Timeline, it *timeline.Item, op *record.Op) cause {
	c := cause{op.Outcome.String(), nearestCopy(t, it, op), sizeClasses[0]}
	if op.Served() {
		c.reason = lateReason
	}
	if it.Bytes >= largeBytes {
		c.size = sizeClasses[2]
	} else if it.Bytes >= 20_000 {
		c.size = sizeClasses[1]
	}
	return c
}

func nearestCopy(t *timeline.Timeline, it *timeline.Item, op *record.Op) string {
	links := t.Links(t.SecondOf(op.Start))
	nearest, newest := copyNone, uint64(0)
	consider := func(s *timeline.Span) {
		if s.Version > newest {
			nearest, newest = copyOutdated, s.Version
		}
		switch {
		case s.Version < newest || s.Version < op.Min || s.Retired || nearest == copyHere || nearest == copyNeighbour:
		case s.Device == op.Device:
			nearest = copyHere
		case links.Good(op.Device, s.Device):
			nearest = copyNeighbour
		default:
			nearest = copyIsland
		}
	}
	if own := it.Held(op.Device, op.Start); own != nil {
		consider(own)
	}
	for s := range it.InIsland(op.Device, op.Start) {
		consider(s)
	}
	return nearest
}

func (r *Report) fillCauses(causes map[cause]int) {
	r.MissByReason, r.MissByCause = map[string]float64{}, []Cause{}
	byReason := map[string]int{}
	for c, n := range causes {
		byReason[c.reason] += n
		r.MissByCause = append(r.MissByCause, Cause{c.reason, c.copy, c.size, n, ratio{n, r.Reads}.share()})
	}
	for reason, n := range byReason {
		r.MissByReason[reason] = ratio{n, r.Reads}.share()
	}
	slices.SortFunc(r.MissByCause, func(a, b Cause) int {
		return cmp.Or(b.Reads-a.Reads, cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Copy, b.Copy), cmp.Compare(a.Size, b.Size))
	})
}
