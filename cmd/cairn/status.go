package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
)

func init() {
	addClientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the device's group, neighbours, storage and risks",
		Args:  cobra.NoArgs,
	}, func(s *session, _ []string) error {
		status, err := s.Status(s.ctx)
		if err != nil {
			return err
		}
		if s.asJSON {
			return printJSON(s.out, status)
		}
		table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
		printDevice(table, status)
		printLinks(table, status.Links)
		printNeighbours(table, status)
		printFurtherDevices(table, status)
		return table.Flush()
	})
}

func printDevice(out io.Writer, status client.Status) {
	row := func(label, format string, args ...any) { fmt.Fprintf(out, label+"\t"+format+"\n", args...) }
	storage, catalog, position := status.Storage, "level with its neighbours'", "none"
	if status.Behind {
		catalog = "BEHIND: it may lack news"
	}
	if status.Place != nil {
		position = status.Place.String()
	}
	var airtime []string
	for _, purpose := range slices.Sorted(maps.Keys(status.Airtime)) {
		airtime = append(airtime, fmt.Sprintf("%s %.2f s", purpose, status.Airtime[purpose]))
	}
	row("device", "%s, of incident %s", status.Device, status.Incident)
	row("hearing", "%s", status.Hearing)
	if status.Strangers > 0 {
		row("strangers", "%s in range, revoked or of another incident, on the same channel", formatCount(status.Strangers, "device"))
	}
	row("group", "%s", strings.Join(status.Group, ", "))
	row("position", "%s", position)
	row("catalog", "%s, %s", formatCount(storage.Items, "item"), catalog)
	row("holding", "%s, %s for others, %s of %s", formatCount(storage.Copies, "item"), formatCount(storage.Backups, "backup"),
		formatBytes(storage.UsedBytes), formatBytes(storage.BudgetBytes))
	row("only here", "%s, %s", formatCount(status.AtRisk.Device.Items, "item"), formatBytes(status.AtRisk.Device.Bytes))
	row("only in group", "%s, %s", formatCount(status.AtRisk.Group.Items, "item"), formatBytes(status.AtRisk.Group.Bytes))
	if status.Battery != nil {
		row("battery", "%s", describeBattery(*status.Battery))
	}
	if status.LAN != nil {
		row("lan", "%s", describeLAN(status.LAN))
	}
	if status.Base != nil {
		fetched := "everything"
		if item.HomeOf(status.Device) != "" {
			fetched = "all that its site hears of"
		}
		row("base", "it fetches %s, and lacks %s", fetched, formatCount(status.Base.Lacking, "item"))
	}
	row("outbox", "%s", formatCount(storage.Queued, "write"))
	row("channel", "%.3g Mbit/s", float64(status.BitsPerSecond)/1e6)
	row("airtime", "%s", strings.Join(airtime, ", "))
	if status.Releases.Own > 0 { // an earlier node tells none
		row("release", "%d", status.Releases.Own)
	}
	if behind := status.Releases.Behind; len(behind) > 0 {
		row("upgrade", "%s behind release %d: %s", formatCount(len(behind), "device"), status.Releases.Latest, strings.Join(behind, ", "))
	}
	if r := status.Retirement; r != nil {
		row("retired", "order %d; %s kept here, %d of them until two bases answer", r.Order, formatCount(r.Kept, "retired version"), r.Unconfirmed)
	}
	if r := status.AtRest; r != nil {
		checked := fmt.Sprintf("all found sound within the last %s", formatAge(r.ReadWithinMs))
		if r.Unread > 0 {
			checked = fmt.Sprintf("%d yet to be read back since the start", r.Unread)
		}
		row("at rest", "%s (%s) left to the bases; %s", formatCount(r.Versions, "version"), formatBytes(r.Bytes), checked)
	}
	for _, r := range status.Revoked {
		row("revoked", "%s, up to generation %d", r.Device, r.Generation)
	}
	for _, risk := range status.Risks {
		row("RISK", "%s", risk)
	}
	if len(status.Displaced) > 0 {
		row("displaced", `%s; see "cairn displaced"`, formatCount(len(status.Displaced), "version"))
	}
}

func describeBattery(b client.Battery) string {
	var parts []string
	if b.Percent != nil {
		parts = append(parts, fmt.Sprintf("%d%%", *b.Percent))
	}
	if b.Charging {
		parts = append(parts, "on outside power")
	} else if b.LeftMs != nil {
		parts = append(parts, formatAge(*b.LeftMs)+" left")
	}
	if b.Low {
		parts = append(parts, "LOW: it hands over")
	}
	return strings.Join(parts, ", ")
}

func printNeighbours(out io.Writer, status client.Status) {
	neighbours := status.Neighbours
	if len(neighbours) > 0 {
		fmt.Fprintln(out, "\nNEIGHBOUR\tGROUP\tHEARD FOR\tQUALITY\tUP\tLASTS 5 MIN\tDISTANCE\tRELATIVE SPEED\tBATTERY\tLAST PLACE")
	}
	slices.SortFunc(neighbours, func(a, b client.Neighbour) int { return strings.Compare(a.Name, b.Name) })
	for _, n := range neighbours {
		group, movement := "other", "-\t-"
		if n.Member {
			group = "ours"
		}
		if n.OneWay {
			group = "ONE WAY"
		}
		if n.Movement != nil {
			movement = fmt.Sprintf("%.0f m\t%.1f m/s", n.Movement.DistanceM, n.Movement.RelativeSpeed)
		}
		var device client.Device
		if i := slices.IndexFunc(status.Devices, func(d client.Device) bool { return d.Name == n.Name }); i >= 0 {
			device = status.Devices[i]
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%.0f%%\t%.0f%%\t%.0f%%\t%s\t%s\t%s\n", n.Name, group, formatAge(n.AgeMs), 100*n.Quality, 100*n.UpShare, 100*n.Lasts, movement, lastBattery(device), lastPlace(device))
	}
}

// printFurtherDevices lists those that are not neighbours, the longest silent first.
func printFurtherDevices(out io.Writer, status client.Status) {
	devices := slices.DeleteFunc(status.Devices, func(d client.Device) bool {
		return slices.ContainsFunc(status.Neighbours, func(n client.Neighbour) bool { return n.Name == d.Name })
	})
	silence := func(d client.Device) int64 { return *cmp.Or(d.HeardMs, new(int64(math.MaxInt64))) }
	slices.SortStableFunc(devices, func(a, b client.Device) int { return cmp.Compare(silence(b), silence(a)) })
	if len(devices) > 0 {
		fmt.Fprintln(out, "\nOTHER DEVICE\tLAST HEARD OF\tBATTERY\tLAST PLACE")
	}
	for _, d := range devices {
		heard := "not since this device started"
		if d.HeardMs != nil {
			heard = formatAge(*d.HeardMs) + " ago"
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", d.Name, heard, lastBattery(d), lastPlace(d))
	}
}

func lastBattery(d client.Device) string {
	var parts []string
	if d.BatteryPercent != nil {
		parts = append(parts, fmt.Sprintf("%d%%", *d.BatteryPercent))
	}
	if d.BatteryLow {
		parts = append(parts, "LOW")
	}
	return cmp.Or(strings.Join(parts, " "), "-")
}

func lastPlace(d client.Device) string {
	if d.Place == nil {
		return "-"
	}
	age := formatAge(d.PlaceAgeMs)
	if d.PlaceAgeAtLeast {
		age = "at least " + age
	}
	return fmt.Sprintf("%.5f,%.5f, %s ago", d.Place.Lat, d.Place.Lon, age)
}
