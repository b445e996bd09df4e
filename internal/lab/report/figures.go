package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"example.com/cairn/internal/lab/check"
)

// Figure is one number of a report, with how the runs of several seeds combine in it.
type Figure struct {
	Key          string // in report.json
	name, format string
	scale        float64
	of           func(*Report) float64
	counted      func(*Report) int // what it is a figure of; with none there is no figure
}

// longest is the one figure that is the greatest of the seeds', and not their mean.
const longest = "converge_s"

func reads(r *Report) int   { return r.Reads }
func devices(r *Report) int { return r.Devices }
func misses(r *Report) int  { return int(math.Ceil(r.Miss * float64(r.Reads))) }

var allFigures = []Figure{
	{"miss", "Miss", "%.2f%%", 100, func(r *Report) float64 { return r.Miss }, reads},
	{"miss_hot", "Miss, most-read 5% of items", "%.1f%%", 100, func(r *Report) float64 { return r.MissHot }, reads},
	{"miss_large", "Miss, items of 100 KB or more", "%.1f%%", 100, func(r *Report) float64 { return r.MissLarge }, func(r *Report) int { return r.LargeReads }},
	{"miss_first_read", "Miss, a device's first read", "%.1f%%", 100, func(r *Report) float64 { return r.MissFirstRead }, func(r *Report) int { return r.FirstReads }},
	{"miss_worst_tenth", "Miss, worst tenth of devices", "%.1f%%", 100, func(r *Report) float64 { return r.MissWorstTenth }, reads},
	{"miss_told_p50_ms", "Half of the misses are told within", "%.0f ms", 1, func(r *Report) float64 { return float64(r.MissToldP50Ms) }, misses},
	{"miss_told_p90_ms", "Nine misses in ten are told within", "%.0f ms", 1, func(r *Report) float64 { return float64(r.MissToldP90Ms) }, misses},
	{"within_100ms", "Reads answered in 100 ms", "%.1f%%", 100, func(r *Report) float64 { return r.Within100Ms }, reads},
	{"within_1s", "Reads answered in 1 s", "%.1f%%", 100, func(r *Report) float64 { return r.Within1S }, reads},
	{"fresh", "Reads that got the newest version", "%.1f%%", 100, func(r *Report) float64 { return r.Fresh }, reads},
	{"accessible", "Reads with a copy in the island", "%.1f%%", 100, func(r *Report) float64 { return r.Accessible }, reads},
	{"saved_within_5s", "Writes saved in 5 s", "%.1f%%", 100, func(r *Report) float64 { return r.SavedWithin5S }, func(r *Report) int { return r.LinkedWrites }},
	{"converge_s", "Longest time to converge", "%.0f s", 1, func(r *Report) float64 { return r.ConvergeS }, func(r *Report) int { return r.Trials[check.Saved] }},
	{"refreshed", "Outdated copies refreshed in 60 s", "%.1f%%", 100, func(r *Report) float64 { return r.Refreshed }, func(r *Report) int { return r.OutdatedCopies }},
	{"four_holders", "Versions pinned on four devices after 10 s", "%.1f%%", 100, func(r *Report) float64 { return r.FourHolders }, func(r *Report) int { return r.SavedVersions }},
	{"one_group", "Versions in only one group after 10 min", "%.1f%%", 100, func(r *Report) float64 { return r.OneGroup }, func(r *Report) int { return r.SettledVersions }},
	{"survival", "Stopped owners' versions on no running device", "%.1f%%", 100, func(r *Report) float64 { return ratio{r.Survival.Gone, r.Survival.Versions}.share() }, func(r *Report) int { return r.Survival.Versions }},
	{"urgent", "Devices within 8 hops that got an urgent item in 5 s", "%.1f%%", 100, func(r *Report) float64 { return r.Urgent.Reached }, func(r *Report) int { return cmp.Or(r.Urgent, &Urgent{}).Devices }},
	{"regroups_per_10min", "Group changes a device in 10 min", "%.2f", 1, func(r *Report) float64 { return r.Regroups }, devices},
	{"refetched", "Bytes fetched again after eviction", "%.1f%%", 100, func(r *Report) float64 { return r.Refetched }, func(r *Report) int { return r.FetchedBytes }},
}

// FigureOf returns the figure that has this key in report.json.
func FigureOf(key string) Figure {
	return allFigures[slices.IndexFunc(allFigures, func(f Figure) bool { return f.Key == key })]
}

// Mean is over the runs that had anything to count. It is not ok if none had.
func (f Figure) Mean(runs []*Report) (mean float64, ok bool) {
	counted := policy(runs).counting(f.counted)
	return counted.mean(f.of), len(counted) > 0
}

// Over is Mean, but for a longest time it is the longest.
func (f Figure) Over(runs []*Report) (value float64, ok bool) {
	if value, ok = f.Mean(runs); ok && f.Key == longest {
		value = f.of(slices.MaxFunc(runs, func(a, b *Report) int { return cmp.Compare(f.of(a), f.of(b)) }))
	}
	return value, ok
}

func (f Figure) cell(p policy) cell {
	value, ok := f.Over(p)
	if !ok {
		return cell{"none to count", "note"}
	}
	return cell{Text: fmt.Sprintf(f.format, f.scale*value)}
}

// shown is a run's figure for the summary.
func (r *Report) shown(key string) string {
	if c := FigureOf(key).cell(policy{r}); c.Class == "" {
		return c.Text
	}
	return "-"
}

func (p policy) counting(counted func(*Report) int) policy {
	return slices.DeleteFunc(slices.Clone(p), func(r *Report) bool { return counted(r) == 0 })
}
