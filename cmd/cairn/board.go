package main

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
)

type boardOptions struct {
	client.Selection
	wait  waitFlag
	asCSV bool
}

func init() {
	o := boardOptions{wait: waitFlag(schema.DefaultWait)}
	command := addClientCommand(&cobra.Command{
		Use:   "board [victim | hazard | worksite]",
		Short: "Count and list victims, hazards and worksites by status and sector",
		Long: `Gives every record that this device has heard of, with its present status. It exits 3
if some could not be read: those are listed too, and their sector is not known.
So is a record that is dealt with here, if you have seen a later word on it.`,
		Example:   "  cairn board victim --near me --within 1000\n  cairn board --csv > board.csv",
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: kindNames(),
	}, o.run)
	flags := command.Flags()
	addSelectionFlags(flags, &o.Owner, &o.Near, &o.WithinM)
	flags.Var(&o.wait, "wait", "how long to wait for records that are not on this device")
	flags.BoolVar(&o.asCSV, "csv", false, "print the records for a spreadsheet")
	command.MarkFlagsMutuallyExclusive("csv", "json")
}

func kindNames() (names []string) {
	for _, kind := range board.Kinds {
		names = append(names, kind.Name)
	}
	return names
}

func (o *boardOptions) run(s *session, args []string) error {
	if len(args) > 0 {
		o.Prefix = schema.RecordPrefix + args[0] + "/"
	}
	s.floors.risen = map[client.ItemID]rise{}
	b, err := s.Board(s.ctx, o.Selection, o.wait.option())
	answered := time.Now()
	switch {
	case err != nil:
		s.noteRisenUndelivered()
		return err
	case o.asCSV && isTerminal(s.rawOut):
		err = board.WriteCSV(s.out, b)
	case o.asCSV:
		err = board.WriteCSV(s.rawOut, b)
	case s.asJSON:
		err = printJSON(s.out, b)
	default:
		err = s.printBoard(b)
	}
	if err == nil {
		s.noteQueuedOn(b, answered)
		s.noteDeliveredOn(b)
		s.noteEarlierOn(b)
	} else {
		s.noteRisenUndelivered()
	}
	if b.Behind {
		fmt.Fprintln(s.log, describeBehind(b.OtherSites))
	}
	if b.Unplaced > 0 {
		fmt.Fprintln(s.log, describeUnplaced(b.Unplaced))
	}
	if unread := b.Missing + b.Broken; err == nil && unread > 0 {
		return exitError{exitUnreachable, fmt.Errorf("%s could not be read, so the counts may be too low", formatCount(unread, "record"))}
	}
	return err
}

func (s *session) printBoard(b client.Board) error {
	if len(b.Records) == 0 {
		return s.report(b, "This device knows of no such record. Crews out of reach may know more.")
	}
	oneLine := func(text string) string { return cmp.Or(strings.Join(strings.Fields(text), " "), "-") }
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "KIND\tSECTOR\tSTATUS\tRECORDS\tPEOPLE")
	for _, c := range b.Counts {
		doubt := ""
		if c.Uncounted > 0 {
			doubt = fmt.Sprintf(" or more  (not known for %s)", formatCount(c.Uncounted, "record"))
		}
		if c.BeforeEdit > 0 {
			doubt += fmt.Sprintf("  (%s edited since)", formatCount(c.BeforeEdit, "record"))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d%s\n", c.Kind, oneLine(c.Sector), c.Status, c.Records, c.People, doubt)
	}
	fmt.Fprintln(table, "\nRECORD\tSECTOR\tSTATUS\tBY\tAGE\tUSNG\tNOTE")
	for _, r := range b.Records {
		fields, said, doubts := cmp.Or(r.Fields, &client.RecordFields{}), r.Present, ""
		if all := board.Doubts(r); all != nil {
			doubts = "(" + strings.Join(all, "; ") + ") "
		}
		fmt.Fprintf(table, "%s/%s\t%s\t%s\t%s\t%s\t%s\t%s\n", r.Owner, r.Name, oneLine(fields.Sector), said.Status, said.By,
			formatItemAge(said.AgeMs, said.AgeAtLeast, said.AgeGuessed), oneLine(r.USNG), oneLine(doubts+fields.Note))
	}
	return table.Flush()
}
