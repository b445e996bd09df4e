//go:build linux

package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
)

func init() {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Check a finished run's records against the promises",
		Long:  "Check the records that `lab run` or `lab sim` left in DIR. Exits 1 if a promise was broken or the run is void.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			run, err := record.Load(cmd.Context(), args[0])
			if cmd.Context().Err() != nil {
				return errInterrupted
			} else if err != nil {
				return badInput(err)
			}
			result := check.Run(run)
			if asJSON {
				err = printJSON(cmd.OutOrStdout(), result)
			} else {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "checked %d operations, %d spot checks and %d changes of holdings on %d devices\n%s",
					run.Ops.Len(), run.Probes.Len(), run.Holdings.Len(), run.Devices, result.Verdict(len(result.Details)+len(result.ExcusedDetails)))
			}
			if err == nil && result.Violations > 0 {
				return errors.New("a promise was broken")
			}
			if why := report.WhyVoid(run.Ending); err == nil && why != "" {
				return fmt.Errorf("the run is void: %s", why)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the verdict as JSON")
	labCommand.AddCommand(cmd)
}
