package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

const defaultHandoverWait = 10 * time.Minute

func init() {
	wait := waitFlag(defaultHandoverWait)
	var to []string
	command := addClientCommand(&cobra.Command{
		Use:   "handover",
		Short: "Copy what only this group holds to other groups, before switching off",
		Long: `Has devices of other groups keep all that is on this one: its items, backups and
copies. Run it on each device of a crew that goes off shift, in reach of another
crew. It exits 0 when it is safe to switch this device off: devices that stay have
just shown that they have everything, and the outbox is empty.

Crews that stand together for some minutes become one group. Name the devices
that stay with --to, and groups do not matter.`,
		Example: "  cairn handover\n  cairn handover --to crew2-bo,crew2-cy",
		Args:    cobra.NoArgs,
	}, func(s *session, _ []string) error {
		describe := func(progress client.Handover) string { return describeHandover(progress, to) }
		progress, safe, err := pollUntil(s, time.Duration(wait), func() (client.Handover, bool, error) {
			progress, err := s.Handover(s.ctx, to...)
			return progress, progress.Safe, err
		}, describe)
		if err != nil {
			return fmt.Errorf("NOT safe to switch off: %w", err)
		}
		if safe {
			return s.report(progress, "Safe to switch off: %s handed over.", formatCount(progress.Items, "item"))
		}
		if s.asJSON {
			err = printJSON(s.out, progress)
		}
		return exitError{exitUnreachable, errors.Join(fmt.Errorf("NOT safe to switch off: %s", describe(progress)), missingFrom(progress), err)}
	})
	command.Flags().StringSliceVar(&to, "to", nil, "copy to these `devices`, which stay, whatever their group")
	command.Flags().Var(&wait, "wait", "give up after this long, with exit code 3")
}

func describeHandover(progress client.Handover, to []string) string {
	text := fmt.Sprintf("%d of %s left, %s", progress.Left, formatCount(progress.Items, "item"), formatBytes(progress.BytesLeft))
	if progress.Queued > 0 {
		text += fmt.Sprintf("; the outbox has yet to save %s", formatCount(progress.Queued, "write"))
	}
	if progress.Refused > 0 {
		text += fmt.Sprintf(`; the outbox keeps %s, so save or discard them with "cairn outbox"`, formatCount(progress.Refused, "refused write"))
	}
	if progress.Unreadable > 0 {
		text += fmt.Sprintf("; the disk fails to read %d, so bring another holder into reach", progress.Unreadable)
	}
	if progress.Doubted > 0 {
		text += fmt.Sprintf(`; %d may be outdated by news that has yet to come, see "cairn status"`, progress.Doubted)
	}
	switch {
	case progress.Outsiders > progress.Full || progress.Left == progress.Refused:
		return text
	case progress.Full > 0:
		return text + `; the devices in reach have no room for more copies, so find others, or carry them with "cairn export"`
	case progress.Leaving > 0:
		return text + "; the devices in reach hand over too, are low or have no sound disk, so find one that stays, or restart one that is to stay after all"
	case len(to) > 0:
		return text + `; no device named by --to is in reach; "cairn status" lists those that are`
	}
	return text + "; no other group is in reach, so find one, or name devices that stay with --to"
}

func missingFrom(progress client.Handover) error {
	if len(progress.Missing) == 0 {
		return nil
	}
	return fmt.Errorf("among them: %s", strings.Join(progress.Missing, ", "))
}
