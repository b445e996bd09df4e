package compare

import (
	"math"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
)

// request has device 2 read an item whose holders are 60 m and 70 m away.
func request(t *testing.T) Request {
	sc := scenario.Scenario{
		Settings: scenario.DefaultSettings("three", 20),
		Movement: mobility.Still(mobility.Point{}, mobility.Point{X: 10}, mobility.Point{X: 70}),
		Items:    []scenario.Item{{Name: "note", Bytes: 3000, Exists: true}},
		Source:   scenario.OpList(scenario.Op{At: 12e9, Device: 2}),
	}
	dir := t.TempDir()
	if err := sc.Write(dir); err != nil {
		t.Fatal(err)
	}
	return Request{Scenario: dir, Policies: []string{"cairn", "cairn+plain"}, Seeds: 2, Sweeps: []string{"range=30,150"}, Dir: t.TempDir()}
}

func TestASweepShowsWhatRangeIsWorth(t *testing.T) {
	r := request(t)
	trials, err := Plan(r)
	if err != nil {
		t.Fatal(err)
	}
	reports, err := Play(t.Context(), trials, 2, func() {})
	if err != nil {
		t.Fatal(err)
	}
	rows := Tabulate(trials, reports)
	if len(rows) != 4 || rows[3].Runs[1] != filepath.Join(r.Dir, "range=150", "cairn+plain-seed2") {
		t.Fatalf("rows: %+v", rows)
	}
	for i, want := range []float64{1, 1, 0, 0} {
		if rows[i].Mean["miss"] != want || rows[i].Plain != (i%2 == 1) {
			t.Errorf("row %d: %+v, want miss %v", i, rows[i], want)
		}
	}
}

func TestRowsAverageTheSeeds(t *testing.T) {
	rows := Tabulate(make([]Trial, 4), []*report.Report{{Reads: 10, Miss: 0.1}, {Reads: 10, Miss: 0.6}, {Reads: 10, Miss: 0.2}, {}})
	var table strings.Builder
	if err := WriteTable(&table, rows); err != nil {
		t.Fatal(err)
	}
	if len(rows) != 1 || math.Abs(rows[0].Mean["miss"]-0.3) > 1e-9 || !strings.Contains(table.String(), "10.0 to 60.0") {
		t.Errorf("rows %+v, table:\n%s", rows, &table)
	}
}

func TestMistakesShowBeforeAnyRun(t *testing.T) {
	for name, spoil := range map[string]func(*Request){
		"no seeds":        func(r *Request) { r.Seeds = 0 },
		"too many runs":   func(r *Request) { r.Seeds = math.MaxInt },
		"no policy":       func(r *Request) { r.Policies = nil },
		"unknown policy":  func(r *Request) { r.Policies = []string{"nope"} },
		"repeated policy": func(r *Request) { r.Plain = true },
		"no values":       func(r *Request) { r.Sweeps = []string{"range"} },
		"unknown setting": func(r *Request) { r.Sweeps = []string{"colour=1"} },
		"bad value":       func(r *Request) { r.Sweeps = []string{"loss=0.1,2"} },
		"repeated value":  func(r *Request) { r.Sweeps = []string{"range=1,1"} },
		"swept seeds":     func(r *Request) { r.Sweeps = []string{"seed=1,2"} },
	} {
		r := request(t)
		spoil(&r)
		if _, err := Plan(r); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestRunsGoSideBySideWithinMemory(t *testing.T) {
	trials, err := Plan(request(t))
	if err != nil {
		t.Fatal(err)
	}
	if got := SideBySide(trials, 1); got != 1 {
		t.Errorf("%d runs in no memory", got)
	}
}
