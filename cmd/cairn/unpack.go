package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/archive"
	"example.com/cairn/internal/storage/disk"
)

type unpackOptions struct {
	out, incident string
	asJSON        bool
}

type unpackResult struct {
	archive.Unpacked
	MayLack      []archive.Gap `json:"may_lack"`
	NeverHeardOf []string      `json:"never_heard_of,omitempty"` // known only with --incident
}

func init() {
	var o unpackOptions
	command := &cobra.Command{
		Use:   "unpack FILE --out DIR",
		Short: "Turn an export into ordinary files, with an index",
		Long: `Writes each item of an export as a file under DIR/items, and lists them all in
DIR/index.csv and DIR/index.json. DIR must be new. It needs no device and no key.
It says what the export may lack, and notes that in DIR/lacks.txt. It exits 1 if
any version is damaged. "cairn restore" saves such files again.`,
		Example: "  cairn unpack shift1.cairn --out shift1 --incident incident",
		Args:    cobra.ExactArgs(1),
		RunE:    o.run,
	}
	command.Flags().StringVar(&o.out, "out", "", "the `folder` to make")
	command.Flags().StringVar(&o.incident, "incident", "", "the incident's `folder`, to check signatures, mark revoked devices' versions and name devices never heard of")
	command.Flags().BoolVar(&o.asJSON, "json", false, "print JSON")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	rootCommand.AddCommand(command)
}

func (o *unpackOptions) run(cmd *cobra.Command, args []string) (err error) {
	s := session{ctx: cmd.Context(), asJSON: o.asJSON, out: textWriter{cmd.OutOrStdout()}, rawLog: cmd.ErrOrStderr()}
	var incident *identity.Incident
	if o.incident != "" {
		if incident, err = loadIncident(o.incident); err != nil {
			return err
		}
	}
	s.log = textWriter{s.rawLog}
	defer func() {
		if errors.Is(err, archive.ErrUnwritten) { // it is this command's own, and would pass for whole or stand in the way of the next try
			err = errors.Join(fmt.Errorf("nothing was unpacked: %w", err), os.RemoveAll(o.out))
		}
	}()
	unpacked, err := o.unpack(&s, args[0], incident)
	if err != nil && !errors.Is(err, archive.ErrUnwritten) && unpacked.Files+unpacked.Deletions > 0 {
		err = errors.Join(err, o.finish(fmt.Sprintf("This is only part of the export. Unpacking stopped: %v.", err)))
	}
	if errors.Is(err, archive.ErrBadFile) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	if incident == nil {
		fmt.Fprintln(s.rawLog, "Signatures were not checked; --incident does that.")
	}
	result := unpackResult{Unpacked: unpacked, MayLack: ownersIn(unpacked.Exports)}
	if err = o.noteGaps(&s, &result); errors.Is(err, archive.ErrUnwritten) {
		return err
	}
	err = cmp.Or(err, s.report(result, "Unpacked %s and %s into %s", formatCount(unpacked.Files, "file"), formatCount(unpacked.Deletions, "deletion"), o.out))
	if unpacked.Refused > 0 {
		return refusedVersions(unpacked.Refused, unpacked.Reasons)
	}
	return err
}

// noteGaps leaves what it says in the folder too, for whoever opens that later.
func (o *unpackOptions) noteGaps(s *session, result *unpackResult) error {
	sentences := gapSentences(result.Exports...)
	if result.Untold > 0 {
		sentences = append(sentences, untoldGaps)
	} else if o.incident != "" {
		enrolled, err := identity.Enrolled(o.incident)
		if err != nil {
			return err
		}
		result.NeverHeardOf = slices.DeleteFunc(enrolled, func(device string) bool {
			return slices.ContainsFunc(result.Exports, func(gaps archive.Gaps) bool { return gaps.AccountsFor(device) })
		})
	}
	if len(result.NeverHeardOf) > 0 {
		sentences = append(sentences, fmt.Sprintf("It has nothing of enrolled devices that its device never heard of: %s.", firstFew(result.NeverHeardOf)))
	}
	for _, sentence := range sentences {
		fmt.Fprintln(s.log, sentence)
	}
	if result.Refused > 0 && result.Files+result.Deletions > 0 { // the command's error says it too
		sentences = append(sentences, fmt.Sprintf("NOT in this folder: %s. %s", formatCount(result.Refused, "damaged version"), strings.Join(result.Reasons, "; ")))
	}
	return o.finish(sentences...)
}

// finish notes what the folder lacks, if anything, and makes all of it durable.
func (o *unpackOptions) finish(lacks ...string) (err error) {
	if len(lacks) > 0 {
		err = os.WriteFile(filepath.Join(o.out, "lacks.txt"), []byte(asText(strings.Join(lacks, "\n"))+"\n"), 0o600)
	}
	if err = cmp.Or(err, disk.SyncTree(o.out, "")); err != nil {
		return fmt.Errorf("%w: %w", archive.ErrUnwritten, err)
	}
	return nil
}

func (o *unpackOptions) unpack(s *session, path string, incident *identity.Incident) (none archive.Unpacked, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return none, badInput(err)
	}
	defer file.Close()
	if err := os.Mkdir(o.out, 0o700); err != nil {
		return none, badInput(err)
	}
	defer os.Remove(o.out) // which succeeds only if nothing was unpacked
	folder, err := os.OpenRoot(o.out)
	if err != nil {
		return none, err
	}
	defer folder.Close()
	metered, stop := s.meter(file, "Read")
	defer stop()
	return archive.Unpack(metered, folder, incident)
}

func refusedVersions(count int, reasons []string) error {
	return fmt.Errorf("refused %s, such as:\n%s", formatCount(count, "version"), strings.Join(reasons, "\n"))
}
