package main

import (
	"cmp"
	"fmt"
	"io"
	"mime"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/whereabouts"
)

// firstFixWait lets a device that has just started get its position, which comes once a second.
const firstFixWait = 3 * time.Second

type putOptions struct {
	writeFlags
	place string
}

func init() {
	var o putOptions
	command := addClientCommand(&cobra.Command{
		Use:   "put NAME [FILE | FOLDER]",
		Short: "Save an item of this device, or a folder of them",
		Long: `Saves FILE, or standard input, as this device's item NAME. It is saved once two
devices have it. A FOLDER's files become NAME/PATH; unchanged ones are skipped.`,
		Example: `  echo 'two people, cellar' | cairn put block7/victims --place here --queue
  cairn put maps ./maps`,
		Args: cobra.RangeArgs(1, 2),
	}, o.run)
	flags := command.Flags()
	o.add(flags)
	flags.StringVar(&o.Type, "type", "", "the content `type` (default: by the file's extension or first bytes)")
	flags.StringVar(&o.place, "place", "", "the place that it is about: `LAT,LON`, \"here\" or \"none\" (default: from a photo or GeoJSON)")
	flags.BoolVar(&o.Urgent, "urgent", false, "a hazard: send it to every device ahead of other items (up to 10 KB)")
	flags.BoolVar(&o.IfAbsent, "if-absent", false, "write only if there is no such item")
	command.MarkFlagsMutuallyExclusive("if-absent", "if-version")
}

func (o *putOptions) run(s *session, args []string) error {
	name, err := s.ownName(args[0])
	if err != nil {
		return err
	}
	if err := o.settleContent(s); err != nil {
		return err
	}
	file := "-"
	if len(args) == 2 {
		file = args[1]
	}
	if info, err := os.Stat(file); err == nil && info.IsDir() {
		return o.putFolder(s, name, file)
	}
	if strings.HasSuffix(name, "/") && file != "-" {
		name += filepath.Base(file) // as cp would
	}
	if err := item.CheckName(name); err != nil {
		return badInput(err)
	}
	body, err := readBodyArgument(s, args[0], file)
	if err != nil {
		return badInput(err)
	}
	if name, err = s.StoredName(s.ctx, client.Me, name); err != nil {
		return err
	}
	options := o.optionsFor(s, name, file, body)
	if options.Place != o.Place {
		fmt.Fprintf(s.log, "Its place is %s, as the file says.\n", options.Place)
	}
	stop := s.waiting("Saving " + name)
	written, err := s.Put(s.ctx, name, body, options)
	stop()
	return s.reportWrite("Saved", written, err)
}

// settleContent checks --type and turns --place into degrees.
func (o *putOptions) settleContent(s *session) error {
	if err := item.CheckType(o.Type); err != nil {
		return badInput(err)
	}
	switch o.place {
	case "", "none":
		return nil
	case "here":
		status, known, err := pollUntil(s, firstFixWait, func() (client.Status, bool, error) {
			status, err := s.Status(s.ctx)
			return status, status.Place != nil, err
		}, func(client.Status) string { return "Waiting for a position" })
		if o.Place = status.Place; err == nil && !known {
			return fmt.Errorf("%s has no position; give --place LAT,LON", status.Device)
		}
		return err
	}
	place, err := schema.ParsePlace(o.place)
	if err != nil {
		return badInput(fmt.Errorf("--place %w", err))
	}
	o.Place = &place
	return nil
}

func (o *putOptions) optionsFor(s *session, name, file string, body []byte) client.WriteOptions {
	options := o.options()
	byContent, byName := http.DetectContentType(body), cmp.Or(mime.TypeByExtension(filepath.Ext(file)), mime.TypeByExtension(filepath.Ext(name)))
	if strings.Contains(byContent, "utf-16") {
		byName = "" // which would claim UTF-8
	}
	options.Type = cmp.Or(o.Type, byName, byContent)
	if o.place != "" {
		return options
	}
	if place, err := whereabouts.Of(body); err != nil {
		fmt.Fprintf(s.log, "%s gets no place: %v. --place LAT,LON gives it one.\n", name, err)
	} else if lat, lon := place.Degrees(); place.Known {
		options.Place = &client.Place{Lat: lat, Lon: lon}
	}
	return options
}

func readBodyArgument(s *session, name, file string) ([]byte, error) {
	if file != "-" {
		return readBodyFile(file)
	}
	// "cairn put map.png" is an easy slip, and must not blank the item.
	_, missing := os.Stat(name)
	slip := fmt.Errorf("the item's name comes first, then the file: cairn put %s %[1]s", name)
	if isTerminal(s.in) {
		if missing == nil {
			return nil, slip
		}
		fmt.Fprintln(s.log, "Type the body, and end it with Ctrl-D.")
	}
	body, err := readBody(s.input(), "the input")
	if err == nil && len(body) == 0 && missing == nil {
		return nil, slip
	}
	return body, err
}

func readBodyFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readBody(file, path)
}

func readBody(r io.Reader, what string) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r, item.MaxBodyBytes+1))
	if len(body) > item.MaxBodyBytes {
		return nil, fmt.Errorf("%s is too large: an item holds up to %d bytes, so shrink it or cut it into tiles", what, item.MaxBodyBytes)
	}
	return body, err
}
