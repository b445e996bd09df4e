package compare

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/sim"
)

// MemoryPerRun estimates the bytes that the largest of the trials needs.
func MemoryPerRun(trials []Trial) (largest int64) {
	for _, t := range trials {
		largest = max(largest, sim.MemoryNeeded(t.Scenario))
	}
	return largest
}

// SideBySide returns how many of the trials fit in memory at once, and on the cores.
func SideBySide(trials []Trial, memoryBytes int64) int {
	return max(1, min(len(trials), runtime.GOMAXPROCS(0), int(memoryBytes/MemoryPerRun(trials))))
}

// Play runs the trials, that many at once, and returns their reports in the
// same order. It calls progress, from many goroutines, after each virtual second.
func Play(ctx context.Context, trials []Trial, atOnce int, progress func()) ([]*report.Report, error) {
	reports := make([]*report.Report, len(trials))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i, t := range trials {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			options := sim.Options{Dir: t.Dir, Policy: t.Policy, Plain: t.Plain, Workers: max(1, runtime.GOMAXPROCS(0)/atOnce)}
			result, err := sim.Run(ctx, t.Scenario, options, func(time.Duration, sim.Tally) { progress() })
			if err != nil {
				return fmt.Errorf("%s: %w", t.Dir, err)
			}
			reports[i] = result.Report
			return nil
		})
	}
	return reports, group.Wait()
}
