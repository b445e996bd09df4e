package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

type keepOptions struct {
	planFlags
	stopFlags
	group bool
}

func init() {
	var o keepOptions
	command := addClientCommand(&cobra.Command{
		Use:   "keep [PREFIX]",
		Short: "Have the device or its crew fetch and hold items ahead of need",
		Long: `Has the device fetch and hold the items that PREFIX, --owner and --near select, now
and later, across restarts. With none of them it shows the progress of all that is kept.`,
		Example: "  cairn keep block7/ --wait 2m\n  cairn keep --near 53.54,9.98 --within 400 --group\n  cairn keep block7/ --stop",
		Args:    cobra.MaximumNArgs(1),
	}, o.run)
	o.add(command.Flags(), "all are on this device, or with --group on every member")
	o.addEmptyOK(command.Flags())
	o.addTo(command)
	command.Flags().BoolVar(&o.group, "group", false, "on every member of this device's crew, and any that joins")
}

func (o *keepOptions) run(s *session, args []string) error {
	selects := o.selects(args)
	options := client.KeepOptions{Selection: o.toGive(), Group: o.group}
	switch err := o.check(selects, o.group || o.wait > 0 || o.emptyOK); {
	case err != nil:
		return err
	case o.id != "":
		return s.reportStop(s.UnkeepID(s.ctx, o.id), "keeping", o.id)
	case o.stop:
		return s.reportStop(s.UnkeepItems(s.ctx, options), "keeping", o.Prefix)
	case !selects:
		keeps, err := s.Keeps(s.ctx)
		if err != nil {
			return err
		}
		return s.listPlans(schema.Keeps{Keeps: keeps}, keeps, "Nothing is kept.")
	}
	kept, err := s.KeepItems(s.ctx, options)
	if err != nil {
		return explainNoMatch(err)
	}
	return s.awaitPlan("Keeping", kept, o.planFlags, s.Keeps, eachHasAll)
}

func explainNoMatch(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return exitError{exitUnreachable, fmt.Errorf("%w\nIf it is meant for items to come, add --empty-ok", err)}
	}
	return err
}

// stopFlags end a keep or a forecast.
type stopFlags struct {
	stop bool
	id   string
}

func (f *stopFlags) addTo(command *cobra.Command) {
	command.Flags().BoolVar(&f.stop, "stop", false, "end the one that was given in the same words, or has --id")
	command.Flags().StringVar(&f.id, "id", "", "with --stop, the `ID` that the list shows")
	command.MarkFlagsMutuallyExclusive("stop", "wait")
}

func (f *stopFlags) check(selects, needsSelection bool) error {
	switch {
	case f.id != "" && (!f.stop || selects):
		return badInput(errors.New("--id goes with --stop alone"))
	case f.id == "" && !selects && (f.stop || needsSelection):
		return badInput(errors.New("these flags need a PREFIX, --owner or --near"))
	}
	return nil
}

func (s *session) reportStop(err error, doing, what string) error {
	if err != nil {
		return err
	}
	if what == "" {
		return s.report(map[string]string{"stopped": what}, "No longer %s those items", doing)
	}
	return s.report(map[string]string{"stopped": what}, "No longer %s %q", doing, what)
}
