//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// simProgressEvery is how much real time passes between lines of progress.
const simProgressEvery = 5 * time.Second

type simCommand struct {
	options                 sim.Options
	overrides               scenario.Overrides
	json                    bool
	cpuProfile, heapProfile string
}

func init() {
	var c simCommand
	cmd := &cobra.Command{
		Use:   "sim SCENARIO --out DIR",
		Short: "Play a scenario in virtual time, check the promises and report",
		Long: "Play a scenario in virtual time, with the real node logic on fake disks.\n" +
			"SCENARIO is a folder or a built-in name. The same input gives the same history.\n" +
			"The exit code is 1 if a promise was broken.",
		Example: "  cairn lab sim small --out runs/small\n  cairn lab sim harbor --policy lru --plain --seconds 600 --out runs/lru",
		Args:    cobra.ExactArgs(1),
		RunE:    c.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&c.options.Dir, "out", "", "folder for the run's records and report")
	flags.StringVar(&c.options.SaveTo, "save", "", "keep the devices' disks in `DIR` at the end")
	flags.StringVar(&c.options.From, "from", "", "start from the disks that --save has kept in `DIR`")
	addPolicyFlag(flags, &c.options.Policy)
	addPlainFlag(flags, &c.options.Plain)
	flags.BoolVar(&c.json, "json", false, "print the report as JSON")
	flags.StringVar(&c.cpuProfile, "cpuprofile", "", "write a CPU profile to `FILE`")
	flags.StringVar(&c.heapProfile, "memprofile", "", "write a heap profile of the last virtual second to `FILE`")
	c.overrides.AddFlags(flags, labLog)
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	labCommand.AddCommand(cmd)
}

func (c *simCommand) run(cmd *cobra.Command, args []string) error {
	if err := policy.Check(c.options.Policy); err != nil {
		return badInput(err)
	}
	sc, err := c.overrides.Load(args[0])
	if err != nil {
		return badInput(err)
	}
	if c.cpuProfile != "" {
		file, err := os.Create(c.cpuProfile)
		if err != nil {
			return badInput(err)
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if err := sim.PrepareHeap(sim.MemoryNeeded(sc)); err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "preparing %d devices and %d items\n", sc.Devices(), len(sc.Items))
	began := time.Now()
	result, err := sim.Run(cmd.Context(), sc, c.options, c.progress(cmd.ErrOrStderr(), sc, began))
	if errors.Is(err, sim.ErrCannotGoOn) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "took %.1f s\n", time.Since(began).Seconds())
	if err := c.print(cmd.OutOrStdout(), result); err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Report:", filepath.Join(c.options.Dir, "report.html"))
	if result.Failed() {
		return failureOf(result.Report)
	}
	return nil
}

func (c *simCommand) progress(w io.Writer, sc *scenario.Scenario, began time.Time) func(time.Duration, sim.Tally) {
	var before sim.Tally
	shown := began
	return func(now time.Duration, t sim.Tally) {
		last := now >= sc.Duration()
		if last || time.Since(shown) >= simProgressEvery {
			miss := report.Share(t.Misses-before.Misses, t.Reads-before.Reads)
			fmt.Fprintf(w, "%5.0f of %d s played in %.0f s; miss lately %s\n", now.Seconds(), sc.Seconds, time.Since(began).Seconds(), miss)
			before, shown = t, time.Now()
		}
		if last && c.heapProfile != "" {
			if err := writeHeapProfile(c.heapProfile); err != nil {
				fmt.Fprintln(w, "no heap profile:", err)
			}
		}
	}
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return pprof.WriteHeapProfile(file)
}

func (c *simCommand) print(w io.Writer, result *sim.Result) error {
	if c.json {
		return printJSON(w, result)
	}
	fmt.Fprintf(w, "%s\nCounters, summed over all devices and the whole run:\n", result.Summary())
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(result.Counters)) {
		fmt.Fprintf(table, "  %s\t%d\n", name, result.Counters[name])
	}
	return table.Flush()
}
