//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/emu"
	"example.com/cairn/internal/lab/livemap"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
)

const (
	// liveGCPercent makes collections rare, since each holds up a tick on a busy machine.
	liveGCPercent = 300
	// A bare hub has cores to spare, and most of its heap is gigabytes of records that have no pointers to follow.
	hubGCPercent = 75
)

// liveRun is what run, up and demo share: a scenario played by real processes.
type liveRun struct {
	emu.Config
	overrides      scenario.Overrides
	force, showMap bool
	showcase       bool // with showMap
	mapPort        int
	secretFile     string
	asJSON         bool
}

func init() {
	var r liveRun
	command := &cobra.Command{
		Use:   "run SCENARIO --out DIR",
		Short: "Play a scenario in real time with one process a device, check the promises and report",
		Long: `Starts one node process for each device, sends the scenario's operations through
their HTTP APIs and plays its faults. SCENARIO is a folder or a built-in name.
The exit code is 1 if a promise was broken or the run is void.

To spread the devices over N machines, give each the same command with its own
--part. Part 0 is the hub: it plays the air and writes the report.`,
		Example: `  cairn lab run small --seconds 300 --out runs/small
  cairn lab run large --out runs/large --part 3/8 --hub first-host:7441 --secret-file secret`,
		Args: cobra.ExactArgs(1),
		RunE: r.run,
	}
	r.addFlags(command, "cluster.json, the records and the report")
	flags := command.Flags()
	flags.BoolVar(&r.KeepData, "keep-data", false, "keep the devices' data folders after the run")
	flags.Func("part", "run only part `I/N` of the devices on this machine, counting from 0", r.setPart)
	flags.StringVar(&r.Hub, "hub", "", "the `HOST:PORT` at which part 0 listens for the others")
	flags.BoolVar(&r.BareHub, "bare-hub", false, "give part 0 no devices, as a run of thousands needs")
	flags.StringVar(&r.secretFile, "secret-file", "", "`FILE` with a secret that all parts share; needed beyond loopback")
	flags.BoolVar(&r.asJSON, "json", false, "print the report as JSON")
	labCommand.AddCommand(command)
}

// addFlags adds the flags of run and up.
func (r *liveRun) addFlags(command *cobra.Command, written string) {
	flags := command.Flags()
	flags.StringVar(&r.Out, "out", "", "write "+written+" to the folder `DIR`")
	flags.StringVar(&r.Data, "data", "", "keep the devices' data folders in `DIR` (default: data, inside --out)")
	flags.StringVar(&r.Mixed, "mixed", "", "run every second device on the build `BINARY`")
	flags.BoolVar(&r.showMap, "map", false, "serve the live map, and print its URL")
	r.addDistrictFlags(flags)
	cobra.CheckErr(command.MarkFlagRequired("out"))
}

func (r *liveRun) addDistrictFlags(flags *pflag.FlagSet) {
	r.Parts = 1
	addPolicyFlag(flags, &r.Policy)
	addPlainFlag(flags, &r.Plain)
	flags.BoolVar(&r.force, "force", false, "start even if this machine seems too small")
	flags.IntVar(&r.mapPort, "map-port", 0, "the live map's `PORT` on loopback (default: a free one)")
	r.overrides.AddFlags(flags, labLog)
}

func (r *liveRun) setPart(text string) error {
	part, parts, _ := strings.Cut(text, "/")
	var partErr, partsErr error
	r.Part, partErr = strconv.Atoi(part)
	if r.Parts, partsErr = strconv.Atoi(parts); partErr != nil || partsErr != nil {
		return errors.New("want two whole numbers, such as 0/8")
	}
	return nil
}

func (r *liveRun) run(cmd *cobra.Command, args []string) error {
	if r.secretFile != "" {
		secret, err := os.ReadFile(r.secretFile)
		if err != nil {
			return badInput(err)
		}
		r.Secret = strings.TrimSpace(string(secret))
	}
	if err := r.load(args[0]); err != nil {
		return err
	}
	result, err := r.play(cmd)
	if result != nil && result.Failed() {
		err = errors.Join(err, failureOf(result))
	}
	return err
}

func failureOf(result *report.Report) error {
	if result.Violations > 0 {
		return fmt.Errorf("promises were broken %d times", result.Violations)
	}
	return errors.New("the run is void")
}

func (r *liveRun) load(name string) (err error) {
	if r.Scenario, err = r.overrides.Load(name); err == nil {
		err = cmp.Or(policy.Check(r.Policy), r.Check())
	}
	if err != nil {
		return badInput(err)
	}
	return nil
}

func (r *liveRun) preflight() error {
	if r.force {
		return nil
	}
	machine, err := emu.ThisMachine(&r.Config)
	if err != nil {
		return badInput(err)
	}
	return machine.Preflight(&r.Config)
}

// play plays the loaded scenario, and prints the report if there is one.
func (r *liveRun) play(cmd *cobra.Command) (result *report.Report, err error) {
	if err := r.preflight(); err != nil {
		emu.GiveUp(cmd.Context(), &r.Config, err)
		return nil, err
	}
	if r.Program, err = os.Executable(); err != nil {
		return nil, err
	}
	if debug.SetGCPercent(liveGCPercent); r.BareHub && r.Part == 0 {
		debug.SetGCPercent(hubGCPercent)
	}
	r.Progress = cmd.ErrOrStderr()
	page := filepath.Join(r.Out, "report.html")
	var live *livemap.Server
	if (r.showMap || r.mapPort != 0) && r.Part == 0 {
		if live, err = livemap.Listen(r.mapPort, page); err != nil {
			return nil, err
		}
		defer live.Close()
		if r.Watcher = live; r.showcase {
			s := &showcaser{Server: live, run: r, cmd: cmd}
			r.Watcher = s
			defer s.stop()
		}
		r.announce(cmd, "Live map: "+live.URL)
	}
	if result, err = emu.Play(cmd.Context(), r.Config); result == nil {
		if err != nil && context.Cause(cmd.Context()) != nil {
			err = emu.ErrInterrupted
		}
		return nil, err
	}
	if r.asJSON {
		err = errors.Join(err, printJSON(cmd.OutOrStdout(), result))
	} else {
		fmt.Fprintln(cmd.OutOrStdout(), result.Summary())
	}
	r.announce(cmd, "Report: "+page)
	if live != nil {
		live.Finish()
	}
	return result, err
}

// announce prints a result that must not get into JSON.
func (r *liveRun) announce(cmd *cobra.Command, line string) {
	out := cmd.OutOrStdout()
	if r.asJSON {
		out = cmd.ErrOrStderr()
	}
	fmt.Fprintln(out, line)
}
