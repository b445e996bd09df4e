// Package showcase makes up what a task force would have after some hours in a harbour town: a basemap,
// damage layers, a cordon, victims, hazards and worksites. The demo writes it through the public API.
package showcase

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/paulmach/orb/geojson"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// records lie at blocks from the town's middle. Somebody else has moved on those that have a later status.
var records = []struct {
	name   string
	x, y   float64
	fields client.RecordFields
	later  string
}{
	{"victim/1", -0.8, -1.2, client.RecordFields{Sector: "A", People: new(2), Triage: "immediate", Status: "found", Note: "In the cellar, talking"}, ""},
	{"victim/2", 0.2, -1.8, client.RecordFields{Sector: "B", People: new(1), Triage: "delayed", Status: "found", Note: "Leg under a beam"}, "extricated"},
	{"victim/3", -1.8, -0.2, client.RecordFields{Sector: "A", People: new(3), Note: "A neighbour heard knocking"}, ""},
	{"victim/4", 1.4, -1.1, client.RecordFields{Sector: "B", People: new(1), Triage: "minor", Status: "found"}, "evacuated"},
	{"victim/5", -1.2, 1.2, client.RecordFields{Sector: "A", People: new(4), Triage: "minor", Status: "found", Note: "On the roof"}, "evacuated"},
	{"hazard/gas", -1.95, -2, client.RecordFields{Sector: "A", Note: "Gas main broken. No engines within the cordon"}, ""},
	{"hazard/wall", 1.2, 0.95, client.RecordFields{Sector: "B", Note: "Gable leans over the street"}, "contained"},
	{"worksite/A-01", -0.8, -2.6, client.RecordFields{Sector: "A", People: new(6), Triage: "A", Note: "Warehouse, three floors pancaked"}, "working"},
	{"worksite/B-01", 1.2, -2.8, client.RecordFields{Sector: "B", Triage: "C", Note: "School gym"}, ""},
}

// Write has the devices take turns to write it around a place. What cannot be saved at once waits in their outboxes.
func Write(ctx context.Context, middle item.Place, devices []*client.Client) (err error) {
	t, turns := town{middle}, 0
	put := func(device int, name string, body []byte, failure error, options client.WriteOptions) (written client.Written) {
		if options.Queue, options.Wait = true, cmp.Or(options.Wait, client.NoWait); err == nil && failure == nil {
			written, failure = devices[device%len(devices)].Put(ctx, name, body, options)
		}
		if err == nil && failure != nil {
			err = fmt.Errorf("%s: %w", name, failure)
		}
		return written
	}
	next := func() int { turns++; return turns }
	body, failure := t.basemap()
	put(0, "maps/town.pmtiles", body, failure, client.WriteOptions{Type: "application/vnd.pmtiles"})
	asLayer := client.WriteOptions{Type: "application/geo+json"}
	for tile := range 6 {
		body, failure = t.damage(2*(tile%2)-2, 2*(tile/2)+quay)
		put(next(), fmt.Sprintf("triage/%c%d", 'A'+tile%2, tile/2+1), body, failure, asLayer)
	}
	body, failure = json.Marshal(feature(t.box(-2.6, -2.6, 1.3, 1.2), geojson.Properties{"name": "Cordon", "stroke": "#b000b0", "stroke-width": 3, "fill-opacity": 0.1}))
	put(next(), "plans/cordon", body, failure, asLayer)
	written := make([]client.Written, len(records))
	for i, r := range records {
		body, failure = json.Marshal(r.fields)
		options := client.WriteOptions{Type: "application/json", Place: t.place(r.x, r.y)}
		if r.later != "" {
			options.Wait = schema.DefaultWait // for a version that its follow-up can name
		}
		written[i] = put(next(), schema.RecordPrefix+r.name, body, failure, options)
	}
	for i, r := range records {
		options := client.WriteOptions{Type: "text/plain"}
		if written[i].Version != 0 {
			options.Type += fmt.Sprint("; about=", written[i].Version)
		}
		if r.later != "" {
			put(next(), fmt.Sprintf("%s%s/@%s/%s", schema.RecordPrefix, r.name, written[i].Owner, r.later), nil, nil, options)
		}
	}
	return err
}
