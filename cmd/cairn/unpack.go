package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/archive"
	"example.com/cairn/internal/identity"
)

type unpackOptions struct {
	out, incident string
	asJSON        bool
}

func init() {
	var o unpackOptions
	command := &cobra.Command{
		Use:   "unpack FILE --out DIR",
		Short: "Turn an export into ordinary files, with an index",
		Long: `Writes each item of an export as a file under DIR/items, and lists them all in
DIR/index.csv and DIR/index.json. DIR must be new. It needs no device and no key.
It exits 1 if any version is damaged. "cairn restore" saves such files again.`,
		Example: "  cairn unpack shift1.cairn --out shift1 --incident incident",
		Args:    cobra.ExactArgs(1),
		RunE:    o.run,
	}
	command.Flags().StringVar(&o.out, "out", "", "the `folder` to make")
	command.Flags().StringVar(&o.incident, "incident", "", "the incident's `folder`, to check signatures and mark revoked devices' versions")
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
	unpacked, err := o.unpack(&s, args[0], incident)
	if errors.Is(err, archive.ErrBadFile) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	if incident == nil {
		fmt.Fprintln(s.rawLog, "Signatures were not checked; --incident does that.")
	}
	err = s.report(unpacked, "Unpacked %s and %s into %s", formatCount(unpacked.Files, "file"), formatCount(unpacked.Deletions, "deletion"), o.out)
	if unpacked.Refused > 0 {
		return refusedVersions(unpacked.Refused, unpacked.Reasons)
	}
	return err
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
