package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/device/api/schema"
)

func init() {
	var discard bool
	command := addClientCommand(&cobra.Command{
		Use:   "outbox [ID]",
		Short: "Show the queued writes, which no other device has confirmed",
		Long:  "Lists the writes made with --queue that are not yet saved. With ID it prints that write's body.",
		Args:  cobra.MaximumNArgs(1),
	}, func(s *session, args []string) error {
		if len(args) == 0 && !discard {
			return s.listOutbox()
		}
		id, err := strconv.ParseUint(strings.Join(args, ""), 10, 64)
		if err != nil {
			return badInput(errors.New("give the ID of a write, as \"cairn outbox\" lists them"))
		}
		if discard {
			return s.discard(id)
		}
		body, err := s.QueuedBody(s.ctx, id)
		if err != nil {
			return err
		}
		if s.asJSON {
			return printJSON(s.out, map[string]any{"id": id, "base64": body})
		}
		return printBody(s.rawOut, body)
	})
	command.Flags().BoolVar(&discard, "discard", false, "remove the write from the outbox")
}

func (s *session) discard(id uint64) error {
	w, err := s.Withdraw(s.ctx, id)
	if err != nil {
		return err
	}
	what := fmt.Sprintf("the write of %s to", formatBytes(int64(w.Bytes)))
	if w.Delete {
		what = "the deletion of"
	}
	return s.report(map[string]any{"discarded": id, "write": w}, "Discarded %d: %s %s/%s, queued %s ago. %s", id, what, w.Owner, w.Name, formatItemAge(w.AgeMs, w.AgeAtLeast, w.AgeGuessed), w.Detail)
}

func (s *session) listOutbox() error {
	writes, err := s.Outbox(s.ctx)
	if err != nil {
		return err
	}
	if s.asJSON || len(writes) == 0 {
		return s.report(schema.Outbox{Writes: writes}, "The outbox is empty.")
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tAGE\tWRITE\tSTATE\tLAST TRY\tITEM")
	for _, w := range writes {
		what := formatBytes(int64(w.Bytes))
		if w.Delete {
			what = "deletion"
		}
		if w.MayBeSaved {
			w.State += ", may be saved"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s/%s\n", w.ID, formatItemAge(w.AgeMs, w.AgeAtLeast, w.AgeGuessed), what, w.State, cmp.Or(w.Reason, "-"), w.Owner, w.Name)
	}
	return table.Flush()
}
