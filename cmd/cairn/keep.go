package main

import (
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
)

func init() {
	var stop bool
	var wait waitFlag
	command := addClientCommand(&cobra.Command{
		Use:   "keep [PREFIX]",
		Short: "Have the device fetch and hold items ahead of need",
		Long: `Has the device fetch and hold every item whose name starts with PREFIX, now and
later, across restarts. Without PREFIX it shows the progress of all that is kept.`,
		Example: "  cairn keep block7/ --wait 2m\n  cairn keep block7/ --stop",
		Args:    cobra.MaximumNArgs(1),
	}, func(s *session, args []string) error {
		switch {
		case len(args) == 0 && (stop || wait > 0):
			return badInput(errors.New("--stop and --wait need a PREFIX"))
		case len(args) == 0:
			return s.listKeeps()
		case !stop:
			return s.keep(args[0], time.Duration(wait))
		}
		if err := s.Unkeep(s.ctx, args[0]); err != nil {
			return err
		}
		return s.report(map[string]string{"stopped": args[0]}, "No longer keeping %q", args[0])
	})
	command.Flags().BoolVar(&stop, "stop", false, "stop keeping them")
	command.Flags().Var(&wait, "wait", "wait this long until all are here, and exit 3 if they are not")
	command.MarkFlagsMutuallyExclusive("stop", "wait")
}

func (s *session) keep(prefix string, wait time.Duration) error {
	kept, complete, err := pollUntil(s, wait, func() (client.Kept, bool, error) {
		kept, err := s.Keep(s.ctx, prefix)
		return kept, kept.HeldItems == kept.Items, err
	}, describeKept)
	if err != nil {
		return err
	}
	if err := s.report(kept, "Keeping %q: %s", prefix, describeKept(kept)); err != nil {
		return err
	}
	if status, err := s.Status(s.ctx); err == nil && status.Behind {
		fmt.Fprintln(s.log, behindWarning)
	}
	if kept.Items == 0 {
		fmt.Fprintln(s.log, "No name that this device knows starts so yet. PREFIX is the start of a name, without the owner.")
	}
	if !complete && wait > 0 {
		return fmt.Errorf("the rest is %w for now; the device goes on trying", client.ErrUnreachable)
	}
	return nil
}

func describeKept(k client.Kept) string {
	return fmt.Sprintf("%d of %s here, %s of %s", k.HeldItems, formatCount(k.Items, "item"), formatBytes(k.HeldBytes), formatBytes(k.Bytes))
}

func (s *session) listKeeps() error {
	keeps, err := s.Keeps(s.ctx)
	if err != nil {
		return err
	}
	if s.asJSON || len(keeps) == 0 {
		return s.report(schema.Keeps{Keeps: keeps}, "Nothing is kept.")
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	for _, kept := range keeps {
		fmt.Fprintf(table, "%q\t%s\n", kept.Prefix, describeKept(kept))
	}
	return table.Flush()
}
