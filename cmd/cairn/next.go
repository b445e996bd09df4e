package main

import (
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/device/api/schema"
)

type nextOptions struct {
	planFlags
	stopFlags
	lasts waitFlag
}

func init() {
	o := nextOptions{lasts: waitFlag(schema.DefaultForecast)}
	command := addClientCommand(&cobra.Command{
		Use:   "next [PREFIX]",
		Short: "Tell the whole crew where it is going next",
		Long: `Tells every member that the crew will soon read the items that PREFIX, --owner and
--near select. They share them out and hold them, as far as their room allows, until the
forecast ends. With none of them it shows the forecasts. "cairn crew" says who the crew is.`,
		Example: "  cairn next --near 53.54,9.98 --wait 3m\n  cairn next block7/ --for 2h",
		Args:    cobra.MaximumNArgs(1),
	}, o.run)
	o.add(command.Flags(), "the crew has them all")
	o.addEmptyOK(command.Flags())
	o.addTo(command)
	command.Flags().Var(&o.lasts, "for", "how long the forecast lasts")
}

func (o *nextOptions) run(s *session, args []string) error {
	selects := o.selects(args)
	switch err := o.check(selects, o.wait > 0 || o.emptyOK || time.Duration(o.lasts) != schema.DefaultForecast); {
	case err != nil:
		return err
	case o.id != "":
		return s.reportStop(s.UnexpectID(s.ctx, o.id), "preparing for", o.id)
	case o.stop:
		return s.reportStop(s.Unexpect(s.ctx, o.Selection), "preparing for", o.Prefix)
	case !selects:
		forecasts, err := s.Forecasts(s.ctx)
		if err != nil {
			return err
		}
		return s.listPlans(schema.Forecasts{Next: forecasts}, forecasts, "There is no forecast.")
	}
	forecast, err := s.Expect(s.ctx, o.toGive(), o.lasts.option())
	if err != nil {
		return explainNoMatch(err)
	}
	return s.awaitPlan("The crew is preparing", forecast, o.planFlags, s.Forecasts, crewReady)
}
