//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/lab/compare"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/sim"
)

type compareCommand struct {
	request compare.Request
	atOnce  uint
	json    bool
}

func init() {
	var c compareCommand
	cmd := &cobra.Command{
		Use:   "compare SCENARIO --policies A,B --seeds N --out DIR",
		Short: "Simulate several policies side by side, and tabulate them",
		Long: "Simulate every policy on every seed, at every combination of the swept values.\n" +
			"Each run gets its own folder under DIR, beside comparison.json and comparison.html.\n" +
			"The exit code is 1 if a promise was broken.",
		Example: "  cairn lab compare small --policies cairn,lru,lru+plain --seeds 3 --out runs/rivals\n" +
			"  cairn lab compare small --policies cairn,dcg --sweep range=100,150,200 --out runs/range",
		Args: cobra.ExactArgs(1),
		RunE: c.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&c.request.Dir, "out", "", "folder for the runs and the comparison")
	flags.StringSliceVar(&c.request.Policies, "policies", nil, "the policies to compare; NAME+plain runs one as --plain does")
	addPlainFlag(flags, &c.request.Plain)
	flags.IntVar(&c.request.Seeds, "seeds", 1, "how many seeds, counted up from --seed or the scenario's own")
	flags.StringArrayVar(&c.request.Sweeps, "sweep", nil, "`NAME=A,B,...`: try these values of a flag such as range, rate, loss or budget; may be repeated")
	flags.UintVar(&c.atOnce, "at-once", 0, "how many runs go side by side (default: as many as fit in 60% of memory)")
	flags.BoolVar(&c.json, "json", false, "print the table as JSON")
	c.request.Overrides.AddFlags(flags, labLog)
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cobra.CheckErr(cmd.MarkFlagRequired("policies"))
	labCommand.AddCommand(cmd)
}

func (c *compareCommand) run(cmd *cobra.Command, args []string) error {
	c.request.Scenario = args[0]
	trials, err := compare.Plan(c.request)
	if err != nil {
		return badInput(err)
	}
	atOnce := min(int(c.atOnce), len(trials))
	if atOnce <= 0 {
		atOnce = compare.SideBySide(trials, sim.MemoryAllowed())
	}
	if err := sim.PrepareHeap(int64(atOnce) * compare.MemoryPerRun(trials)); err != nil {
		return err
	}
	table, page := filepath.Join(c.request.Dir, "comparison.json"), filepath.Join(c.request.Dir, "comparison.html")
	for _, earlier := range []string{table, page} { // its runs are about to be replaced
		if err := os.Remove(earlier); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "runs: %d, of which %d at a time\n", len(trials), atOnce)
	reports, err := compare.Play(cmd.Context(), trials, atOnce, compareProgress(cmd.ErrOrStderr(), trials))
	if err != nil {
		return err
	}
	rows := compare.Tabulate(trials, reports)
	text, err := json.MarshalIndent(rows, "", "  ")
	if err != nil {
		return err
	}
	text = append(text, '\n')
	if c.json {
		_, err = cmd.OutOrStdout().Write(text)
	} else {
		err = compare.WriteTable(cmd.OutOrStdout(), rows)
	}
	if err != nil {
		return err
	}
	if err := os.WriteFile(table, text, 0o644); err != nil {
		return err
	}
	var failed []string
	for i, r := range reports {
		r.Scenario = strings.TrimSpace(r.Scenario + " " + trials[i].Setting) // the page groups runs by this name
		if r.Failed() {
			failed = append(failed, trials[i].Dir)
		}
	}
	if err := report.WriteComparison(page, reports); err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Report:", page)
	if len(failed) > 0 {
		return fmt.Errorf("promises were broken in %s", strings.Join(failed, ", "))
	}
	return nil
}

// compareProgress returns a function to call after every virtual second of any trial.
func compareProgress(w io.Writer, trials []compare.Trial) func() {
	var mu sync.Mutex
	var played, total int
	for _, t := range trials {
		total += t.Scenario.Seconds
	}
	began := time.Now()
	shown := began
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if played++; time.Since(shown) >= simProgressEvery {
			shown = time.Now()
			fmt.Fprintf(w, "%3d%% played in %.0f s\n", 100*played/total, time.Since(began).Seconds())
		}
	}
}
