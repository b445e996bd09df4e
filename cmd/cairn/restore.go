package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/archive"
)

type restoreOptions struct {
	client.Filter
	overwrite bool
	wait      waitFlag
}

// restored is one item of an index, and what became of it.
type restored struct {
	client.Written
	Outcome string `json:"outcome"` // saved, exists, unchanged, no-file, failed or not-tried
	entry   archive.Entry
	body    []byte
}

func init() {
	o := restoreOptions{wait: waitFlag(schema.DefaultWait)}
	command := addClientCommand(&cobra.Command{
		Use:   "restore DIR",
		Short: "Save the files of an unpacked export again",
		Long: `Saves files that "cairn unpack" wrote as new versions of this device's items, with
their names, types and places. It brings back items that are deleted or unknown,
and leaves those that exist alone. To leave an item out, delete its file.`,
		Example: "  cairn restore shift1\n  cairn restore shift1 --owner crew1-ada --prefix victims/ --overwrite",
		Args:    cobra.ExactArgs(1),
	}, o.run)
	flags := command.Flags()
	flags.StringVar(&o.Owner, "owner", client.Me, "whose items to save as this `device`'s own")
	flags.StringVar(&o.Prefix, "prefix", "", "only items whose names start so")
	flags.BoolVar(&o.overwrite, "overwrite", false, "also write over items that exist, even if they are newer")
	flags.Var(&o.wait, "wait", "how long each try waits for a second device")
}

func (o *restoreOptions) run(s *session, args []string) error {
	status, err := s.Status(s.ctx)
	if err != nil {
		return err
	}
	if o.Owner == client.Me {
		o.Owner = status.Device
	}
	items, err := o.readFolder(args[0], status.Device)
	if err != nil {
		return badInput(fmt.Errorf("nothing was saved: %w", err))
	}
	failure := o.saveAll(s, items)
	counts := map[string]int{}
	for _, it := range items {
		if counts[it.Outcome]++; it.Outcome == "saved" && !s.asJSON {
			fmt.Fprintln(s.out, describeWrite("Saved", it.Written))
		}
	}
	fmt.Fprintf(s.log, "%s: %d saved, %d unchanged, %d without a file, %d left.\n",
		formatCount(len(items), "item"), counts["saved"], counts["unchanged"], counts["no-file"], counts["failed"]+counts["not-tried"])
	if counts["exists"] > 0 {
		fmt.Fprintf(s.log, "NOT restored: %s with another version in the catalog; --overwrite writes over those.\n", formatCount(counts["exists"], "item"))
	}
	if s.asJSON {
		return errors.Join(failure, printJSON(s.out, map[string]any{"items": items}))
	}
	return failure
}

// readFolder reads every file before any is saved. Of several versions of an item it takes the highest that has a body.
func (o *restoreOptions) readFolder(dir, device string) (items []*restored, _ error) {
	folder, err := os.OpenRoot(dir)
	if err != nil {
		return nil, fmt.Errorf("%w; name a folder that \"cairn unpack\" wrote", err)
	}
	defer folder.Close()
	index, err := archive.ReadIndex(folder)
	if err != nil {
		return nil, fmt.Errorf("%s is no folder as \"cairn unpack\" wrote it: %w", dir, err)
	}
	chosen, owners := map[string]archive.Entry{}, map[string]bool{}
	for _, e := range index {
		if !e.Deleted && hasPrefix(e.Name, o.Prefix) {
			if owners[e.Owner] = true; e.Owner == o.Owner && e.Version >= chosen[e.Name].Version {
				chosen[e.Name] = e
			}
		}
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("%s has no such item of %s; --owner can be one of %q", dir, o.Owner, slices.Sorted(maps.Keys(owners)))
	}
	for _, name := range slices.Sorted(maps.Keys(chosen)) {
		it := &restored{Written: client.Written{Owner: device, Name: name}, Outcome: "not-tried", entry: chosen[name]}
		if err := it.read(folder); err != nil {
			return nil, err
		}
		items = append(items, it)
	}
	return items, nil
}

func (it *restored) read(folder *os.Root) error {
	file, err := folder.Open(it.entry.File)
	if errors.Is(err, fs.ErrNotExist) {
		it.Outcome = "no-file"
		return nil
	} else if err != nil {
		return fmt.Errorf("the file of %s: %w", it.Name, err)
	}
	defer file.Close()
	it.body, err = readBody(file, it.entry.File)
	return err
}

func (o *restoreOptions) saveAll(s *session, items []*restored) (err error) {
	var done atomic.Int64
	defer showWaiting(s.rawLog, func() string { return fmt.Sprintf("%d of %d items", done.Load(), len(items)) })()
	for _, it := range items {
		if done.Add(1); it.Outcome == "no-file" {
			continue
		}
		if it.Outcome, err = o.save(s, it); err != nil {
			return fmt.Errorf("%s: %w\nRepeat the command to go on from there", it.Name, err)
		}
	}
	return nil
}

func (o *restoreOptions) save(s *session, it *restored) (outcome string, _ error) {
	options := client.WriteOptions{Type: it.entry.Type, Place: it.entry.Place, IfAbsent: !o.overwrite, Wait: o.wait.option()}
	old, err := s.Get(s.ctx, client.Me, it.Name, client.ReadOptions{Wait: client.NoWait})
	if err == nil && old.Name == it.Name && bytes.Equal(old.Body, it.body) && old.Type == options.Type && samePlace(old.Place, options.Place) {
		if !old.Revoked {
			return "unchanged", nil
		}
		options.IfAbsent, options.IfVersion = false, old.Version // signing it again loses nothing, and clears its flag
	}
	written, err := s.Put(s.ctx, it.Name, it.body, options)
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Kind == schema.ConditionFailed {
		return "exists", nil
	} else if err != nil {
		return "failed", err
	}
	it.Written = written
	return "saved", nil
}
