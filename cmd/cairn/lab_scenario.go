//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/lab/scenario"
)

type labScenarioOptions struct {
	scenario.Overrides
	out    string
	traces []string
	asJSON bool
}

func init() { labCommand.AddCommand(labScenarioCommand()) }

func labScenarioCommand() *cobra.Command {
	var o labScenarioOptions
	command := &cobra.Command{
		Use:   "scenario [NAME | FOLDER | --trace FILE...] [--out DIR]",
		Short: "List the built-in scenarios, check one, or write one as a folder",
		Long: `With no argument, lists the built-in scenarios. With a built-in name or a
folder, checks the scenario and prints its figures; --out also writes it as a
folder to edit. With --trace, puts a workload on your own movement and prints
every assumption.`,
		Example: `  cairn lab scenario harbor --seed 2 --out harbor2
  cairn lab scenario --trace crew/*.gpx --read-rate 5 --out exercise
  cairn lab scenario my-folder`,
		RunE: o.run,
	}
	command.Flags().StringVar(&o.out, "out", "", "write the scenario to the folder `DIR`")
	command.Flags().StringArrayVar(&o.traces, "trace", nil, "take the movement from `FILE` and the files after it (BonnMotion, ns-2, the ONE, GPX, EMANE or CSV)")
	command.Flags().BoolVar(&o.asJSON, "json", false, "print JSON")
	o.AddFlags(command.Flags(), labLog)
	return command
}

func (o *labScenarioOptions) run(cmd *cobra.Command, args []string) error {
	if len(args)+len(o.traces) == 0 && o.out == "" {
		return o.list(cmd.OutOrStdout())
	}
	if o.out != "" {
		if err := scenario.CheckVacant(o.out); err != nil {
			return badInput(err)
		}
	}
	s, assumed, err := o.load(args)
	if err != nil {
		return badInput(err)
	}
	summary, err := reporting(cmd.Context(), s, "counting", cmd.ErrOrStderr()).Summarize()
	if err == nil && o.out != "" {
		err = reporting(cmd.Context(), s, "writing", cmd.ErrOrStderr()).Write(o.out)
	}
	if err != nil {
		return err
	}
	if o.asJSON {
		return printJSON(cmd.OutOrStdout(), struct {
			scenario.Summary
			Assumptions []string `json:"assumptions,omitempty"`
		}{summary, assumed})
	}
	printScenario(cmd.OutOrStdout(), summary, assumed)
	return nil
}

func (o *labScenarioOptions) load(args []string) (*scenario.Scenario, []string, error) {
	if len(o.traces) > 0 {
		name, _, _ := strings.Cut(filepath.Base(o.traces[0]), ".")
		// A shell pattern after --trace leaves all files but the first as arguments, where a name may come first.
		if len(args) > 0 && isBareName(args[0]) {
			name, args = args[0], args[1:]
		}
		return o.OnTrace(name, append(o.traces, args...)...)
	}
	if len(args) != 1 {
		return nil, nil, errors.New("name one scenario, or use --trace; `cairn lab scenario` lists the built-in ones")
	}
	s, err := o.Load(args[0])
	return s, nil, err
}

// isBareName reports whether arg is a word, and neither a file nor spelled like one.
func isBareName(arg string) bool {
	info, err := os.Stat(arg)
	return !strings.ContainsAny(arg, "./") && (err != nil || info.IsDir())
}

// reporting makes passes over the operations show their progress, and stop on an interrupt.
func reporting(ctx context.Context, s *scenario.Scenario, doing string, progress io.Writer) *scenario.Scenario {
	count, last := 0, time.Now()
	return s.Watched(func(op scenario.Op) error {
		if count++; count%65536 != 0 {
			return nil
		}
		if time.Since(last) > 700*time.Millisecond {
			fmt.Fprintf(progress, "%s operations: %.0f%%\n", doing, 100*op.At.Seconds()/float64(s.Seconds))
			last = time.Now()
		}
		return ctx.Err()
	})
}

func (o *labScenarioOptions) list(out io.Writer) error {
	if o.asJSON {
		return printJSON(out, scenario.BuiltIns())
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tDEVICES\tSECONDS\tABOUT")
	for _, b := range scenario.BuiltIns() {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", b.Name, b.Crews*scenario.CrewSize, b.Seconds, b.About)
	}
	return table.Flush()
}

func printScenario(out io.Writer, s scenario.Summary, assumed []string) {
	fmt.Fprintf(out, "%s, seed %d, hash %s\n", s.Name, s.Seed, s.Hash)
	fmt.Fprintf(out, "%d devices for %d s, scored from %d s\n", s.Devices, s.Seconds, s.MeasureFromS)
	fmt.Fprintf(out, "%d items of %.1f MB in all; %d reads, %d writes, %d fault steps\n", s.Items, float64(s.ItemBytes)/1e6, s.Reads, s.Writes, s.Faults)
	fmt.Fprintf(out, "the hottest 5%% of items draw %.1f%% of reads\n", 100*s.HotShare)
	if s.IdealMiss != nil {
		fmt.Fprintf(out, "an ideal cache that fetches nothing misses %.1f%%\n", 100**s.IdealMiss)
	}
	printAssumptions(out, assumed)
}
