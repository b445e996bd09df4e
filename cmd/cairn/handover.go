package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

const defaultHandoverWait = 10 * time.Minute

func init() {
	wait := waitFlag(defaultHandoverWait)
	command := addClientCommand(&cobra.Command{
		Use:   "handover",
		Short: "Copy what only this group holds to other groups, before switching off",
		Long: `Copies the items and backups on this device that only its group holds to devices
of other groups. Run it on each device of a crew that goes off shift, in reach of
another crew. It exits 0 when it is safe to switch this device off.`,
		Args: cobra.NoArgs,
	}, func(s *session, _ []string) error {
		progress, safe, err := pollUntil(s, time.Duration(wait), func() (client.Handover, bool, error) {
			progress, err := s.Handover(s.ctx)
			return progress, progress.Safe, err
		}, describeHandover)
		if err != nil {
			return fmt.Errorf("NOT safe to switch off: %w", err)
		}
		if safe {
			return s.report(progress, "Safe to switch off: %s handed over.", formatCount(progress.Items, "item"))
		}
		if s.asJSON {
			err = printJSON(s.out, progress)
		}
		return exitError{exitUnreachable, errors.Join(fmt.Errorf("NOT safe to switch off: %s", describeHandover(progress)), err)}
	})
	command.Flags().Var(&wait, "wait", "give up after this long, with exit code 3")
}

func describeHandover(progress client.Handover) string {
	text := fmt.Sprintf("%d of %s left, %s", progress.Left, formatCount(progress.Items, "item"), formatBytes(progress.BytesLeft))
	if progress.Outsiders == 0 {
		text += "; no other group is in reach, so move closer to one"
	}
	return text
}
