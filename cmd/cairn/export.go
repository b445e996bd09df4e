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
	"example.com/cairn/internal/archive"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/node"
)

type exportOptions struct {
	stoppedDevice
	filter client.Filter
	gaps   exportGaps
}

func init() {
	o := exportOptions{gaps: exportGaps{}}
	command := addClientCommand(&cobra.Command{
		Use:   "export [FILE]",
		Short: "Write the device's signed versions to a file",
		Long: `Writes the current versions and deletions that the device holds to FILE, which
must be new, or to standard output. The file is signed but not encrypted.
It says whose items the file may lack. "cairn unpack" makes ordinary files of it.`,
		Example: "  cairn export shift1.cairn\n  cairn export shift1.cairn --identity ada.id --data cairn-data",
		Args:    cobra.MaximumNArgs(1),
	}, o.run)
	command.Flags().StringVar(&o.filter.Prefix, "prefix", "", "only items whose names start so")
	command.Flags().StringVar(&o.filter.Owner, "owner", "", "only this `device`'s items")
	o.addFlags(command)
}

func (o *exportOptions) run(s *session, args []string) (err error) {
	if o.dataDir != "" {
		if err := o.checkUsed(); err != nil {
			return badInput(err)
		}
	}
	var versions int
	path := cmp.Or(strings.Join(args, ""), "-")
	if path != "-" {
		versions, err = o.exportToFile(s, path)
	} else if isTerminal(s.rawOut) {
		return badInput(errors.New("name a FILE, or send the output to a pipe"))
	} else {
		s.out = s.log // the file has the output to itself
		versions, err = o.export(s, s.rawOut)
	}
	if err != nil {
		return err
	}
	return s.report(map[string]any{"file": path, "versions": versions, "may_lack": o.gaps.list()}, "Exported %s to %s", formatCount(versions, "version"), path)
}

func (o *exportOptions) exportToFile(s *session, path string) (versions int, err error) {
	err = createDurably(path, func(file io.Writer) (err error) {
		versions, err = o.export(s, file)
		return err
	})
	return versions, err
}

// export reads the file as it goes by, since only its last record shows that it is whole.
func (o *exportOptions) export(s *session, out io.Writer) (versions int, err error) {
	source, sink := io.Pipe()
	produced := make(chan error)
	var left []string
	go func() {
		var err error
		left, err = o.produce(s, sink)
		sink.CloseWithError(err)
		produced <- err
	}()
	metered, stop := s.meter(source, "Exported")
	buffered := bufio.NewWriter(out)
	if versions, err = archive.Count(io.TeeReader(metered, buffered)); err == nil {
		_, err = io.Copy(io.Discard, source) // until the producer has finished
	}
	source.CloseWithError(err)
	err = cmp.Or(buffered.Flush(), <-produced, err) // the cause before its effects
	stop()
	for _, sentence := range left {
		fmt.Fprintln(s.log, sentence)
	}
	return versions, err
}

// produce writes the file, and returns a sentence for each thing that it lacks.
func (o *exportOptions) produce(s *session, file io.Writer) (left []string, err error) {
	produce := o.fromNode
	if o.dataDir != "" {
		produce = o.fromFolder
	}
	queued, displaced, err := produce(s, file)
	if err != nil {
		return nil, err
	}
	left = o.gaps.sentences()
	if queued > 0 {
		left = append(left, fmt.Sprintf("NOT in the file: %s in the outbox, still unsaved.", formatCount(queued, "write")))
	}
	if displaced > 0 {
		left = append(left, fmt.Sprintf(`NOT in the file: %s; "cairn displaced --out FILE" saves those.`, formatCount(displaced, "displaced version")))
	}
	return left, nil
}

// hasPrefix matches as a device does.
func hasPrefix(name, prefix string) bool {
	return strings.HasPrefix(item.Look(name), item.Look(prefix))
}

// fromNode lists first, so that what arrives meanwhile is not taken to be in the file.
// Items with other prefixes show who might have written one with this.
func (o *exportOptions) fromNode(s *session, file io.Writer) (queued, displaced int, err error) {
	status, err := s.Status(s.ctx)
	if err != nil {
		return 0, 0, err
	}
	for page, err := range s.List(s.ctx, client.Query{Filter: client.Filter{Owner: o.filter.Owner}}) {
		if err != nil {
			return 0, 0, err
		}
		for _, it := range page.Items {
			o.gaps.note(it.Owner, !it.Held && hasPrefix(it.Name, o.filter.Prefix), it.CheckedMs)
		}
	}
	for _, d := range status.Devices {
		if _, owns := o.gaps[d.Name]; !owns && d.HeardMs != nil && (o.filter.Owner == "" || o.filter.Owner == d.Name) {
			o.gaps.note(d.Name, false, *d.HeardMs)
		}
	}
	return status.Storage.Queued, len(status.Displaced), s.Export(s.ctx, file, o.filter)
}

func (o *exportOptions) fromFolder(_ *session, file io.Writer) (queued, displaced int, err error) {
	err = o.open(func(device *node.Device) error {
		self := device.Identity().Device
		if o.filter.Owner == client.Me {
			o.filter.Owner = self
		}
		for l := range archive.Catalog(device, core.Query{Owner: o.filter.Owner}) {
			if l.Owner == self {
				l.Checked = 0 // it has written nothing since it stopped
			}
			o.gaps.note(l.Owner, l.Held != l.Version && hasPrefix(l.Name, o.filter.Prefix), l.Checked.Milliseconds())
		}
		displaced = len(device.Status().Displaced)
		_, err := archive.Export(file, device, o.filter.Prefix, o.filter.Owner)
		return err
	})
	if err == nil {
		queued, err = o.countQueued()
	}
	return queued, displaced, err
}
