package report

import (
	"bytes"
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
	page, err := template.New("page").Parse(pageHTML)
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
	for _, f := range allFigures {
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
