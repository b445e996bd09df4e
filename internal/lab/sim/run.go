package sim

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
)

// Result is what a whole run comes to.
type Result struct {
	*report.Report
	Counters map[string]uint64 `json:"counters"` // the nodes' own, summed, over the whole run
}

// Run plays a scenario to its end, and checks it. It calls progress after each virtual second.
func Run(ctx context.Context, sc *scenario.Scenario, options Options, progress func(now time.Duration, t Tally)) (*Result, error) {
	s, err := New(sc, options)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	for s.Now() < sc.Duration() && s.Err() == nil {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("stopped after %d of %d s: %w", s.Now()/time.Second, sc.Seconds, context.Cause(ctx))
		}
		s.RunFor(time.Second)
		progress(s.Now(), s.tally)
	}
	result := &Result{Counters: s.Counters()}
	if result.Report, err = s.Finish(false); err == nil && options.SaveTo != "" {
		err = s.save()
	}
	if err != nil || options.Dir == "" {
		return result, err
	}
	return result, record.WriteJSON(filepath.Join(options.Dir, record.CountersFile), result.Counters)
}
