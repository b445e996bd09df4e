//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/lab/emu"
	"example.com/cairn/internal/lab/machine"
	"example.com/cairn/internal/lab/scenario"
)

const (
	demoScenario = "laptop"
	// More crews than this take over 30 s to set up on an ordinary disk.
	demoMostCrews  = 16
	demoLeastCrews = 2
)

func init() {
	r := liveRun{Config: emu.Config{MayStop: true}, showMap: true, showcase: true}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a district of real devices split and rejoin, sized to this machine",
		Long: `Starts as many device processes as this machine runs with ease, prints the URLs of
a live map and of a rescuer's own, and ends with a report. Progress also goes to the
terminal, so no browser is needed. Ctrl-C ends it early, with a report of what has been played.`,
		Example: "  cairn lab demo\n  cairn lab demo --range 100 --crews 4 --seconds 120",
		Args:    cobra.NoArgs,
		RunE:    r.demo,
	}
	command.Flags().StringVar(&r.Out, "out", "", "write the records and the report to the folder `DIR` (default: a new temporary one)")
	command.Flags().BoolVar(&r.asJSON, "json", false, "print the report as JSON")
	r.addDistrictFlags(command.Flags())
	labCommand.AddCommand(command)
}

func (r *liveRun) demo(cmd *cobra.Command, _ []string) (err error) {
	if r.Out == "" {
		if r.Out, err = os.MkdirTemp("", "cairn-demo-"); err != nil {
			return err
		}
		defer os.Remove(r.Out) // only if nothing was written
	}
	// All of it is scored, so that there is a report however soon it is stopped.
	r.overrides.MeasureFromS = cmp.Or(r.overrides.MeasureFromS, new(0))
	if r.overrides.Crews == nil {
		if err := r.sizeToMachine(cmd.ErrOrStderr()); err != nil {
			return err
		}
	}
	if err := r.load(demoScenario); err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "%d crews of %d devices, starting with empty caches, for %d s; Ctrl-C ends it early\n",
		*r.overrides.Crews, scenario.CrewSize, r.Scenario.Seconds)
	result, err := r.play(cmd)
	stoppedByUser := cmd.Context().Err() != nil
	if result != nil && (result.Violations > 0 || result.Failed() && !stoppedByUser) {
		err = errors.Join(err, failureOf(result))
	}
	return err
}

// sizeToMachine takes half of what would fit on the idle cores, which leaves room for a browser.
func (r *liveRun) sizeToMachine(progress io.Writer) error {
	idle := int(math.Round(machine.IdleCores()))
	r.overrides.Crews = new(demoMostCrews)
	if err := r.load(demoScenario); err != nil {
		return err
	}
	here, err := emu.ThisMachine(&r.Config)
	if err != nil {
		return badInput(err)
	}
	if idle < here.Cores {
		fmt.Fprintf(progress, "other programs keep %d of %d cores busy, so the demo counts on the rest\n", here.Cores-idle, here.Cores)
		here.Cores = idle
	}
	r.overrides.Crews = new(min(max(here.Holds(r.Scenario)/2/scenario.CrewSize, demoLeastCrews), demoMostCrews))
	return nil
}
