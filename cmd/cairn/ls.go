package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

const behindWarning = "This device's catalog is behind, so there may be items and versions that it has not heard of."

// The name goes last, so that rows line up without waiting for the last page.
const listRow = "%16v  %6v  %16s  %16s  %-5s  %s\n"

// Only a few pages are in memory at a time, so at Go's usual pace collecting would take a fifth of the time.
const listGCPercent = 300

func init() {
	var query client.Query
	var emptyOK bool
	var command *cobra.Command
	command = addClientCommand(&cobra.Command{
		Use:   "ls [PREFIX]",
		Short: "List the catalog",
		Long: `Lists the items whose names start with PREFIX, whoever owns them. CHECKED is how
long ago this device was known to be level with the owner. HERE is yes, group (a
device of the radio's group has it), older (only an older version is here) or no.
An item is left out, and named, if you have seen a later version than this device.

It exits 3 if no item at all has that PREFIX, --owner and --near.`,
		Example: "  cairn ls block7/\n  cairn ls --near me --search hazard\n  cairn ls --owner me",
		Args:    cobra.MaximumNArgs(1),
	}, func(s *session, args []string) error {
		if query.Prefix = strings.Join(args, ""); query.Limit < 0 {
			return badInput(errors.New("--limit cannot be negative"))
		}
		query.NotHeld = command.Flags().Changed("held") && !query.HeldOnly
		query.NotUrgent = command.Flags().Changed("urgent") && !query.UrgentOnly
		debug.SetGCPercent(listGCPercent)
		return s.list(query, emptyOK)
	})
	flags := command.Flags()
	addSelectionFlags(flags, &query.Owner, &query.Near, &query.WithinM)
	flags.StringVar(&query.Search, "search", "", "only items with all these `words` in their name or owner, in any case")
	flags.BoolVar(&query.HeldOnly, "held", false, "only items whose bytes are on this device; =false for the others")
	flags.BoolVar(&query.InGroupOnly, "in-group", false, "only items whose bytes are on this device or in the radio's group")
	flags.BoolVar(&query.UrgentOnly, "urgent", false, "only urgent items; =false for the others")
	flags.BoolVar(&query.NearestFirst, "nearest", false, "with --near, the nearest first")
	flags.IntVar(&query.Limit, "limit", 0, "list at most this many")
	flags.BoolVar(&emptyOK, "empty-ok", false, "succeed although no item matches")
}

func (s *session) list(query client.Query, emptyOK bool) error {
	var count atomic.Int64
	stop := func() {}
	if !isTerminal(s.rawOut) { // on a terminal the rows are the progress
		stop = showWaiting(s.rawLog, func() string { return fmt.Sprintf("%d items", count.Load()) })
	}
	defer stop()
	out, printItems := bufio.NewWriter(s.rawOut), printRows
	if s.asJSON {
		printItems = printJSONRows
	}
	var last client.Listing
	var outdated []string
	for page, err := range s.List(s.ctx, query) {
		outdated = append(outdated, page.Outdated...)
		if err == nil && len(page.Items) > 0 {
			err = printItems(out, page.Items, count.Load() == 0)
		}
		if err != nil {
			return err
		}
		count.Add(int64(len(page.Items)))
		page.Behind, page.OtherSites = page.Behind || last.Behind, cmp.Or(page.OtherSites, last.OtherSites)
		last = page
	}
	if err := printItems(out, nil, count.Load() == 0); err != nil { // an empty list has its start too
		return err
	}
	if stop(); last.Behind {
		fmt.Fprintln(s.log, describeBehind(last.OtherSites))
	}
	if len(outdated) > 0 {
		fmt.Fprintf(s.log, "Left out: %s of which you have seen a later version or a deletion: %s.\n", formatCount(len(outdated), "item"), firstFew(outdated))
	}
	if last.Unplaced > 0 {
		fmt.Fprintln(s.log, describeUnplaced(last.Unplaced))
	}
	if s.asJSON {
		leftOut := ""
		if query.Near != "" {
			leftOut = fmt.Sprintf(`"unplaced": %d, `, last.Unplaced)
		}
		if last.OtherSites != "" {
			leftOut += fmt.Sprintf(`"other_sites": %q, `, last.OtherSites)
		}
		if len(outdated) > 0 {
			names, _ := json.Marshal(outdated) // strings always encode
			leftOut += fmt.Sprintf(`"outdated": %s, `, names)
		}
		if _, err := fmt.Fprintf(s.out, "\n], %s\"behind\": %t, \"more\": %t, \"cursor\": %q}\n", leftOut, last.Behind, last.Next != "", last.Cursor); err != nil {
			return err
		}
	}
	if count.Load() > 0 || len(outdated) > 0 {
		return nil
	}
	if !s.asJSON {
		s.explainEmptyList(query)
	}
	if last.UnknownOwner {
		return exitError{exitUnreachable, errors.New(describeUnknown(query.Owner))}
	}
	if emptyOK {
		return nil
	}
	return s.checkSelected(query)
}

// Kept makes a long listing quick.
func (*commandFloors) Kept(incident string) (func(owner, name string) bool, error) {
	folder, err := userFloors{}.folder()
	if err != nil {
		return nil, err
	}
	return folder.Kept(incident)
}

// checkSelected fails if a query's selection has no item, which may be a slip. Its other filters may well leave none.
func (s *session) checkSelected(query client.Query) error {
	selection := client.Query{Filter: query.Filter, Near: query.Near, WithinM: query.WithinM, Limit: 1, BelowFloors: true}
	if selection.Filter == (client.Filter{}) && selection.Near == "" {
		return nil
	}
	for page, err := range s.List(s.ctx, selection) {
		if err != nil || len(page.Items) > 0 {
			return err
		}
	}
	return exitError{exitUnreachable, errors.New("nothing matches; --empty-ok says that this is expected")}
}

func describeUnknown(owner string) string {
	return fmt.Sprintf(`this device has never heard of %q; "cairn status" lists the devices that it has`, owner)
}

// printJSONRows prints an item a line, so that a large catalog is never all in memory.
func printJSONRows(out *bufio.Writer, items []client.Item, first bool) error {
	separator := ",\n"
	if first {
		out.WriteString(`{"items": [`)
		separator = "\n"
	}
	for _, it := range items {
		line, err := json.Marshal(it)
		if err != nil {
			return err
		}
		out.WriteString(separator + asText(string(line)))
		separator = ",\n"
	}
	return out.Flush()
}

func printRows(out *bufio.Writer, items []client.Item, first bool) error {
	if first && len(items) > 0 {
		fmt.Fprintf(out, listRow, "VERSION", "BYTES", "AGE", "CHECKED", "HERE", "ITEM")
	}
	for _, it := range items {
		here := "no"
		if it.Held {
			here = "yes"
		} else if it.Reach == schema.ReachGroup {
			here = "group"
		} else if it.HeldVersion != 0 {
			here = "older"
		}
		fmt.Fprintf(out, listRow, it.Version, it.Bytes, formatItemAge(it.AgeMs, it.AgeAtLeast, it.AgeGuessed), formatBound(it.CheckedMs, it.CheckedAtLeast), here, asText(describeItem(it)))
	}
	return out.Flush()
}

// describeItem gives an item's full name, and whatever its reader must not overlook.
func describeItem(it client.Item) string {
	text := it.Owner + "/" + it.Name
	if it.Conflict {
		text += fmt.Sprintf("  (in CONFLICT with version %d)", it.DisplacedVersion)
	} else if it.Displaced {
		text += "  (has a DISPLACED version)"
	}
	if it.Urgent {
		text += "  (URGENT)"
	}
	if it.Revoked {
		text += "  (may be from a REVOKED device)"
	}
	if it.Extent != nil {
		text += fmt.Sprintf("  (covers %s)", it.Extent)
	}
	return text + describeThread(it.Thread)
}

// explainEmptyList catches a prefix that starts with an owner, as get's argument does.
func (s *session) explainEmptyList(query client.Query) {
	io.WriteString(s.log, "This device knows of no such item.\n")
	if query.Owner != "" {
		return
	}
	query.Owner, query.Prefix, _ = strings.Cut(query.Prefix, "/")
	query.Limit = 1
	for page := range s.List(s.ctx, query) {
		if len(page.Items) > 0 && query.Owner != "" {
			fmt.Fprintf(s.log, "PREFIX is the start of a name, without the owner: try cairn ls --owner %s %s\n", query.Owner, query.Prefix)
		}
	}
}
