package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/storage/disk"
)

type retireOptions struct {
	client.Retiring
	incident, out, order string
}

func init() {
	var o retireOptions
	var olderThan waitFlag
	var command *cobra.Command
	command = addClientCommand(&cobra.Command{
		Use:   "retire [--older-than TIME] [--owner DEVICE]... [--prefix PREFIX] [--yes --incident DIR]",
		Short: "Leave what is over to the bases, so that handhelds drop it",
		Long: `Asks a base what an order would retire, and shows that. With --yes it signs the
order and gives it to that base, which tells all devices.

It needs two bases that are enrolled as NAME@all and linked to each other, and
counts only for versions that both have pinned. It spares the board's records,
urgent items, follow-ups, TAK markers, queued writes, later edits, and what
"cairn keep" has selected on that base, such as maps. Handhelds then drop the
other names and bodies. A read there has a base bring the item back, and is
"archived" if none is in reach.

--out also writes the order to a file. At a site with no link, give that to any
device with --order.`,
		Example: "  cairn retire --older-than 24h\n  cairn retire --older-than 24h --yes --incident incident\n" +
			"  cairn retire --owner crew1-ada --owner crew1-bo --stand-down --yes --incident incident\n  cairn retire --order monday.order",
		Args: cobra.NoArgs,
	}, func(s *session, _ []string) error {
		switch o.OlderThan = time.Duration(olderThan); {
		case o.order != "":
			return s.giveOrderFile(o.order)
		case len(o.Owners) == 0 && o.Prefix == "" && !command.Flags().Changed("older-than"):
			return badInput(errors.New("say what to retire, with --older-than, --owner or --prefix"))
		case o.StandDown && len(o.Owners) == 0:
			return badInput(errors.New("--stand-down needs each device that has gone home, with --owner"))
		case o.Final && o.incident == "", !o.Final && o.out != "":
			return badInput(errors.New("signing an order takes both --yes and --incident"))
		}
		return s.retire(o)
	})
	flags := command.Flags()
	flags.Var(&olderThan, "older-than", "only versions that were written at least this long ago, such as 24h")
	flags.StringArrayVar(&o.Owners, "owner", nil, "only this `device`'s items; may be repeated")
	flags.StringVar(&o.Prefix, "prefix", "", "only names that start so, after their owner")
	flags.BoolVar(&o.StandDown, "stand-down", false, "say that those devices have gone home, and are not lost")
	flags.BoolVar(&o.Final, "yes", false, "sign the order and send it")
	flags.StringVar(&o.incident, "incident", "", "the incident's `folder`")
	flags.StringVar(&o.out, "out", "", "also write the order to this `file`")
	flags.StringVar(&o.order, "order", "", "give the device the order in this `file`")
	for _, other := range []string{"older-than", "owner", "prefix", "stand-down", "yes", "incident", "out"} {
		command.MarkFlagsMutuallyExclusive("order", other)
	}
}

func (s *session) retire(o retireOptions) error {
	sign := func(text []byte) []byte { return text }
	if o.Final {
		incident, err := loadIncident(o.incident)
		if err != nil {
			return err
		}
		if err := s.checkOffice(incident); err != nil {
			return err
		}
		sign = incident.SignOrder
	}
	if _, err := os.Lstat(o.out); o.out != "" && err == nil {
		return badInput(fmt.Errorf("%s exists, and --out never overwrites a file", o.out))
	}
	stop := s.waiting("the two bases to confirm each version")
	draft, err := s.DraftOrder(s.ctx, o.Retiring)
	if stop(); err != nil {
		return err
	}
	var keeps []client.Plan
	if draft.Spared.Kept > 0 {
		if keeps, err = s.Keeps(s.ctx); err != nil {
			return err
		}
	}
	text, outcome := draft.Text, "Nothing has changed. To retire them, add --yes --incident DIR. To spare some, such as maps, first give this base a keep of them."
	if text != nil {
		signed := sign(text)
		if _, err := s.Retire(s.ctx, signed); err != nil {
			return err
		}
		if outcome = fmt.Sprintf("Order %d is signed, and %s tells all devices.", draft.Order, draft.Bases[0]); o.out != "" {
			write := func(file io.Writer) error {
				_, err := file.Write(signed)
				return err
			}
			if err = disk.Create(o.out, write); err != nil {
				err = fmt.Errorf("the order counts, but --out has failed: %w", err)
			}
		}
	} else if draft.Versions == 0 && (o.Final || !o.StandDown) {
		if outcome = "There is nothing to retire, and nothing has changed."; draft.Spared != (schema.Spared{}) {
			outcome = "All that is selected is spared, and nothing has changed."
		}
	}
	draft.Text = nil
	return errors.Join(s.report(draft, "%s%s", describeDraft(draft, keeps, o, text != nil), outcome), err)
}

// checkOffice comes before the draft, since the bases count on any final one being signed.
func (s *session) checkOffice(incident *identity.Incident) error {
	status, err := s.Status(s.ctx)
	if err == nil && status.IncidentID != incident.ID {
		return badInput(fmt.Errorf("nothing is retired, since %w", retirement.ErrNotOffice))
	}
	return err
}

func describeDraft(d client.Draft, keeps []client.Plan, o retireOptions, signed bool) string {
	var text strings.Builder
	verb := "Would retire"
	if signed {
		verb = "Retired"
	}
	if d.Versions > 0 {
		fmt.Fprintf(&text, "%s %s (%s) and %s of %s, which %s keep:\n", verb, formatCount(d.Versions-d.Deletions, "item"), formatBytes(d.Bytes),
			formatCount(d.Deletions, "deletion"), formatCount(d.Owners, "owner"), strings.Join(d.Bases, " and "))
	}
	for _, name := range d.Examples {
		fmt.Fprintf(&text, "  %s\n", name)
	}
	if more := d.Versions - d.Deletions - len(d.Examples); more > 0 {
		fmt.Fprintf(&text, "  and %d more\n", more)
	}
	spared := func(count int, why string) {
		if count > 0 {
			fmt.Fprintf(&text, "Spared, %s: %d\n", why, count)
		}
	}
	spared(d.Spared.Records, "as victims, hazards or worksites on the board (record/...), urgent items, follow-ups or TAK markers")
	spared(d.Spared.Kept, "as this base keeps them")
	for _, keep := range keeps {
		fmt.Fprintf(&text, "  Its keep of %s ends with: cairn keep --stop --id %s\n", describeSelection(keep), keep.ID)
	}
	spared(d.Spared.Unconfirmed, "as not yet confirmed by both bases")
	if spared(d.Spared.Displaced, "until their displaced versions are discarded"); o.StandDown {
		fmt.Fprintf(&text, "Gone home: %s\n", strings.Join(o.Owners, ", "))
	}
	return text.String()
}

func (s *session) giveOrderFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return badInput(err)
	}
	defer file.Close()
	signed, err := io.ReadAll(io.LimitReader(file, retirement.MaxBytes+1))
	if err != nil {
		return badInput(err)
	}
	result, err := s.Retire(s.ctx, signed)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return s.report(result, "Took order %d. This device tells all that it meets.", result.Order)
}
