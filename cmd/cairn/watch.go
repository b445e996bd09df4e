package main

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

func init() {
	var filter client.Filter
	var since string
	command := addClientCommand(&cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print versions, deletions and bodies as they come",
		Long:  "Prints a line for each version and deletion, and \"arrived\" when a body comes after its news,\nuntil interrupted. It outlasts a restart of the device, and prints no version below one that you have seen.",
		Args:  cobra.MaximumNArgs(1),
	}, func(s *session, args []string) error {
		filter.Prefix = strings.Join(args, "")
		for page := range s.List(s.ctx, client.Query{Filter: filter, Limit: 1}) { // Watch reports any error
			if page.UnknownOwner {
				fmt.Fprintln(s.log, "Nothing may come:", describeUnknown(filter.Owner))
			} else if page.OtherSites != "" {
				fmt.Fprintln(s.log, describeBehind(page.OtherSites))
			}
		}
		if isTerminal(s.rawLog) {
			fmt.Fprintln(s.log, "Watching; Ctrl-C ends it.")
		}
		for event, err := range s.Watch(s.ctx, filter, since) {
			if err == nil {
				err = s.printEvent(event)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	command.Flags().StringVar(&filter.Owner, "owner", "", "only this `device`'s items")
	command.Flags().StringVar(&since, "since", "", "go on from the `cursor` of a listing or event, as --json gives it")
}

func (s *session) printEvent(event client.Event) (err error) {
	switch {
	case event.Kind == client.EventLost:
		fmt.Fprintln(s.log, "The device has stopped answering; still trying.")
	case s.asJSON:
		err = json.NewEncoder(s.out).Encode(event)
	case event.Item == nil:
		_, err = fmt.Fprintln(s.out, "reset    changes may have been missed: list again")
	case event.AgeAtLeast:
		_, err = fmt.Fprintf(s.out, "%-7s  %d  %s  (%s old)\n", event.Kind, event.Version, describeItem(*event.Item), formatBound(event.AgeMs, true))
	default:
		_, err = fmt.Fprintf(s.out, "%-7s  %d  %s\n", event.Kind, event.Version, describeItem(*event.Item))
	}
	return err
}
