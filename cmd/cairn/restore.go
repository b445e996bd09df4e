package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

type restoreOptions struct {
	client.Filter
	overwrite, vouch bool
	wait             waitFlag
}

// What became of an item.
const (
	restoreSaved = "saved"
	oneHolder    = "unconfirmed" // it is back, but perhaps on this device only
	unchanged    = "unchanged"
	retired      = "retired"     // the device has that very version, and an order of the office hides it
	exists       = "exists"      // it has another version, which can be read or is on its way
	unreachable  = "unreachable" // it has another version, which cannot
	nameTaken    = "name-taken"  // it is another device's, and this one has or had something else of that name
	noSubject    = "no-subject"  // it is another incident's follow-up, and its item has not been restored
	noName       = "no-name"     // the name that says where it is from cannot be made
	outdated     = "outdated"    // it is taken over, and so is a later version or deletion of it
	noFile       = "no-file"
	badFile      = "bad-file"    // it, or its entry in the index, is not as it was unpacked
	deleted      = "deleted"     // as in the export, and the device had an earlier version or has signed it anew
	notDeleted   = "not-deleted" // it still has one
	restoreFails = "failed"
	notTried     = "not-tried"
)

// restored is one item of an index, and what became of it.
type restored struct {
	client.Written
	Outcome string `json:"outcome"`
	Vouched bool   `json:"vouched,omitempty"` // a revoked key had signed it, and its new version is not flagged
	Was     string `json:"was,omitempty"`     // its name in the export, if it has another here

	exported    uint64 // its version in the index
	indexAt     int
	origin      origin // if it is taken over
	hasFile     bool   // of any version
	deletion    bool
	disputed    bool // in the export
	takenOver   bool // it was another device's, or is of another incident
	needsBackup bool // it was given back as its owner signed it, now or earlier
}

func init() {
	o := restoreOptions{wait: waitFlag(schema.DefaultWait)}
	command := addClientCommand(&cobra.Command{
		Use:   "restore DIR",
		Short: "Save the files of an unpacked export again",
		Long: `Brings back this device's items from the files that "cairn unpack" wrote, if they
are deleted, unknown, or lost with all their holders. They keep their types, places,
ages, urgency and follow-ups. To leave an item out, delete its file.

It leaves alone, and names, the items that have another version. It exits 3 if
such a version is out of reach, since the item then cannot be read. It exits 1 if
a file or its entry in the index is cut or changed, and leaves that one out. It also
brings back the export's deletions, and exits 1 if an item stays that one of them
had deleted.

Another incident's record gets its owner and incident added to its ID, as in
"7 (ada 3f9a1c20)", and a follow-up that is taken over gets a number. Later
exports edit and delete those. Restore the owner of a record before those who
followed it up. It exits 1 if it has to leave out an item of another device or
incident.`,
		Example: "  cairn restore shift1\n  cairn restore shift1 --owner crew1-ada --prefix victims/ --overwrite",
		Args:    cobra.ExactArgs(1),
	}, o.run)
	flags := command.Flags()
	flags.StringVar(&o.Owner, "owner", client.Me, "whose items to save as this `device`'s own")
	flags.StringVar(&o.Prefix, "prefix", "", "only items whose names start so")
	flags.BoolVar(&o.overwrite, "overwrite", false, "also write over items that exist, even if they are newer")
	flags.BoolVar(&o.vouch, "vouch", false, "also sign unchanged items again that are flagged as revoked, which clears the flag")
	flags.Var(&o.wait, "wait", "how long each try waits for a second device")
}

func (o *restoreOptions) run(s *session, args []string) error {
	s.floors.optional = true
	status, err := s.Status(s.ctx)
	if err != nil {
		return err
	}
	if o.Owner == client.Me {
		o.Owner = status.Device
	}
	root, err := os.OpenRoot(args[0])
	if err != nil {
		return badInput(fmt.Errorf("nothing was saved: %w; name a folder that \"cairn unpack\" wrote", err))
	}
	defer root.Close()
	stop := s.waiting("Reading the folder")
	folder, err := openUnpacked(s.ctx, root, o.Filter)
	if stop(); err != nil {
		return cmp.Or(s.ctx.Err(), badInput(fmt.Errorf("nothing was saved: %w", err)))
	}
	for _, it := range folder.items {
		it.Owner = status.Device
	}
	failure := (&restorer{restoreOptions: o, session: s, folder: folder, device: status}).restore()
	failure = cmp.Or(failure, reportRestored(s, folder))
	if s.asJSON {
		return errors.Join(failure, printJSON(s.out, map[string]any{"items": folder.items, "other_owners": folder.others}))
	}
	return failure
}

// reportRestored accounts for all that is in the folder. It fails if an item is left that cannot be read.
func reportRestored(s *session, folder *unpacked) error {
	names := map[string][]string{}
	var vouched, deletedHere, renamed, namesakes, disputed []string
	for _, it := range folder.items {
		if names[it.Outcome] = append(names[it.Outcome], it.Name); it.Outcome == restoreSaved && !s.asJSON {
			fmt.Fprintln(s.out, describeWrite("Saved", it.Written))
		}
		if it.deletion && it.Outcome == oneHolder {
			deletedHere = append(deletedHere, it.Name)
		}
		if it.Was != "" && it.Outcome == restoreSaved {
			renamed = append(renamed, it.Name)
		}
		if it.Outcome == nameTaken || it.Outcome == exists && it.takenOver && it.Was == "" {
			namesakes = append(namesakes, it.Name)
		}
		if it.disputed && it.Outcome == restoreSaved {
			disputed = append(disputed, it.Name)
		}
		if it.Vouched {
			vouched = append(vouched, it.Name)
		}
	}
	fmt.Fprintf(s.log, "%s: %d saved, %d unchanged, %d without a file, %d left.\n", formatCount(len(folder.items), "item"),
		len(names[restoreSaved]), len(names[unchanged])+len(names[retired])+len(names[outdated]), len(names[noFile]), len(names[restoreFails])+len(names[notTried])+len(names[unreachable])+len(names[exists])+len(names[badFile])+len(names[notDeleted])+len(names[nameTaken])+len(names[noSubject])+len(names[noName]))
	say := func(names []string, format string) {
		if len(names) > 0 {
			fmt.Fprintf(s.log, format+"\n", formatCount(len(names), "item"), firstFew(names))
		}
	}
	say(deletedHere, "Deleted, but perhaps on this device only: %s, %s.")
	say(slices.DeleteFunc(names[oneHolder], func(name string) bool { return slices.Contains(deletedHere, name) }), "Back, but perhaps on this device only: %s, %s.")
	say(names[retired], "Retired by the office, and left so: %s, %s. --overwrite saves them anew.")
	say(renamed, "Named after where they are from: %s, %s.")
	say(names[outdated], "Left out for a later version or deletion: %s, %s. --overwrite saves them anew.")
	say(names[noName], "NOT restored: %s whose new name would be too long, or needs the export to be unpacked again by this release: %s.")
	say(slices.DeleteFunc(names[exists], func(name string) bool { return slices.Contains(namesakes, name) }), "NOT restored: %s with another version, which --overwrite writes over: %s.")
	say(namesakes, "NOT restored: %s whose name this device has used, perhaps for something else: %s. Restore those on another device.")
	say(names[noSubject], "NOT restored: %s from another incident, following up what has not been restored here: %s. Restore what they follow, and repeat this.")
	say(names[deleted], "Deleted, as in the export: %s, %s.")
	say(names[noFile], "NOT restored: %s without a file: %s.")
	say(slices.DeleteFunc(slices.Clone(names[badFile]), func(name string) bool { return slices.Contains(folder.badEntries, name) }), "NOT restored: %s whose file is cut or changed: %s.")
	say(folder.badEntries, "NOT restored: %s whose entry in the index is changed: %s.")
	say(vouched, "Signed by a revoked key in the export, and now by this device, so no longer flagged: %s, %s. Check that the finder wrote none.")
	say(disputed, "NOT restored: the displaced versions of %s, which no export has: %s. What is back may be the wrong one, and need not be flagged.")
	if len(folder.others) > 0 {
		fmt.Fprintf(s.log, "NOT restored: the items of %s. Restore those on their own devices, or here with --owner.\n", firstFew(folder.otherOwners()))
	}
	if folder.unsigned && len(names[restoreSaved]) > 0 {
		fmt.Fprintln(s.log, "An earlier release unpacked this folder, and did not note which items are urgent. Unpacking the export again keeps that.")
	}
	if lost := names[unreachable]; len(lost) > 0 {
		return exitError{exitUnreachable, fmt.Errorf("NOT restored: %s with another version, which is out of reach: %s\n"+
			"If it is lost for good, --overwrite puts the export's in its place", formatCount(len(lost), "item"), firstFew(lost))}
	}
	if live := names[notDeleted]; len(live) > 0 {
		return fmt.Errorf("NOT deleted: %s that the export has a later deletion of: %s\ncairn rm deletes one anew, also above any later edit that is out of reach", formatCount(len(live), "item"), firstFew(live))
	}
	if len(names[badFile]) > 0 {
		return errors.New("not every file is as the export had it: unpack it again, or save an edited one with \"cairn put\"")
	}
	if left := len(namesakes) + len(names[noSubject]) + len(names[noName]); left > 0 {
		return fmt.Errorf("%s of another device or incident could not be taken over", formatCount(left, "item"))
	}
	if slices.ContainsFunc(folder.items, func(it *restored) bool { return it.Outcome == exists && it.takenOver }) {
		return errors.New("not all that is taken over is as the export has it: repeat the command once \"cairn status\" lists no unconfirmed write, or compare the items")
	}
	if len(disputed) > 0 {
		return fmt.Errorf("check %s that had another version: \"cairn displaced\" prints that on a device that holds it", formatCount(len(disputed), "item"))
	}
	if len(names[restoreSaved])+len(names[deleted]) > 0 {
		return s.floors.unkept()
	}
	return nil
}
