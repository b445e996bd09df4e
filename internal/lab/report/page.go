package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"slices"

	"example.com/cairn/internal/lab/check"
)

// maxReplays bounds the size of a page that compares many settings and seeds.
const maxReplays = 12

var (
	//go:embed assets/page.html
	pageHTML string
	//go:embed assets/page.css
	pageCSS string
	//go:embed assets/chart.js
	chartJS string
	//go:embed assets/replay.js
	replayJS string
	//go:embed assets/causes.js
	causesJS string
)

// WriteComparison writes one self-contained page about the runs. It has a
// section for each scenario name, in which policies stand side by side as means over their seeds.
func WriteComparison(path string, reports []*Report) error {
	page, err := template.New("page").Funcs(template.FuncMap{"percent": percent}).Parse(pageHTML)
	if err != nil {
		return err
	}
	var sections []*section
	replays := 0
	for _, runs := range groupBy(reports, func(r *Report) string { return r.Scenario }) {
		sections = append(sections, newSection(runs, &replays))
	}
	var text bytes.Buffer
	err = page.Execute(&text, map[string]any{"Sections": sections, "Style": template.CSS(pageCSS), "Script": template.JS(replayJS + causesJS + chartJS)})
	if err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// groupBy keeps the order in which the keys first appear.
func groupBy[Key comparable](reports []*Report, key func(*Report) Key) (groups [][]*Report) {
	for _, r := range reports {
		if i := slices.IndexFunc(groups, func(g []*Report) bool { return key(g[0]) == key(r) }); i >= 0 {
			groups[i] = append(groups[i], r)
		} else {
			groups = append(groups, []*Report{r})
		}
	}
	return groups
}

// section is the runs of one scenario.
type section struct {
	First    *Report
	Runs     []*Report
	Policies []policy
	Outcome  string // of a comparison
	Figures  []row
	Promises []row
	Stacks   []stack
	Links    []segment
	Seeds    []seed
}

// policy is one policy's runs, one for each seed.
type policy []*Report

func (p policy) Label() string { return p[0].Label() }

func (p policy) Miss() float64 { return p.mean(func(r *Report) float64 { return r.Miss }) }

func (p policy) Failed() bool { return slices.ContainsFunc(p, (*Report).Failed) }

func (p policy) Violations() int { return p.total(func(r *Report) int { return r.Violations }) }

func (p policy) total(of func(*Report) int) (total int) {
	for _, r := range p {
		total += of(r)
	}
	return total
}

func (p policy) mean(of func(*Report) float64) (mean float64) {
	for _, r := range p {
		mean += of(r) / float64(len(p))
	}
	return mean
}

// row is a line of a table that has a column for each policy.
type row struct {
	Name, Note string
	Cells      []cell
}

type cell struct {
	Text, Class string
}

// seed is what the chart and the map draw. Movement differs from seed to seed.
type seed struct {
	Seed        int64   `json:"seed"`
	MeasureFrom float64 `json:"measureFrom"`
	CauseStep   int     `json:"causeStep"`
	Islands     []int   `json:"islands"`
	Lines       []line  `json:"lines"`
	Scene       *scene  `json:"scene"`
}

type line struct {
	Label  string                      `json:"label"`
	Colour int                         `json:"colour"`
	Reads  []int                       `json:"reads"`
	Misses []int                       `json:"misses"`
	Causes map[string]map[string][]int `json:"causes"`
}

// figureRow is a line of the table of all figures.
type figureRow struct {
	name, format string
	scale        float64
	of           func(*Report) float64
	counted      func(*Report) int // what it is a figure of; with none there is no figure
}

func reads(r *Report) int   { return r.Reads }
func devices(r *Report) int { return r.Devices }

var figureRows = []figureRow{
	{"Miss", "%.2f%%", 100, func(r *Report) float64 { return r.Miss }, reads},
	{"Miss, most-read 5% of items", "%.1f%%", 100, func(r *Report) float64 { return r.MissHot }, reads},
	{"Miss, items of 100 KB or more", "%.1f%%", 100, func(r *Report) float64 { return r.MissLarge }, reads},
	{"Miss, a device's first read", "%.1f%%", 100, func(r *Report) float64 { return r.MissFirstRead }, reads},
	{"Miss, worst tenth of devices", "%.1f%%", 100, func(r *Report) float64 { return r.MissWorstTenth }, reads},
	{"Half of the misses are told within", "%.0f ms", 1, func(r *Report) float64 { return float64(r.MissToldP50Ms) }, reads},
	{"Nine misses in ten are told within", "%.0f ms", 1, func(r *Report) float64 { return float64(r.MissToldP90Ms) }, reads},
	{"Reads answered in 100 ms", "%.1f%%", 100, func(r *Report) float64 { return r.Within100Ms }, reads},
	{"Reads answered in 1 s", "%.1f%%", 100, func(r *Report) float64 { return r.Within1S }, reads},
	{"Reads that got the newest version", "%.1f%%", 100, func(r *Report) float64 { return r.Fresh }, reads},
	{"Reads with a copy in the island", "%.1f%%", 100, func(r *Report) float64 { return r.Accessible }, reads},
	{"Writes saved in 5 s", "%.1f%%", 100, func(r *Report) float64 { return r.SavedWithin5S }, func(r *Report) int { return r.LinkedWrites }},
	{"Longest time to converge", "%.0f s", 1, func(r *Report) float64 { return r.ConvergeS }, func(r *Report) int { return r.Trials[check.Saved] }},
	{"Outdated copies refreshed in 60 s", "%.1f%%", 100, func(r *Report) float64 { return r.Refreshed }, func(r *Report) int { return r.OutdatedCopies }},
	{"Versions in only one group after 10 min", "%.1f%%", 100, func(r *Report) float64 { return r.OneGroup }, func(r *Report) int { return r.SettledVersions }},
	{"Devices within 8 hops that got an urgent item in 5 s", "%.1f%%", 100, func(r *Report) float64 { return r.Urgent.Reached }, func(r *Report) int { return cmp.Or(r.Urgent, &Urgent{}).Devices }},
	{"Group changes a device in 10 min", "%.2f", 1, func(r *Report) float64 { return r.Regroups }, devices},
	{"Bytes fetched again after eviction", "%.1f%%", 100, func(r *Report) float64 { return r.Refetched }, devices},
}

func (f figureRow) cell(p policy) cell {
	counted := policy(slices.DeleteFunc(slices.Clone(p), func(r *Report) bool { return f.counted(r) == 0 }))
	if len(counted) == 0 {
		return cell{"none to count", "note"}
	}
	return cell{Text: fmt.Sprintf(f.format, f.scale*counted.mean(f.of))}
}

func (p policy) promiseCell(promise check.Promise) cell {
	if broken := p.total(func(r *Report) int { return r.ByPromise[promise] }); broken > 0 {
		return cell{fmt.Sprintf("%d broken", broken), "bad"}
	}
	if trials := p.total(func(r *Report) int { return r.Trials[promise] }); trials > 0 {
		return cell{fmt.Sprintf("kept, %d times", trials), "good"}
	}
	return cell{"not tested", "note"}
}

func policiesOf(runs []*Report) (policies []policy) {
	for _, group := range groupBy(runs, (*Report).Label) {
		policies = append(policies, group)
	}
	return policies
}

func newSection(runs []*Report, replays *int) *section {
	s := &section{First: runs[0], Runs: runs, Policies: policiesOf(runs)}
	s.Outcome = outcome(s.Policies)
	for _, f := range figureRows {
		s.Figures = append(s.Figures, s.row(f.name, f.cell))
	}
	for _, promise := range check.Promises {
		words := promiseWords[promise]
		checked := s.row(words.name, func(p policy) cell { return p.promiseCell(promise) })
		checked.Note = "tested by " + words.trials
		s.Promises = append(s.Promises, checked)
	}
	s.Stacks = stacksOf(s.Policies)
	if scene := s.First.scene; scene != nil {
		s.Links = linkBars(scene.links)
	}
	for _, group := range groupBy(runs, func(r *Report) int64 { return r.Seed }) {
		s.addSeed(group, replays)
	}
	return s
}

func (s *section) row(name string, of func(policy) cell) row {
	r := row{Name: name}
	for _, p := range s.Policies {
		r.Cells = append(r.Cells, of(p))
	}
	return r
}

func (s *section) addSeed(runs []*Report, replays *int) {
	first := runs[0]
	drawn := seed{Seed: first.Seed, MeasureFrom: first.MeasureFromS, CauseStep: causeStepS, Islands: first.Series.Islands}
	if *replays++; *replays <= maxReplays {
		drawn.Scene = first.scene
	}
	for _, r := range runs {
		colour := slices.IndexFunc(s.Policies, func(p policy) bool { return p.Label() == r.Label() })
		drawn.Lines = append(drawn.Lines, line{r.Label(), colour, r.Series.Reads, r.Series.Misses, r.Series.causesInTime()})
	}
	s.Seeds = append(s.Seeds, drawn)
}
