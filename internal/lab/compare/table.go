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

// Row sums up one policy at one setting, over the seeds.
type Row struct {
	Setting    string             `json:"setting"`
	Policy     string             `json:"policy"`
	Plain      bool               `json:"plain"`
	Mean       map[string]float64 `json:"mean"` // by the figure's key in report.json
	BestMiss   float64            `json:"best_miss"`
	WorstMiss  float64            `json:"worst_miss"`
	Violations int                `json:"violations"`
	Runs       []string           `json:"runs"` // folders, one for each seed

	label   string
	reports []*report.Report
}

// figures are the table's columns.
var figures = []struct {
	key, heading string
	scale        float64
	of           func(*report.Report) float64
}{
	{"miss", "miss %", 100, func(r *report.Report) float64 { return r.Miss }},
	{"miss_hot", "hot %", 100, func(r *report.Report) float64 { return r.MissHot }},
	{"miss_large", "large %", 100, func(r *report.Report) float64 { return r.MissLarge }},
	{"miss_first_read", "first %", 100, func(r *report.Report) float64 { return r.MissFirstRead }},
	{"miss_worst_tenth", "tenth %", 100, func(r *report.Report) float64 { return r.MissWorstTenth }},
	{"miss_told_p90_ms", "told s", 0.001, func(r *report.Report) float64 { return float64(r.MissToldP90Ms) }},
	{"within_1s", "in 1 s %", 100, func(r *report.Report) float64 { return r.Within1S }},
	{"fresh", "fresh %", 100, func(r *report.Report) float64 { return r.Fresh }},
	{"saved_within_5s", "saved %", 100, func(r *report.Report) float64 { return r.SavedWithin5S }},
	{"refreshed", "refreshed %", 100, func(r *report.Report) float64 { return r.Refreshed }},
	{"one_group", "one group %", 100, func(r *report.Report) float64 { return r.OneGroup }},
	{"converge_s", "converge s", 1, func(r *report.Report) float64 { return r.ConvergeS }},
}

// Tabulate averages each policy's reports over the seeds.
func Tabulate(trials []Trial, reports []*report.Report) (rows []Row) {
	for i, t := range trials {
		at := slices.IndexFunc(rows, func(r Row) bool { return r.Setting == t.Setting && r.label == t.Label() })
		if at < 0 {
			at = len(rows)
			rows = append(rows, Row{Setting: t.Setting, Policy: t.Policy, Plain: t.Plain, BestMiss: 1, Mean: map[string]float64{}, label: t.Label()})
		}
		row, r := &rows[at], reports[i]
		row.Runs = append(row.Runs, t.Dir)
		row.BestMiss, row.WorstMiss, row.reports = min(row.BestMiss, r.Miss), max(row.WorstMiss, r.Miss), append(row.reports, r)
		row.Violations += r.Violations
		for _, f := range figures {
			row.Mean[f.key] += (f.of(r) - row.Mean[f.key]) / float64(len(row.Runs))
		}
	}
	return rows
}

// WriteTable prints the rows for a person.
func WriteTable(w io.Writer, rows []Row) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "setting\tpolicy\tseeds")
	for _, f := range figures {
		fmt.Fprint(table, "\t", f.heading)
	}
	fmt.Fprintln(table, "\tmiss by seed %\tviolations")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%d", cmp.Or(row.Setting, "-"), row.label, len(row.Runs))
		for _, f := range figures {
			if f.key == "one_group" && row.reports[0].SettledVersions == 0 { // the run was too short
				fmt.Fprint(table, "\t-")
			} else {
				fmt.Fprintf(table, "\t%.1f", f.scale*row.Mean[f.key])
			}
		}
		fmt.Fprintf(table, "\t%.1f to %.1f\t%d\n", 100*row.BestMiss, 100*row.WorstMiss, row.Violations)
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
