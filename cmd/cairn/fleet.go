package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/identity"
)

func init() {
	var incidentDir string
	command := addClientCommand(&cobra.Command{
		Use:   "fleet",
		Short: "List every device of the incident, the worst first",
		Long: "List every device of the incident, the worst first, as far as this device has heard of them.\n" +
			"Word of other sites reaches only the devices at the ends of links, so ask one of those, such as the base.",
		Args: cobra.NoArgs,
	}, func(s *session, _ []string) error {
		if incidentDir != "" {
			if err := s.giveEnrolled(incidentDir); err != nil {
				return err
			}
		}
		fleet, err := s.Fleet(s.ctx)
		if err != nil {
			return err
		}
		if s.asJSON {
			return printJSON(s.out, fleet)
		}
		return printFleet(s.out, fleet)
	})
	command.Flags().StringVar(&incidentDir, "incident", "", "the incident's `folder`; the device is given its devices' names, and keeps them")
}

func (s *session) giveEnrolled(dir string) error {
	incident, err := loadIncident(dir)
	if err != nil {
		return err
	}
	names, err := identity.Enrolled(dir)
	if err != nil {
		return err
	}
	return s.SetEnrolled(s.ctx, incident.ID, names)
}

func printFleet(out io.Writer, fleet client.Fleet) error {
	buffered := bufio.NewWriter(out)
	fmt.Fprintf(buffered, "%s: %s.\n", formatCount(len(fleet.Devices), "device"), countStates(fleet.Devices))
	for _, risk := range fleet.Risks {
		fmt.Fprintln(buffered, "RISK", risk)
	}
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nDEVICE\tSTATE\tHEARD OF\tBATTERY\tRELEASE\tROOM\tQUEUED\tONLY THERE\tAS OF\tLAST PLACE\tRISKS")
	for _, d := range fleet.Devices {
		heard, battery, release, vitals := "never", "?", "?", "?\t?\t?\tnever"
		if d.HeardMs != nil {
			heard = formatAgo(*d.HeardMs, d.HeardAtLeast)
		}
		if d.Self {
			heard = "this device"
		}
		if d.BatteryPercent != nil {
			battery = fmt.Sprintf("%d%%", *d.BatteryPercent)
		}
		if d.Release != nil {
			release = strconv.Itoa(*d.Release)
		}
		if v := d.Vitals; v != nil {
			if vitals = fmt.Sprintf("%s\t%d\t%d\t%s", formatBytes(v.RoomBytes), v.Queued, v.OnlyHere, formatAgo(v.AgeMs, v.AgeAtLeast)); v.Charging {
				battery += " on power"
			}
		}
		place := lastPlace(client.Device{Place: d.Place, PlaceAgeMs: d.PlaceAgeMs, PlaceAgeAtLeast: d.PlaceAgeAtLeast})
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", d.Name, d.State, heard, battery, release, vitals, place, cmp.Or(strings.Join(d.Risks, " "), "-"))
	}
	return errors.Join(table.Flush(), buffered.Flush())
}

// countStates takes devices that are in the order of their states.
func countStates(devices []client.FleetDevice) string {
	var counts []string
	for from, at := 0, 1; at <= len(devices); at++ {
		if at == len(devices) || devices[at].State != devices[from].State {
			counts, from = append(counts, fmt.Sprint(at-from, " ", devices[from].State)), at
		}
	}
	return strings.Join(counts, ", ")
}

func formatAgo(ms int64, atLeast bool) string {
	if atLeast {
		return "at least " + formatAge(ms) + " ago"
	}
	return formatAge(ms) + " ago"
}
