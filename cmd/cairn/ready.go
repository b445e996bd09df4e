package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

func init() {
	var o planFlags
	command := addClientCommand(&cobra.Command{
		Use:   "ready [PREFIX]",
		Short: "Say how much of a place or prefix the crew could read if it left now",
		Long: `Counts the selected items that are on this device or on a member of its crew that
answers now, and exits 3 unless there are some and the crew has all. "cairn crew" says
who the crew is; without one only this device counts. It fetches nothing: "cairn next"
and "cairn keep" do. Its last line says how much of the whole incident the crew has.`,
		Example: "  cairn ready block7/\n  cairn ready --near 53.54,9.98 --wait 2m",
		Args:    cobra.MaximumNArgs(1),
	}, func(s *session, args []string) error {
		o.selects(args)
		return s.ready(o.Selection, time.Duration(o.wait))
	})
	o.add(command.Flags(), "the crew has them all")
}

func (s *session) ready(selection client.Selection, wait time.Duration) error {
	r, ready, err := pollUntil(s, wait, func() (client.Readiness, bool, error) {
		r, err := s.Ready(s.ctx, selection)
		return r, r.Ready, err
	}, describeReadiness)
	verdict := "NOT READY"
	if ready {
		verdict = "Ready"
	}
	if err == nil {
		err = s.report(r, "%s: %s", verdict, describeReadiness(r))
	}
	if err != nil {
		return err
	}
	s.qualify(r, true)
	// With no selection the verdict is about all of it, but for other sites that are out of reach.
	if !s.asJSON && r.Incident != nil && (selection != (client.Selection{}) || ready && r.Incident.Behind) {
		fmt.Fprintln(s.out, describeIncident(r))
	}
	switch {
	case r.Items == 0:
		return exitError{exitUnreachable, errNoMatch}
	case !ready:
		return s.nameMissing(r)
	}
	return nil
}

// describeIncident rounds down, so that only all of it is 100%.
func describeIncident(r client.Readiness) string {
	all, where := r.Incident, "here"
	if len(r.Crew) > 1 {
		where = "with the crew"
	}
	if all.Items == 0 {
		return "Whole incident: UNKNOWN, no item has been heard of"
	}
	counts := fmt.Sprintf("%d of %s %s, %s of %s", all.GroupItems, formatCount(all.Items, "item"), where, formatBytes(all.GroupBytes), formatBytes(all.Bytes))
	if all.Behind {
		return "Whole incident: UNKNOWN while news is missing; so far " + counts
	}
	return fmt.Sprintf("Whole incident: %d%%, %s", 100*all.GroupItems/all.Items, counts)
}
