//go:build linux

package main

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/lab/search"
)

const (
	searchProgressEvery = 1000 // seeds
	// searchGCPercent suits many small runs, each of which leaves nothing behind.
	searchGCPercent = 800
)

type searchCommand struct {
	search.Search
	json bool
}

func init() {
	var c searchCommand
	cmd := &cobra.Command{
		Use:   "search",
		Short: "Look for broken promises in small random districts",
		Long: "Play small districts in virtual time, with movement, load, budgets and faults drawn from a seed.\n" +
			"Each ends calmly, and then every saved version must be readable and on two devices.\n" +
			"With the same build, a seed replays exactly. The exit code is 1 if any seed fails.",
		Example: "  cairn lab search --seeds 2000\n  cairn lab search --first 1234 --seeds 1 --out runs/1234",
		Args:    cobra.NoArgs,
		RunE:    c.run,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&c.First, "first", 1, "the first seed")
	flags.IntVar(&c.Seeds, "seeds", 200, "how many seeds to play")
	flags.IntVar(&c.Workers, "jobs", runtime.GOMAXPROCS(0), "how many to play at once")
	flags.BoolVar(&c.Wide, "wide", false, "also draw linked sites, large bodies, low batteries and devices that fail together")
	flags.BoolVar(&c.Order, "order", false, "also draw pipelined writes, writes in a pause and tiny tables")
	flags.BoolVar(&c.Shift, "shift", false, "also draw devices that have been off for hours, and whose news is slow to come")
	flags.BoolVar(&c.Stream, "stream", false, "the same as --shift, with so much news that it comes as a stream")
	flags.BoolVar(&c.Growth, "growth", false, "make edits append short lines, and large bodies pack")
	flags.BoolVar(&c.Holders, "holders", false, "also draw handovers, rotten chunks and full cards, and check each pin on its disk")
	flags.BoolVar(&c.Chain, "chain", false, "add a chain of linked sites, with resets, one-way queues and devices that dial each other")
	flags.BoolVar(&c.Sites, "sites", false, "add sites that get only their share of the news from one or two bases, and couriers")
	flags.BoolVar(&c.Retire, "retire", false, "add two bases and orders of the office, with lost bases, old disks and splits during them")
	flags.BoolVar(&c.Mesh, "mesh", false, "play each plan over a routed mesh with 50 Mbit/s of unicast")
	flags.StringVar(&c.Dir, "out", "", "folder for the records and report of a single seed")
	flags.BoolVar(&c.json, "json", false, "print the totals and failures as JSON")
	labCommand.AddCommand(cmd)
}

func (c *searchCommand) run(cmd *cobra.Command, _ []string) error {
	if c.Seeds < 1 || c.Workers < 1 {
		return badInput(errors.New("--seeds and --jobs must be at least 1"))
	}
	if c.Dir != "" && c.Seeds != 1 {
		return badInput(errors.New("--out keeps the records of one seed; add --seeds 1"))
	}
	debug.SetGCPercent(searchGCPercent)
	out := cmd.OutOrStdout()
	c.Progress = func(played int, failure *search.Failure) {
		if failure != nil && !c.json {
			for _, finding := range failure.Findings {
				fmt.Fprintf(out, "seed %d: %s\n", failure.Seed, finding)
			}
		}
		if played%searchProgressEvery == 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d seeds played\n", played, c.Seeds)
		}
	}
	t := c.Run(cmd.Context())
	if c.json {
		if err := printJSON(out, t); err != nil {
			return err
		}
	} else {
		fmt.Fprintf(out, "%d seeds, %d reads, %d writes, %d findings excused, %d seeds failed\n",
			t.Seeds, t.Reads, t.Writes, t.Excused, len(t.Failures))
	}
	if len(t.Failures) > 0 {
		return fmt.Errorf("replay the first failure with: %s --out DIR", c.Replay(t.Failures[0].Seed))
	}
	return cmd.Context().Err()
}
