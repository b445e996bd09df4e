package main

import (
	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

func init() {
	var o planFlags
	command := addClientCommand(&cobra.Command{
		Use:   "ready [PREFIX]",
		Short: "Say how much of a place or prefix the group could read if it left now",
		Long: `Counts the selected items that are on this device, on another member, and out of
reach, and exits 3 unless there are some and the group has all. It fetches nothing:
"cairn next" and "cairn keep" do.`,
		Example: "  cairn ready block7/\n  cairn ready --near 53.54,9.98 --wait 2m",
		Args:    cobra.MaximumNArgs(1),
	}, func(s *session, args []string) error {
		o.selects(args)
		return s.await(o.Selection, o.wait, true, groupReady, func(ready client.Readiness) error {
			verdict := "NOT READY"
			if groupReady(ready) {
				verdict = "Ready"
			}
			return s.report(ready, "%s: %s", verdict, describeReadiness(ready))
		})
	})
	o.add(command.Flags(), "the group has them all")
}
