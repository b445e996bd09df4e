package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/storage/disk"
)

type getOptions struct {
	client.ReadOptions
	wait  waitFlag
	file  string
	given func(flag string) bool
}

func init() {
	o := getOptions{wait: waitFlag(schema.DefaultWait)}
	command := addClientCommand(&cobra.Command{
		Use:   "get OWNER/NAME",
		Short: "Print an item's body",
		Long: `Prints an item's body, and its owner, version and age on stderr. It never gives
a version below one that you have seen before, on this device or another.`,
		Example: "  cairn get ada/block7/victims\n  cairn get base/maps/block7.png --older --out block7.png",
		Args:    cobra.ExactArgs(1),
	}, o.run)
	flags := command.Flags()
	o.given = flags.Changed
	flags.Var(&o.wait, "wait", "how long to wait for the radio; 0 asks this device alone. Unless this is given, a large body may take as long as it keeps coming")
	flags.BoolVar(&o.OlderOK, "older", false, "accept this device's last version if the newer one is out of reach")
	flags.BoolVar(&o.Preview, "preview", false, "of a large photo, fetch and give only a small JPEG")
	flags.Uint64Var(&o.Min, "min", 0, "accept nothing below this `version`")
	flags.Uint64Var(&o.Have, "have", 0, "print no body if the item is still at this `version`")
	flags.StringVarP(&o.file, "out", "o", "", "write the body to this `file`, which a failure leaves as it was")
}

func (o *getOptions) run(s *session, args []string) error {
	owner, name, _ := strings.Cut(args[0], "/")
	if owner == "" || name == "" {
		return badInput(fmt.Errorf("an item is OWNER/NAME, such as me/%s; \"cairn ls\" lists them", cmp.Or(owner, name, "note")))
	}
	if o.given("wait") {
		o.Wait = o.wait.option()
	}
	before := s.floorOfRecord(owner, name)
	stop := s.transferring("Waiting for "+args[0], owner, name, false)
	got, err := s.Get(s.ctx, owner, name, o.ReadOptions)
	if stop(); err == nil && o.Preview && got.Type == "" && !got.Unchanged {
		return fmt.Errorf("%s/%s is large, and has no preview", got.Owner, name)
	}
	if err != nil && !errors.Is(err, client.ErrDeleted) {
		return s.advise(args[0], s.failedOn(owner, name, err))
	}
	if err == nil {
		s.awaitDelivery(got, before)
	}
	followUps := s.followUpsOf(got)
	if s.asJSON {
		fields := versionJSON(got, err != nil)
		fields["follow_ups"] = followUps
		if err := printJSON(s.out, fields); err != nil {
			return err
		}
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%s/%s was %w by its owner: %s", got.Owner, name, client.ErrDeleted, describeVersion(got)), s.noteShown(got))
	}
	fmt.Fprintf(s.log, "%s/%s: owner %[1]s, %[3]s\n", got.Owner, name, describeVersion(got))
	s.tellFollowUps(followUps)
	if err := o.deliver(s, got); err != nil || o.Preview && !s.isWhole(got) { // no later write may count on a preview
		return err
	}
	return s.noteShown(got)
}

// isWhole reports whether a version is known to have come with all of its body.
func (s *session) isWhole(got client.Version) bool {
	listed, _ := s.Entry(s.ctx, got.Owner, got.Name) // which is empty if that fails
	return listed.Version == got.Version && listed.Bytes == len(got.Body)
}

func (o *getOptions) deliver(s *session, got client.Version) error {
	switch {
	case got.Unchanged:
		return nil
	case o.file != "":
		return disk.SetContent(o.file, got.Body)
	case s.asJSON:
		return nil
	}
	return printBody(s.rawOut, got.Body)
}

// advise adds what to try next to a failed read.
func (s *session) advise(asked string, err error) error {
	refusal, ok := errors.AsType[*client.Error](err)
	if ok && refusal.Reason == "only-older" {
		return fmt.Errorf("%w\nThe flag for that is --older, and the floor is the highest version that you have seen on any device", err)
	}
	if errors.Is(err, client.ErrUnreachable) {
		queued, _ := s.Outbox(s.ctx) // the advice can do without it
		for _, write := range slices.Backward(queued) {
			if !write.Delete && (asked == write.Owner+"/"+write.Name || asked == client.Me+"/"+write.Name) {
				where := "is on this device only"
				if write.MayBeSaved {
					where = "waits in the outbox"
				}
				return fmt.Errorf("%w\nA write of it %s: \"cairn outbox %d\" prints it", err, where, write.ID)
			}
		}
	}
	if ok && refusal.Reason == "unknown-item" {
		for page := range s.List(s.ctx, client.Query{Filter: client.Filter{Prefix: asked}, Limit: 1}) {
			if len(page.Items) > 0 && page.Items[0].Name == asked {
				return fmt.Errorf("%w\nThe owner comes first: did you mean %s/%s?", err, page.Items[0].Owner, asked)
			}
		}
	}
	return err
}

func describeVersion(v client.Version) string {
	text := fmt.Sprintf("version %d, age %s, checked %s ago", v.Version,
		formatItemAge(v.Age.Milliseconds(), v.AgeAtLeast, v.AgeGuessed), formatBound(v.Checked.Milliseconds(), v.CheckedAtLeast))
	if v.SupersededBy != 0 {
		text += fmt.Sprintf("; OUTDATED, superseded by version %d", v.SupersededBy)
	}
	if v.Conflict && v.Displaced == v.Version {
		text += "; in CONFLICT with another body under the same number, which other devices may give"
	} else if v.Conflict {
		text += fmt.Sprintf(`; in CONFLICT with version %d, which may be the later one: see "cairn displaced"`, v.Displaced)
	} else if v.Displaced != 0 {
		text += fmt.Sprintf(`; its owner wrote over version %d UNSEEN: see "cairn displaced"`, v.Displaced)
	}
	if v.Urgent {
		text += "; URGENT"
	}
	if v.Revoked {
		text += "; from a REVOKED device"
	}
	if v.Unchanged {
		text += "; unchanged"
	}
	return text
}

func versionJSON(v client.Version, deleted bool) map[string]any {
	fields := map[string]any{
		"owner": v.Owner, "name": v.Name, "version": v.Version,
		"age_ms": v.Age.Milliseconds(), "age_at_least": v.AgeAtLeast, "age_guessed": v.AgeGuessed,
		"checked_ms": v.Checked.Milliseconds(), "checked_at_least": v.CheckedAtLeast,
		"place": v.Place, "extent": v.Extent, "deleted": deleted, "unchanged": v.Unchanged, "superseded_by": v.SupersededBy, "revoked": v.Revoked, "urgent": v.Urgent, "displaced": v.Displaced, "conflict": v.Conflict, "same_as": v.SameAs,
	}
	if !deleted && !v.Unchanged {
		addBodyJSON(fields, v.Type, v.Body)
	}
	return fields
}

func addBodyJSON(fields map[string]any, contentType string, body []byte) {
	fields["type"], fields["bytes"], fields["base64"] = contentType, len(body), body
	if utf8.Valid(body) {
		fields["text"] = string(body)
	}
}
