package compare

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"example.com/cairn/internal/lab/report"
)

// Row sums up one policy at one setting, over the seeds. A figure of which there was nothing to count is left out.
type Row struct {
	Setting          string             `json:"setting"`
	Policy           string             `json:"policy"`
	Plain            bool               `json:"plain"`
	Mean             map[string]float64 `json:"mean"` // by the figure's key in report.json
	BestMiss         *float64           `json:"best_miss,omitempty"`
	WorstMiss        *float64           `json:"worst_miss,omitempty"`
	Gain             report.Gain        `json:"gain,omitzero"` // over the first policy at this setting
	LongestConvergeS float64            `json:"longest_converge_s"`
	Violations       int                `json:"violations"`
	Runs             []string           `json:"runs"` // folders, one for each seed

	label   string
	reports []*report.Report
}

var columns = []struct {
	key, heading string
	scale        float64
}{
	{"miss", "miss %", 100},
	{"miss_hot", "hot %", 100},
	{"miss_large", "large %", 100},
	{"miss_first_read", "first %", 100},
	{"miss_worst_tenth", "tenth %", 100},
	{"miss_told_p90_ms", "told s", 0.001},
	{"within_1s", "in 1 s %", 100},
	{"fresh", "fresh %", 100},
	{"saved_within_5s", "saved %", 100},
	{"refreshed", "refreshed %", 100},
	{"one_group", "one group %", 100},
	{"converge_s", "longest converge s", 1},
}

// Tabulate combines each policy's reports over the seeds.
func Tabulate(trials []Trial, reports []*report.Report) (rows []Row) {
	for i, t := range trials {
		at := slices.IndexFunc(rows, func(r Row) bool { return r.Setting == t.Setting && r.label == t.Label() })
		if at < 0 {
			at = len(rows)
			rows = append(rows, Row{Setting: t.Setting, Policy: t.Policy, Plain: t.Plain, Mean: map[string]float64{}, label: t.Label()})
		}
		row, r := &rows[at], reports[i]
		row.Runs, row.reports = append(row.Runs, t.Dir), append(row.reports, r)
		row.Violations, row.LongestConvergeS = row.Violations+r.Violations, max(row.LongestConvergeS, r.ConvergeS)
	}
	for i := range rows {
		row := &rows[i]
		row.BestMiss, row.WorstMiss = report.MissRange(row.reports)
		if first := slices.IndexFunc(rows, func(r Row) bool { return r.Setting == row.Setting }); first < i {
			row.Gain = report.GainOver(rows[first].reports, row.reports)
		}
		for _, c := range columns {
			if mean, ok := report.FigureOf(c.key).Mean(row.reports); ok {
				row.Mean[c.key] = mean
			}
		}
	}
	return rows
}

// WriteTable prints the rows for a person.
func WriteTable(w io.Writer, rows []Row) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "setting\tpolicy\tseeds")
	for _, c := range columns {
		fmt.Fprint(table, "\t", c.heading)
	}
	fmt.Fprintln(table, "\tmiss by seed %\tgain on first\tviolations")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%d", cmp.Or(row.Setting, "-"), row.label, len(row.Runs))
		for _, c := range columns {
			if value, ok := report.FigureOf(c.key).Over(row.reports); ok {
				fmt.Fprintf(table, "\t%.1f", c.scale*value)
			} else {
				fmt.Fprint(table, "\t-")
			}
		}
		spread := "-"
		if row.BestMiss != nil {
			spread = fmt.Sprintf("%.1f to %.1f", 100**row.BestMiss, 100**row.WorstMiss)
		}
		fmt.Fprintf(table, "\t%s\t%s\t%d\n", spread, row.Gain, row.Violations)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return writeOutcomes(w, rows)
}

// writeOutcomes names the winner at each setting, whose rows follow each other.
func writeOutcomes(w io.Writer, rows []Row) error {
	var runs []*report.Report
	for i, row := range rows {
		if runs = append(runs, row.reports...); i+1 < len(rows) && rows[i+1].Setting == row.Setting {
			continue
		}
		if outcome := report.Outcome(runs); outcome != "" {
			if _, err := fmt.Fprintln(w, "\n"+strings.TrimPrefix(row.Setting+": "+outcome, ": ")); err != nil {
				return err
			}
		}
		runs = nil
	}
	return nil
}
