//go:build linux

package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

// islandRows is how many stretches of time the table of islands has.
const islandRows = 12

type labTraceOptions struct {
	at, rangeM float64
	asJSON     bool
}

func init() { labCommand.AddCommand(labTraceCommand()) }

func labTraceCommand() *cobra.Command {
	var o labTraceOptions
	command := &cobra.Command{
		Use:   "trace FILE...",
		Short: "Describe the movement in BonnMotion, ns-2, ONE, GPX, EMANE or CSV files",
		Long: `Reads the files as one trace and reports link durations, relative speed,
spatial dependence and islands over time. The format is told from the content.`,
		Example: `  cairn lab trace crew/*.gpx --range 100
  cairn lab trace rescue.movements.gz --at 300`,
		Args: cobra.MinimumNArgs(1),
		RunE: o.run,
	}
	command.Flags().Float64Var(&o.at, "at", 0, "print device,x,y rows for this many `SECONDS` into the trace instead")
	command.Flags().Float64Var(&o.rangeM, "range", scenario.DefaultRadio().RangeM, "radio range in `METRES`; a good link is shorter than 70% of it")
	command.Flags().BoolVar(&o.asJSON, "json", false, "print JSON")
	return command
}

func (o *labTraceOptions) run(cmd *cobra.Command, files []string) error {
	if !(o.rangeM > 0 && o.rangeM <= mobility.MaxMetres && o.at >= 0 && o.at <= mobility.MaxSeconds) {
		return badInput(errors.New("want a --range above 0, and an --at from 0 to a year"))
	}
	trace, err := mobility.Read(cmd.ErrOrStderr(), files...)
	if err != nil {
		return badInput(err)
	}
	if cmd.Flags().Changed("at") {
		printAssumptions(cmd.ErrOrStderr(), trace.Notes)
		return o.printPositions(cmd.OutOrStdout(), trace.Movement)
	}
	d, err := trace.Describe(cmd.Context(), scenario.Radio{RangeM: o.rangeM}.GoodLinkM(), cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	if o.asJSON {
		return printJSON(cmd.OutOrStdout(), d)
	}
	return printTrace(cmd.OutOrStdout(), d)
}

func (o *labTraceOptions) printPositions(out io.Writer, m mobility.Movement) error {
	type position struct {
		Device int     `json:"device"`
		X      float64 `json:"x"`
		Y      float64 `json:"y"`
	}
	var rows []position
	millimetres := func(v float64) float64 { return float64(int64(math.Round(v*1000))) / 1000 }
	for device, path := range m {
		p := path.At(o.at)
		rows = append(rows, position{device, millimetres(p.X), millimetres(p.Y)})
	}
	if o.asJSON {
		return printJSON(out, rows)
	}
	buffered := bufio.NewWriter(out)
	fmt.Fprintln(buffered, "device,x,y")
	for _, row := range rows {
		fmt.Fprintf(buffered, "%d,%.3f,%.3f\n", row.Device, row.X, row.Y)
	}
	return buffered.Flush()
}

func printTrace(out io.Writer, d *mobility.Description) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "format\t%s\ndevices\t%d\nseconds\t%.1f\n", d.Format, d.Devices, d.Seconds)
	fmt.Fprintf(table, "area\t%.0f by %.0f m\nspeed\t%.2f m/s on average\n", d.WidthM, d.HeightM, d.Speed)
	fmt.Fprintf(table, "good links\t%d, shorter than %.4g m, sampled every %d s\n", d.Links.Count, d.LinkM, d.StepS)
	if l := d.Links; l.Count > 0 {
		fmt.Fprintf(table, "neighbours\t%.1f on average\n", d.Neighbours)
		fmt.Fprintf(table, "link duration\tmedian %d s, mean %.0f s; a tenth last %d s or less, a tenth %d s or more\n", l.Median, l.Mean, l.P10, l.P90)
		fmt.Fprintf(table, "relative speed\t%.2f m/s between neighbours\n", d.RelativeSpeed)
		fmt.Fprintf(table, "spatial dependence\t%.2f (1: neighbours move in step; 0: unrelated)\n", d.SpatialDependence)
	}
	fmt.Fprintln(table, "\nFROM SECOND\tISLANDS")
	from := 0
	for counts := range slices.Chunk(d.Islands, (len(d.Islands)+islandRows-1)/islandRows) {
		span := strconv.Itoa(slices.Min(counts))
		if slices.Max(counts) > slices.Min(counts) {
			span += fmt.Sprintf(" to %d", slices.Max(counts))
		}
		fmt.Fprintf(table, "%d\t%s\n", from, span)
		from += len(counts) * d.StepS
	}
	err := table.Flush()
	printAssumptions(out, d.Notes)
	return err
}

// printAssumptions escapes what is not printable, since a line may hold a file's name.
func printAssumptions(out io.Writer, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintln(out, "\nAssumed:")
	}
	for _, line := range lines {
		quoted := strconv.Quote(line)
		fmt.Fprintln(out, "-", quoted[1:len(quoted)-1])
	}
}
