package report

import (
	"fmt"
	"path/filepath"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// Finish closes a run's records, checks and measures the run and, if it has a
// folder, writes report.json and report.html there.
func Finish(w *record.Writer, ending record.Ending) (*Report, error) {
	run, err := w.Close(ending)
	if err != nil {
		return nil, err
	}
	t := timeline.New(run)
	r := measure(t)
	if w.Dir() == "" {
		return r, nil
	}
	if err := record.WriteJSON(filepath.Join(w.Dir(), record.ReportFile), r); err != nil {
		return nil, err
	}
	if r.scene, err = newScene(t); err != nil {
		return nil, err
	}
	return r, WriteComparison(filepath.Join(w.Dir(), record.PageFile), []*Report{r})
}

// measure checks and measures a run in one pass over its items.
func measure(t *timeline.Timeline) *Report {
	checker, perItem, groups := check.New(t), make([]ratio, len(t.Items)), groupsAtEnd(t)
	var reads []*readTally
	var copies []*copyTally
	var trials []trialTally
	var urgent []*urgentTally
	var ledgers []ledgerTally
	t.EachItem(func() func(*timeline.Item) {
		judge, readsSeen, copiesSeen := checker.Visitor(), newReadTally(t, perItem), &copyTally{t: t, groups: groups}
		reads, copies = append(reads, readsSeen), append(copies, copiesSeen)
		trialsSeen, urgentSeen := trialTally{}, &urgentTally{}
		trials, urgent = append(trials, trialsSeen), append(urgent, urgentSeen)
		ledger := ledgerTally{}
		ledgers = append(ledgers, ledger)
		return func(it *timeline.Item) {
			judge(it)
			readsSeen.visit(it)
			copiesSeen.visit(it)
			trialsSeen.visit(t, it)
			urgentSeen.visit(t, it)
			ledger.visit(t, it)
		}
	})
	for i := 1; i < len(reads); i++ {
		reads[0].merge(reads[i])
		copies[0].merge(copies[i])
	}
	r := &Report{Result: checker.Result(), LateP99Ms: t.LateP99Ms, VoidReason: WhyVoid(t.Ending), StoppedEarly: t.Stopped, Usage: t.Usage,
		Build: t.Build, Policy: t.Policy, Plain: t.Plain, Seed: t.Seed, Scenario: t.Scenario, ScenarioHash: t.ScenarioHash,
		Devices: t.Devices, Seconds: int(t.End / 1000), MeasureFromS: t.MeasureFrom.Seconds()}
	r.Void = r.VoidReason != ""
	reads[0].fill(r)
	copies[0].fill(r)
	r.fillNetwork(t)
	r.fillLedger(t, ledgers)
	r.fillTrials(t, trials)
	r.fillUrgent(urgent)
	return r
}

// WhyVoid says why a run's figures do not count, or returns "".
func WhyVoid(e record.Ending) string {
	if e.Void == "" && e.LateP99Ms > VoidAboveMs {
		return fmt.Sprintf("the lab ran %.0f ms late at the 99th percentile; the limit is %d ms", e.LateP99Ms, VoidAboveMs)
	}
	return e.Void
}
