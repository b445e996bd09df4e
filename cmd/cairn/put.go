package main

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

type putOptions struct {
	writeFlags
	place, extent string
	unplaced      unplaced
	asked         string // what the user gave, if a command has made up the type and place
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
	flags.StringVar(&o.Type, "type", "", "the content `type` (default: as before, or by the file's extension or first bytes)")
	flags.StringVar(&o.place, "place", "", "the place that it is about: `LAT,LON`, \"here\", \"file\" or \"none\" (default: a photo's or map layer's own, or as before)")
	flags.StringVar(&o.extent, "extent", "", "the ground that it covers: `SOUTH,WEST,NORTH,EAST` or \"none\" (default: a map layer's own, or as before)")
	flags.BoolVar(&o.Urgent, "urgent", false, "a hazard: send it to every device ahead of other items (up to 10 KB)")
	flags.BoolVar(&o.IfAbsent, "if-absent", false, "write only if there is no such item")
	command.MarkFlagsMutuallyExclusive("if-absent", "if-version")
}

func (o *putOptions) run(s *session, args []string) error {
	s.floors.optional = true
	name, err := s.ownName(args[0])
	if err != nil {
		return err
	}
	if err := item.CheckGivenType(o.Type); err != nil {
		return badInput(err)
	}
	first, err := o.firstTryOf(s, name)
	if err != nil {
		return err
	}
	if first.known {
		o.place = first.Place
	}
	if err := o.parsePlace(s); err != nil {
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
	if err := o.check(s, name); err != nil {
		return err
	}
	body, err := readBodyArgument(s, args[0], file)
	if err != nil {
		return cmp.Or(s.ctx.Err(), badInput(err))
	}
	o.awaitCatalog(s, name)
	if name, err = s.StoredName(s.ctx, client.Me, name); err != nil {
		return err
	}
	ahead, err := o.awaitEarlier(s, name)
	if err != nil {
		return err
	}
	d := o.newDraft(s, name, file, body, ahead.queued)
	o.complete(&d, o.relabels())
	if err := cmp.Or(o.guardKept(s, &d, ahead), o.nameSubject(s, &d, ahead.queued)); err != nil {
		return err
	}
	if err := o.bind(s, &d, &first); err != nil {
		return err
	}
	fmt.Fprint(s.log, o.describePlace(&d))
	if !d.isEdit() && d.found.Place.Known && o.place == "" && s.listsOwn(name) {
		fmt.Fprintln(s.log, "The earlier version is out of reach. If its place was corrected, that stands instead.")
	}
	o.warn(s, &d)
	o.unplaced.report(s)
	stop := s.transferring("Saving "+name, client.Me, name, true)
	written, err := o.writeOverSeen(s, name, content{body: body}, d.options, o.repeats(d))
	if stop(); err == nil {
		first.forget()
	}
	if other := written.OtherLabels; other != "" && (other != "place" || o.place != "here") { // "here" is where the first try was made
		return s.failedOn(written.Owner, written.Name, &client.Error{
			Kind: schema.KeyReused, Reason: schema.ReasonOtherLabels, Status: http.StatusUnprocessableEntity,
			Detail: "The write with this key stands as it first came, with another " + other + ". To change that, write it with a new key.",
		})
	}
	return s.reportWrite("Saved", written, err)
}

func (o *putOptions) urgencyGiven() bool { return o.given("urgent") }
func (o *putOptions) relabels() bool     { return o.place != "" || o.extent != "" || o.Type != "" }
