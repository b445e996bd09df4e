//go:build linux

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/lab/emu"
)

func init() {
	r := liveRun{Config: emu.Config{Idle: true, KeepData: true}}
	command := &cobra.Command{
		Use:   "up SCENARIO --out DIR",
		Short: "Run a district for your own clients, until interrupted",
		Long: `Starts one node process for each device and plays the scenario's movement and
faults, but none of its operations. DIR/cluster.json appears once every device
answers, with each one's URL. After the scenario's end the devices stand still.
Nothing is recorded or checked, so there is no report.`,
		Example: `  cairn lab up laptop --out district &
  curl "$(jq -r '.devices[0].url' district/cluster.json)/v1/status"`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := r.load(args[0]); err != nil {
				return err
			}
			// An interrupt is how it is meant to end.
			if _, err := r.play(cmd); !errors.Is(err, emu.ErrInterrupted) {
				return err
			}
			return nil
		},
	}
	r.addFlags(command, "cluster.json and the nodes' log")
	labCommand.AddCommand(command)
}
