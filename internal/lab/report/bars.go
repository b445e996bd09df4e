package report

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
)

// stack is a chart with one bar for each policy, cut into the same parts.
type stack struct {
	Title, Note string
	Bars        []bar
}

type bar struct {
	Label, Total string
	Segments     []segment
}

type segment struct {
	Name, Value string
	Colour      int
	Width       float64 // percent of the longest bar
}

var partNames = map[string]string{
	copyHere:      "on the device itself",
	copyNeighbour: "one hop away",
	copyIsland:    "further off in the island",
	copyOutdated:  "only outdated ones",
	copyNone:      "none in the island",

	"no-holder":    "no holder found",
	"channel-busy": "air too busy",
	"only-older":   "only an older version",
	"unknown-item": "item not known yet",
	"catching-up":  "still catching up",
	"no-room":      "no room to fetch it",
	"down":         "device down",
	lateReason:     "came too late",

	pieceBackup:     "pieces of backups",
	pieceRead:       "pieces that were later read",
	pieceUnread:     "pieces held but never read",
	pieceUnfinished: "pieces broken off or lost",
	pieceHeld:       "pieces already held",
}

func partName(part string) string { return cmp.Or(partNames[part], part) }

func stacksOf(policies []policy) []stack {
	missesBy := func(part func(Cause) string) func(*Report) map[string]float64 {
		return func(r *Report) map[string]float64 {
			shares := map[string]float64{}
			for _, c := range r.MissByCause {
				shares[part(c)] += c.Share
			}
			return shares
		}
	}
	seconds := func(s float64) string { return strconv.FormatFloat(s, 'f', 1, 64) + " s" }
	air := newStack("Airtime by kind", "Summed over all senders.", policies, nil, seconds, func(r *Report) map[string]float64 { return r.AirSeconds })
	ledger := newStack("What became of the air", "As the usual device sensed it. A piece counts for the best that it did for any device in range.",
		policies, nil, percent, func(r *Report) map[string]float64 { return r.AirLedger })
	var scored []policy
	for _, p := range policies {
		if p = p.scored(); len(p) > 0 {
			scored = append(scored, p)
		}
	}
	if len(scored) == 0 {
		return []stack{air, ledger}
	}
	return []stack{
		newStack("Misses by answer", "What the device said, as a share of all scored reads.",
			scored, nil, percent, missesBy(func(c Cause) string { return c.Reason })),
		newStack("Misses by nearest current copy", "A copy within reach points to a lack of airtime. None points to placement or radio range.",
			scored, copyPlaces, percent, missesBy(func(c Cause) string { return c.Copy })),
		newStack("Misses by size of item", "As a share of all reads.",
			scored, sizeClasses, percent, missesBy(func(c Cause) string { return c.Size })),
		air,
		ledger,
	}
}

// newStack puts the parts in the given order, or by name if there is none.
func newStack(title, note string, policies []policy, order []string, format func(float64) string, of func(*Report) map[string]float64) stack {
	means, totals, parts := make([]map[string]float64, len(policies)), make([]float64, len(policies)), map[string]float64{}
	for i, p := range policies {
		means[i] = map[string]float64{}
		for _, r := range p {
			for part, value := range of(r) {
				means[i][part] += value / float64(len(p))
			}
		}
		maps.Copy(parts, means[i])
	}
	if order == nil {
		order = slices.Sorted(maps.Keys(parts))
	}
	for i := range policies {
		for _, part := range order {
			totals[i] += means[i][part]
		}
	}
	s := stack{Title: title, Note: note}
	for i, p := range policies {
		b := bar{Label: p.Label(), Total: format(totals[i])}
		for colour, part := range order {
			if value := means[i][part]; value > 0 {
				b.Segments = append(b.Segments, segment{partName(part), format(value), colour, 100 * value / slices.Max(totals)})
			}
		}
		s.Bars = append(s.Bars, b)
	}
	return s
}

func linkBars(counts []int) (bars []segment) {
	total := 0
	for _, n := range counts {
		total += n
	}
	for class, n := range counts {
		bars = append(bars, segment{Name: linkClassNames[class], Value: Share(n, total), Width: 100 * ratio{n, slices.Max(counts)}.share()})
	}
	return bars
}
