package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/storage/archive"
)

type exportOptions struct {
	stoppedDevice
	filter  client.Filter
	since   []string
	carried *archive.Carried // by those; nil for none
}

func init() {
	var o exportOptions
	command := addClientCommand(&cobra.Command{
		Use:   "export [FILE]",
		Short: "Write the device's signed versions to a file",
		Long: `Writes the current versions and deletions that the device holds to FILE, which
must be new, or to standard output. The file is signed but not encrypted.
It says, and notes in the file, whose items that may lack, and exits 1 if it
could not read one that the device had. It only reads a stopped device's folder.
"cairn unpack" makes ordinary files of it.`,
		Example: "  cairn export shift1.cairn\n  cairn export /media/stick/monday.cairn --since /media/stick\n  cairn export shift1.cairn --identity ada.id --data cairn-data",
		Args:    cobra.MaximumNArgs(1),
	}, o.run)
	command.Flags().StringVar(&o.filter.Prefix, "prefix", "", "only items whose names start so")
	command.Flags().StringVar(&o.filter.Owner, "owner", "", "only this `device`'s items")
	command.Flags().StringArrayVar(&o.since, "since", nil, "only what this earlier `export` lacks, or all *.cairn in this folder; may be repeated")
	o.addFlags(command)
}

func (o *exportOptions) run(s *session, args []string) (err error) {
	if o.dataDir != "" {
		if err := o.recognize(); err != nil {
			return badInput(err)
		}
	}
	if o.carried, err = readCarried(o.since); err != nil {
		return badInput(err)
	}
	var contents archive.Contents
	fill := func(file io.Writer) (err error) {
		contents, err = o.export(s, file)
		return err
	}
	path := cmp.Or(strings.Join(args, ""), "-")
	if path != "-" {
		err = createDurably(path, fill)
	} else if isTerminal(s.rawOut) {
		return badInput(errors.New("name a FILE, or send the output to a pipe"))
	} else {
		s.out = s.log // the file has the output to itself
		err = cmp.Or(fill(s.rawOut), syncRedirected(s.rawOut))
	}
	if errors.Is(err, archive.ErrNoMatch) || errors.Is(err, client.ErrNotFound) {
		return exitError{exitUnreachable, fmt.Errorf("nothing was exported: %w", archive.ErrNoMatch)}
	} else if err != nil {
		return err
	}
	sentences := gapSentences(contents.Gaps...)
	if len(contents.Gaps) == 0 {
		sentences = []string{untoldGaps}
	}
	for _, sentence := range sentences {
		fmt.Fprintln(s.log, sentence)
	}
	var gaps archive.Gaps
	if len(contents.Gaps) > 0 {
		gaps = contents.Gaps[0]
	}
	err = s.report(map[string]any{
		"file": path, "versions": contents.Versions, "may_lack": ownersIn(contents.Gaps),
		"behind": gaps.Behind, "retired": gaps.Retired, "other_sites": gaps.Abroad, "links_down": append([]string{}, gaps.LinksDown...), "queued": gaps.Queued, "unconfirmed": gaps.Unconfirmed, "displaced": gaps.Displaced, "unread": gaps.Unread, "carried": gaps.Carried, "damage": append([]string{}, gaps.Damage...),
	}, "Exported %s to %s", formatCount(contents.Versions, "version"), path)
	if gaps.Unread > 0 {
		return errors.Join(fmt.Errorf("the file lacks %s that the device had; export again, or from another device", formatCount(gaps.Unread, "item")), err)
	}
	return err
}

// export reads the file as it goes by, since only its last record shows that it is whole.
func (o *exportOptions) export(s *session, out io.Writer) (archive.Contents, error) {
	source, sink := io.Pipe()
	produced := make(chan error)
	go func() {
		err := o.produceSince(s, sink)
		sink.CloseWithError(err)
		produced <- err
	}()
	metered, stop := s.meter(source, "Exported")
	defer stop()
	buffered := bufio.NewWriter(out)
	contents, err := archive.Read(io.TeeReader(metered, buffered))
	source.CloseWithError(err)
	return contents, cmp.Or(buffered.Flush(), <-produced, err) // the cause before its effects
}

func (o *exportOptions) produce(s *session, file io.Writer) error {
	if o.dataDir == "" {
		return s.Export(s.ctx, file, o.filter)
	}
	return o.exportTo(file, o.filter, s.log)
}
