package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// writeFlags are shared by put and rm.
type writeFlags struct {
	client.WriteOptions
	wait, settle waitFlag
	overwrite    bool
	startsAfresh bool // unless its user has had to do with the item, it goes over nothing but an empty one
	given        func(flag string) bool
}

func (w *writeFlags) add(flags *pflag.FlagSet) {
	w.wait, w.settle, w.given = waitFlag(schema.DefaultWait), waitFlag(client.DefaultSettle), flags.Changed
	flags.BoolVar(&w.Queue, "queue", false, "if no second device is in reach, keep it in this device's outbox until one is")
	flags.Var(&w.wait, "wait", "how long each try waits for a second device; a large body gets longer unless this is given")
	flags.Var(&w.settle, "settle", "how long to repeat an unconfirmed write")
	flags.Uint64Var(&w.IfVersion, "if-version", 0, "write only if the item is at this `version`")
	flags.StringVar(&w.IdempotencyKey, "key", "", "the idempotency `key` of an unconfirmed write, to settle it")
	flags.BoolVar(&w.FirstTry, "first-try", false, "the --key is your own, and has never been sent")
	flags.BoolVar(&w.overwrite, "overwrite", false, "write even if the item has changed since you last read or wrote it")
}

func (w *writeFlags) isRepeat() bool { return w.IdempotencyKey != "" && !w.FirstTry }

// check refuses the values that package client would take for a flag that was left out, as a script's unset variable gives them.
func (w *writeFlags) check(s *session, name string) error {
	switch {
	case w.given("key") && w.IdempotencyKey == "":
		return badInput(errors.New("--key is empty, so this would be a new write and not a repeat"))
	case w.given("if-version") && w.IfVersion == 0:
		return s.failedOn(client.Me, name, &client.Error{Kind: client.ErrConditionFailed, Detail: "No item is at version 0. put --if-absent asks for a new item."})
	}
	return nil
}

func (w *writeFlags) options() client.WriteOptions {
	options := w.WriteOptions
	options.Wait, options.Settle = w.wait.option(), w.settle.option()
	if !w.given("wait") {
		options.Wait = 0 // which gives a large body longer
	}
	return options
}

// ownName returns the name that a person means by NAME, me/NAME or THIS-DEVICE/NAME. It refuses
// ANOTHER-DEVICE/NAME, which would otherwise make a look-alike and leave the real item as it was.
func (s *session) ownName(given string) (string, error) {
	first, rest, hasSlash := strings.Cut(given, "/")
	if !hasSlash || first == "" {
		return given, nil
	}
	status, err := s.Status(s.ctx)
	if err != nil || first == client.Me || item.Look(first) == item.Look(status.Device) {
		return rest, err
	}
	isDevice := slices.Contains(status.Group, first) ||
		slices.ContainsFunc(status.Neighbours, func(n client.Neighbour) bool { return n.Name == first })
	for page, err := range s.List(s.ctx, client.Query{Filter: client.Filter{Owner: first}, Limit: 1}) {
		if err != nil {
			return "", err
		}
		isDevice = isDevice || len(page.Items) > 0
	}
	if isDevice {
		return "", badInput(fmt.Errorf("%[1]s looks like an item of device %[2]s, which only its owner can change, and this device is %[4]s\n"+
			"To add a follow-up, put %[3]s/@%[2]s/LABEL. For an item of your own by that name, say me/%[1]s", given, first, rest, status.Device))
	}
	return given, nil
}

// reportWrite says how a write ended; done is "Saved" or "Deleted".
func (s *session) reportWrite(done string, written client.Written, err error) error {
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case written.Version != 0:
		return errors.Join(s.report(written, "%s", describeWrite(done, written)), err, s.floors.unkept())
	case written.Queued != nil && written.Queued.State == schema.StateRefused:
		kind := client.ErrNotSaved
		if written.Queued.MayBeSaved {
			kind = client.ErrUnconfirmed
		}
		return s.failedOn(written.Owner, written.Name, &client.Error{Kind: kind, Reason: written.Queued.Reason, Detail: written.Queued.Detail})
	case err == nil:
		return s.report(written, "%s", describeWrite(done, written))
	case written.Owner == "":
		return err
	}
	err = s.failedOn(written.Owner, written.Name, err)
	switch {
	case refused && refusal.Kind == client.ErrUnconfirmed && !refusal.IsFinal():
		return fmt.Errorf("%w\nTo settle it, repeat the command with --key %s", err, refusal.IdempotencyKey)
	case refused && refusal.Reason == schema.ReasonOrderUnknown && schema.MadeAt(refusal.IdempotencyKey).IsZero():
		return fmt.Errorf("%w\nA new write with a key of your own takes --first-try, and a key that has never been sent", err)
	case refused && (refusal.Reason == "alone" || refusal.Kind == schema.Queued):
		return fmt.Errorf("%w\n--queue keeps it in this device's outbox until it can be saved", err)
	}
	return err
}

func describeWrite(done string, written client.Written) string {
	if written.Dropped {
		return fmt.Sprintf("Removed %s/%s from the outbox; it was never published", written.Owner, written.Name)
	}
	if written.Queued != nil && written.Queued.MayBeSaved {
		return fmt.Sprintf("Queued %s/%s UNCONFIRMED: another device may have it, and this one keeps trying", written.Owner, written.Name)
	}
	if written.Queued != nil {
		return fmt.Sprintf("Queued %s/%s ON THIS DEVICE ONLY, until a neighbour appears", written.Owner, written.Name)
	}
	told := fmt.Sprintf("%s %s/%s on two devices, as version %d", done, written.Owner, written.Name, written.Version)
	if written.Conflict {
		told += `, IN CONFLICT with a version that you have not seen, which "cairn displaced" lists`
	}
	return told
}
