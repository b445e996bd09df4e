package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

var (
	errNotDisplaced = badInput(errors.New(`give an item and its displaced version, as "cairn displaced" or "cairn get" shows them`))
	errNotKeptHere  = &client.Error{Kind: client.ErrNotFound, Detail: "This device has no such displaced body. Two devices keep each one, and their status lists it."}
)

type displacedOptions struct {
	file    string
	discard bool
}

func init() {
	var o displacedOptions
	command := addClientCommand(&cobra.Command{
		Use:   "displaced [OWNER/NAME VERSION]",
		Short: "List, print, save or clear bodies that their owner wrote over unseen",
		Long: `An owner that has lost its disk may write an item before it has got the earlier
version back. That version is then displaced: two devices keep it, within their
copy budgets, until somebody discards it. With an item this prints the body.

It is in CONFLICT with the item's version if nothing shows which was written later.
The owner settles that by saving the right text with "cairn put".

After a discard on any device, readers are no longer told. Another holder erases
its body only for a discard on the owner, or on that holder itself.`,
		Example: "  cairn displaced ada/block7/victims 1886402511823451\n  cairn displaced --out displaced.jsonl --discard",
		Args:    cobra.MaximumNArgs(2),
	}, o.run)
	command.Flags().StringVarP(&o.file, "out", "o", "", "save them in this new `file`, as one JSON object a line")
	command.Flags().BoolVar(&o.discard, "discard", false, "erase them here, and everywhere if this device is their owner")
}

func (o *displacedOptions) run(s *session, args []string) error {
	if o.discard && o.file == "" && len(args) == 0 {
		return badInput(errors.New("name the one to discard, or save them all first with --out FILE"))
	}
	chosen, err := s.chooseDisplaced(args, o.discard && o.file == "")
	switch {
	case err != nil:
		return err
	case o.file != "" || o.discard:
		return o.clear(s, chosen)
	case len(args) == 0:
		return s.listDisplaced(chosen)
	case s.asJSON:
		return s.writeDisplaced(s.out, chosen)
	}
	it := chosen[0]
	body, _, err := s.DisplacedBody(s.ctx, it.Owner, it.Name, it.Version)
	if err != nil {
		return err
	}
	return printBody(s.rawOut, body)
}

// chooseDisplaced returns the one that args name, or else all on this device.
func (s *session) chooseDisplaced(args []string, onlyDiscarding bool) ([]client.Item, error) {
	status, err := s.Status(s.ctx)
	if err != nil || len(args) == 0 {
		return status.Displaced, err
	}
	owner, name, _ := strings.Cut(args[0], "/")
	version, err := strconv.ParseUint(args[len(args)-1], 10, 64)
	if err != nil || len(args) < 2 {
		return nil, errNotDisplaced
	}
	stored, err := s.Entry(s.ctx, owner, name) // the device knows whom "me" and other spellings mean
	if err != nil {
		return nil, err
	}
	for _, it := range status.Displaced {
		if it.Owner == stored.Owner && it.Name == stored.Name && it.Version == version {
			return []client.Item{it}, nil
		}
	}
	if !onlyDiscarding {
		return nil, errNotKeptHere
	}
	return []client.Item{{Owner: owner, Name: name, Version: version}}, nil // other devices may keep it
}

func (s *session) listDisplaced(items []client.Item) error {
	if s.asJSON || len(items) == 0 {
		return s.report(map[string]any{"displaced": items}, "Nothing is displaced on this device.")
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BYTES\tAGE\tITEM\tVERSION")
	for _, it := range items {
		size := strconv.Itoa(int(it.Bytes))
		if it.Deleted {
			size = "deleted"
		}
		fmt.Fprintf(table, "%s\t%s\t%s/%s\t%d", size, formatItemAge(it.AgeMs, it.AgeAtLeast, it.AgeGuessed), it.Owner, it.Name, it.Version)
		if it.Conflict {
			top, err := s.Entry(s.ctx, it.Owner, it.Name)
			if err != nil {
				return err
			}
			fmt.Fprintf(table, "  in CONFLICT with %d, which readers get (age %s)", top.Version, formatItemAge(top.AgeMs, top.AgeAtLeast, top.AgeGuessed))
		}
		fmt.Fprintln(table)
	}
	err := table.Flush()
	if slices.ContainsFunc(items, func(it client.Item) bool { return it.Conflict }) {
		fmt.Fprintln(s.log, `In a CONFLICT either version may be the later. "cairn displaced OWNER/NAME VERSION" and "cairn get" print the two.`+"\n"+
			`To settle it, save the right text on its owner with "cairn put".`)
	}
	return err
}

func (s *session) writeDisplaced(out io.Writer, items []client.Item) error {
	for _, it := range items {
		body, contentType, err := s.DisplacedBody(s.ctx, it.Owner, it.Name, it.Version)
		if err != nil {
			return err
		}
		fields := map[string]any{
			"owner": it.Owner, "name": it.Name, "version": it.Version, "age_ms": it.AgeMs, "age_at_least": it.AgeAtLeast, "age_guessed": it.AgeGuessed,
			"place": it.Place, "extent": it.Extent, "urgent": it.Urgent, "same_as": it.SameAs, "deleted": it.Deleted, "revoked": it.Revoked,
		}
		addBodyJSON(fields, contentType, body)
		if err := json.NewEncoder(out).Encode(fields); err != nil {
			return err
		}
	}
	return nil
}

// clear discards nothing until the whole file is on the disk.
func (o *displacedOptions) clear(s *session, items []client.Item) error {
	stop := s.waiting("Working on " + formatCount(len(items), "displaced version"))
	defer stop()
	var saved, discarded int
	if o.file != "" {
		if err := createDurably(o.file, func(out io.Writer) error { return s.writeDisplaced(out, items) }); err != nil {
			return err
		}
		saved = len(items)
	}
	for ; o.discard && discarded < len(items); discarded++ {
		it := items[discarded]
		if err := s.DiscardDisplaced(s.ctx, it.Owner, it.Name, it.Version); errors.Is(err, client.ErrNotFound) && o.file == "" {
			return errNotDisplaced
		} else if err != nil {
			return s.failedOn(it.Owner, it.Name, err)
		}
	}
	stop()
	others, err := s.ownedByOthers(items[:discarded])
	if err != nil {
		return err
	} else if others > 0 {
		fmt.Fprintf(s.log, "Other holders still keep %s. To erase them there, discard them on their owner too.\n", formatCount(others, "version"))
	}
	return s.report(map[string]int{"written": saved, "discarded": discarded, "kept_elsewhere": others}, "%d written to the file, %d discarded.", saved, discarded)
}

func (s *session) ownedByOthers(items []client.Item) (count int, err error) {
	status, err := s.Status(s.ctx)
	for _, it := range items {
		if it.Owner != status.Device && it.Owner != client.Me {
			count++
		}
	}
	return count, err
}
