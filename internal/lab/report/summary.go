package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	minutesPerLine = 15
	causeLines     = 10
	findingLines   = 10
)

// Label names the run's policy.
func (r *Report) Label() string {
	if r.Plain {
		return r.Policy + " (plain)"
	}
	return r.Policy
}

func percent(share float64) string { return strconv.FormatFloat(100*share, 'f', 1, 64) + "%" }

// Share is a percentage for a person. Of nothing there is none.
func Share(part, whole int) string {
	if whole == 0 {
		return "-"
	}
	return percent(ratio{part, whole}.share())
}

// Summary returns the report as a screenful of text.
func (r *Report) Summary() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	line("run", "%q, seed %d, policy %s, %d devices; %d reads and %d writes scored from %g s",
		r.Scenario, r.Seed, r.Label(), r.Devices, r.Reads, r.Writes, r.MeasureFromS)
	if r.Reads == 0 {
		line("miss", "no read was scored")
	} else {
		line("miss", "%s   hot %s, large %s, first read %s, worst tenth %s",
			r.shown("miss"), r.shown("miss_hot"), r.shown("miss_large"), r.shown("miss_first_read"), r.shown("miss_worst_tenth"))
		line("told", "half of the misses within %s, nine in ten within %s", r.shown("miss_told_p50_ms"), r.shown("miss_told_p90_ms"))
		line("reads", "within 100 ms %s, within 1 s %s, fresh %s, accessible %s",
			r.shown("within_100ms"), r.shown("within_1s"), r.shown("fresh"), r.shown("accessible"))
	}
	line("writes", "saved within 5 s %s of %d, converged in %s, refreshed %s of %d copies",
		r.shown("saved_within_5s"), r.LinkedWrites, r.shown(longest), r.shown("refreshed"), r.OutdatedCopies)
	if r.SavedVersions > 0 {
		line("holders", "%s of %d versions were pinned on four devices 10 s after their save", percent(r.FourHolders), r.SavedVersions)
	}
	if r.SettledVersions > 0 {
		line("one group", "%s of %d versions saved over 10 minutes before the end", percent(r.OneGroup), r.SettledVersions)
	}
	if s := r.Survival; s.Versions > 0 {
		line("survival", "of stopped owners' %d latest versions, %s are on no running device and %s on one; %s are gone of the %d that had had 3 minutes",
			s.Versions, Share(s.Gone, s.Versions), Share(s.OneHolder, s.Versions), Share(s.SettledGone, s.Settled), s.Settled)
	}
	if u := r.Urgent; u != nil {
		line("urgent", "%d writes reached %s of the devices within 8 hops in 5 s; by hops %.2f", len(u.Writes), r.shown("urgent"), u.ReachedByHops)
	}
	line("churn", "%.2f group changes a device in 10 minutes, refetched %s", r.Regroups, r.shown("refetched"))
	air, total := []string{}, 0.0
	for _, purpose := range largestFirst(r.Airtime) {
		air, total = append(air, purpose+" "+percent(r.Airtime[purpose])), total+r.AirSeconds[purpose]
	}
	line("airtime", "%s", strings.Join(append([]string{fmt.Sprintf("%.0f s in all", total)}, air...), ", "))
	var ledger []string
	for _, part := range largestFirst(r.AirLedger) {
		ledger = append(ledger, part+" "+percent(r.AirLedger[part]))
	}
	if len(ledger) > 0 {
		line("ledger", "%s", strings.Join(ledger, ", "))
	}
	if r.Usage != nil {
		line("devices", "%s", r.Resources())
		line("lab", "%.1f cores, %.0f ms late at the 99th percentile", r.Usage.LabCores, r.LateP99Ms)
	}
	if r.Void {
		line("VOID", "%s", r.VoidReason)
	}
	if r.StoppedEarly {
		line("stopped", "after %d s; the figures cover that time", r.Seconds)
	}
	r.writeMinutes(&b)
	r.writeCauses(&b)
	b.WriteString("\n" + r.Verdict(findingLines))
	if untried := (policy{r}).Untried(); len(untried) > 0 {
		fmt.Fprintf(&b, "not tested by this run: %s\n", strings.Join(untried, ", "))
	}
	return b.String()
}

// Resources describes the Usage of a run on real processes.
func (r *Report) Resources() string {
	u, mb := r.Usage, func(bytes int64) float64 { return float64(bytes) / 1e6 }
	return fmt.Sprintf("%.2f%% of a core (most %.2f%%), %.1f MB of memory (most %.1f), %.1f MB written for %.1f MB stored",
		100*u.CPUMean, 100*u.CPUMax, mb(u.PrivateMeanBytes), mb(u.PrivateMaxBytes), mb(u.WrittenMeanBytes), mb(u.StoredMeanBytes))
}

func largestFirst(shares map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(shares), func(a, b string) int {
		return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b))
	})
}

func (r *Report) writeMinutes(b *strings.Builder) {
	for i, miss := range r.MissByMinute {
		if i == 0 {
			b.WriteString("\nmiss by minute, %")
		}
		if i%minutesPerLine == 0 {
			fmt.Fprintf(b, "\n%4d:", i)
		}
		if seconds := r.Series.Reads[60*i:]; slices.Max(seconds[:min(60, len(seconds))]) == 0 {
			b.WriteString("    -")
		} else {
			fmt.Fprintf(b, " %4.1f", 100*miss)
		}
		if i == len(r.MissByMinute)-1 {
			b.WriteString("\n")
		}
	}
}

func (r *Report) writeCauses(b *strings.Builder) {
	if len(r.MissByCause) == 0 {
		return
	}
	const layout = "  %-13s %-13s %7s %7s %9s %7s\n"
	b.WriteString("\nmisses by cause, as a share of all reads\n")
	fmt.Fprintf(b, layout, "reason", "current copy", "all", sizeClasses[0], sizeClasses[1], sizeClasses[2])
	rows, bySize := map[string]float64{}, map[[2]string]float64{}
	for _, c := range r.MissByCause {
		row := c.Reason + " " + c.Copy
		rows[row] += c.Share
		bySize[[2]string{row, c.Size}] = c.Share
	}
	for _, row := range largestFirst(rows)[:min(len(rows), causeLines)] {
		reason, place, _ := strings.Cut(row, " ")
		cells := []any{reason, place, fmt.Sprintf("%.2f%%", 100*rows[row])}
		for _, size := range sizeClasses {
			cells = append(cells, fmt.Sprintf("%.2f%%", 100*bySize[[2]string{row, size}]))
		}
		fmt.Fprintf(b, layout, cells...)
	}
}
