package main

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/usng"
	"example.com/cairn/internal/geo/whereabouts"
)

// firstFixWait lets a device that has just started get its position, which comes once a second.
const firstFixWait = 3 * time.Second

// filesOwn, as --place, undoes what was set by hand.
const filesOwn = "file"

// mapExtensions are of files that are likely to be maps, whether or not their place can be read.
var mapExtensions = []string{".geojson", ".kml", ".kmz", ".gpx", ".cot", ".zip", ".gz", ".dpk", ".shp", ".gpkg", ".mbtiles", ".pmtiles", ".gml", ".topojson", ".pdf"}

// parsePlace turns --place and --extent into degrees.
func (o *putOptions) parsePlace(s *session) error {
	if o.NoPlace, o.NoExtent = o.place == schema.None, o.extent == schema.None; o.extent != "" && !o.NoExtent {
		extent, err := schema.ParseExtent(o.extent)
		if err != nil {
			return badInput(fmt.Errorf("--extent %w", err))
		}
		if extent.West > extent.East && extent.West-extent.East < 180 {
			return badInput(errors.New("--extent would go most of the way round the Earth; its west comes before its east"))
		}
		if o.Extent = &extent; o.NoPlace {
			return badInput(errors.New("--place none removes the extent too; leave it out for the extent's middle"))
		}
	}
	switch o.place {
	case "", schema.None, filesOwn:
		return nil
	case "here":
		if o.isRepeat() && !schema.MadeAt(o.IdempotencyKey).IsZero() { // whose first try has left no note
			fmt.Fprintln(s.log, `It is not known where this key was first sent, so "here" gives no place. Unless that try was taken, set one with "cairn put".`)
			return nil
		}
		status, known, err := pollUntil(s, firstFixWait, func() (client.Status, bool, error) {
			status, err := s.Status(s.ctx)
			return status, status.Place != nil, err
		}, func(client.Status) string { return "Waiting for a position" })
		if o.Place = status.Place; err == nil && !known {
			return fmt.Errorf("%s has no position; give --place LAT,LON", status.Device)
		}
		return err
	}
	place, err := usng.ParsePlace(o.place)
	if err != nil {
		return badInput(fmt.Errorf("--place %w", err))
	}
	o.Place = &place
	return nil
}

// choosePlace works out what the device will, so as to tell a person and to skip an unchanged file.
func (o *putOptions) choosePlace(d *draft) {
	options := &d.options
	if d.found = whereabouts.Of(d.body); o.place == filesOwn && d.found.Place.Known {
		point, extent := whereabouts.InDegrees(d.found.Place)
		if options.Place = point; o.extent == "" {
			options.Extent, options.NoExtent = extent, extent == nil
		}
	}
	given := whereabouts.Given{Place: whereabouts.FromDegrees(options.Place, options.Extent), NoPlace: options.NoPlace, NoExtent: options.NoExtent}
	d.place = whereabouts.Choose(given, d.found.Place, whereabouts.Earlier{Place: d.earlierPlace(), Body: d.earlier.Body})
}

// describePlace returns the lines that tell of a point and an extent which the flags did not give.
func (o *putOptions) describePlace(d *draft) (lines string) {
	point, extent := whereabouts.InDegrees(d.place)
	filesPoint, filesExtent := whereabouts.InDegrees(d.found.Place)
	switch {
	case point == nil, o.Place != nil:
	case filesPoint != nil && *point == *filesPoint:
		lines = fmt.Sprintf("Its place is %s, as the file says.\n", point)
	case o.Extent == nil:
		lines = fmt.Sprintf("Its place stays %s.\n", point)
	}
	switch {
	case extent == nil, o.Extent != nil:
	case filesExtent != nil && *extent == *filesExtent:
		lines += fmt.Sprintf("It covers %s, as the file says.\n", extent)
	default:
		lines += fmt.Sprintf("It still covers %s.\n", extent)
	}
	return lines
}

// warn tells of whatever a version loses, or does not get from its file.
func (o *putOptions) warn(s *session, d *draft) {
	if d.earlier.Urgent && !d.options.Urgent && !o.urgencyGiven() {
		fmt.Fprintf(s.log, "%s will no longer be urgent. --urgent keeps it so.\n", d.name)
	}
	if o.Type == "" && strings.HasPrefix(d.options.Type, "text/") && !strings.Contains(d.options.Type, "charset=") && !utf8.Valid(d.body) && !d.changesNothing() {
		fmt.Fprintf(s.log, "%s is not in UTF-8, so readers may see wrong letters. Save it as UTF-8, or name its charset in --type.\n", d.name)
	}
	isMap := strings.HasPrefix(d.options.Type, "image/") || slices.ContainsFunc([]string{d.file, d.name}, func(name string) bool {
		return slices.Contains(mapExtensions, strings.ToLower(filepath.Ext(name)))
	})
	switch remark, named := d.found.Remark, d.found.Place; {
	case o.NoPlace:
	case named.Known && !d.place.Known:
		o.unplaced.add(d.name, "the version before had none. --place file takes the file's")
	case named.Known:
		if remark != "" {
			fmt.Fprintf(s.log, "In %s, %s.\n", d.name, remark)
		}
		if o.place == "" && o.extent == "" && d.place != named && !d.changesNothing() {
			fmt.Fprintf(s.log, "%s keeps what was set by hand. --place file takes the file's place and extent.\n", d.name)
		}
	case !d.place.Known && remark != "":
		o.unplaced.add(d.name, remark+". --place LAT,LON gives it one")
	case !d.place.Known && isMap:
		o.unplaced.add(d.name, "it is not GeoJSON, KML, KMZ, GPX or a photo with EXIF, and holds no such layer or TAK marker. --place LAT,LON gives it one")
	case remark != "" && !strings.HasPrefix(d.options.Type, "image/") && o.extent == "" && !d.changesNothing():
		fmt.Fprintf(s.log, "%s gets no extent from its file: %s.\n", d.name, remark)
	}
}

// unplaced gathers the maps and photos that get no place, so that a folder of tiles takes one line.
type unplaced struct {
	mu      sync.Mutex
	byCause map[string][]string
}

func (u *unplaced) add(name, cause string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byCause == nil {
		u.byCause = map[string][]string{}
	}
	u.byCause[cause] = append(u.byCause[cause], name)
}

// report is for when all adding is over.
func (u *unplaced) report(s *session) {
	const maxNamed = 10
	for _, cause := range slices.Sorted(maps.Keys(u.byCause)) {
		names := slices.Sorted(slices.Values(u.byCause[cause]))
		if len(names) > maxNamed {
			names = []string{fmt.Sprintf("Each of %s and %d more", strings.Join(names[:3], ", "), len(names)-3)}
		}
		for _, name := range names {
			fmt.Fprintf(s.log, "%s gets no place: %s.\n", name, cause)
		}
	}
}
