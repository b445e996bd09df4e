package report

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"example.com/cairn/internal/lab/record"
)

// Finish closes a run's records, checks and measures the run and, if it has a
// folder, writes the report there.
func Finish(w *record.Writer, ending record.Ending) (*Report, error) {
	run, err := w.Close(ending)
	if err != nil {
		return nil, err
	}
	r := Of(run)
	if w.Dir() == "" {
		return r, nil
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return nil, err
	}
	return r, os.WriteFile(filepath.Join(w.Dir(), "report.json"), append(text, '\n'), 0o644)
}

// Of checks and measures a run.
func Of(run *record.Run) *Report {
	return &Report{LateP99Ms: run.LateP99Ms, Void: run.LateP99Ms > voidAboveMs, Build: run.Build, Policy: run.Policy,
		Plain: run.Plain, Seed: run.Seed, Scenario: run.Scenario, ScenarioHash: run.ScenarioHash}
}

// Summary returns the report as a screenful of text.
func (r *Report) Summary() string { return fmt.Sprintln(r.Scenario, "is recorded but not yet checked") }
