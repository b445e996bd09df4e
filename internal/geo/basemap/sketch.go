package basemap

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/mvt"
	"github.com/paulmach/orb/geojson"
	"github.com/paulmach/orb/simplify"
)

const (
	// side is a sketch's width and height.
	side = 4096
	// bendAllowed is how far a street may stray from the straight line along which its name is written.
	bendAllowed = 10
	maxLabels   = 4000
)

// Sketch is a vector tile, reduced to what a rescuer finds the way by.
type Sketch struct {
	Paths  map[string]string `json:"paths"` // as in SVG: green, water, building, stream, rail, path, road and highway
	Labels []Label           `json:"labels"`
}

// Label is a name to write around X,Y. A street's goes along a stretch that runs DX to the right and DY down.
type Label struct {
	Text string `json:"text"`
	X    int    `json:"x"`
	Y    int    `json:"y"`
	DX   int    `json:"dx"`
	DY   int    `json:"dy"`
}

var (
	greens   = strings.Fields("park garden grass forest wood meadow cemetery pitch playground scrub nature_reserve recreation_ground")
	highways = strings.Fields("highway major_road motorway trunk primary secondary")
	streets  = strings.Fields("medium_road minor_road other tertiary minor service residential unclassified living_street busway bus_guideway")
	footways = strings.Fields("path footway steps cycleway bridleway track pedestrian pier")
	railways = strings.Fields("rail transit tram light_rail subway narrow_gauge funicular monorail")
)

func kindOf(f *geojson.Feature) string {
	return cmp.Or(text(f, "kind"), text(f, "pmap:kind"), text(f, "class"))
}

// classify goes by the names that Protomaps, OpenMapTiles and Shortbread give their layers and kinds. It returns "" for what is left out.
func classify(layer string, f *geojson.Feature) string {
	is := func(kinds []string) bool { return slices.Contains(kinds, kindOf(f)) }
	isArea, isWater := f.Geometry.Dimensions() == 2, strings.HasPrefix(layer, "water") || layer == "ocean"
	switch {
	case f.Geometry.Dimensions() == 0, strings.HasPrefix(layer, "boundar"), strings.HasSuffix(layer, "_name"), strings.HasSuffix(layer, "_labels"):
		return ""
	case isArea && isWater:
		return "water"
	case isArea && strings.HasPrefix(layer, "building"):
		return "building"
	case isArea && is(greens):
		return "green"
	case isArea:
		return ""
	case isWater || layer == "physical_line" && kindOf(f) != "cliff":
		return "stream"
	case is(railways):
		return "rail"
	case is(footways):
		return "path"
	case !slices.Contains([]string{"roads", "streets", "transportation"}, layer):
		return ""
	case is(highways):
		return "highway"
	case is(streets) || kindOf(f) == "":
		return "road"
	}
	return "" // such as a ferry, a cable car or a road that is yet to be built, along which nobody can drive
}

// isNamed leaves out the names of lines that are not drawn, which would pass for streets'. Some maps have a layer of their own for names.
func isNamed(layer string, f *geojson.Feature) bool {
	named := map[string]string{"transportation_name": "transportation", "street_labels": "streets", "water_name": "water", "water_lines_labels": "water"}
	return strings.HasPrefix(layer, "place") || f.Geometry.Dimensions() == 1 && classify(cmp.Or(named[layer], layer), f) != ""
}

func text(f *geojson.Feature, key string) string {
	value, _ := f.Properties[key].(string)
	return value
}

func sketchOf(tile []byte) (sketch Sketch, err error) {
	defer func() {
		if failure := recover(); failure != nil { // the library trusts the counts in a tile
			err = fmt.Errorf("one of its tiles is damaged: %v", failure)
		}
	}()
	layers, err := mvt.Unmarshal(tile)
	if err != nil {
		return sketch, fmt.Errorf("one of its tiles is damaged: %w", err)
	}
	sketch = Sketch{Paths: map[string]string{}, Labels: []Label{}}
	paths := map[string][]byte{}
	for _, layer := range layers {
		scale := side / float64(max(layer.Extent, 1))
		for _, f := range layer.Features {
			if f.Geometry == nil {
				continue
			}
			if class := classify(layer.Name, f); class != "" {
				paths[class] = appendPath(paths[class], f.Geometry, scale)
			}
			if name := text(f, "name"); name != "" && isNamed(layer.Name, f) {
				sketch.label(fmt.Sprintf("%.60s", name), f.Geometry, scale)
			}
		}
	}
	for class, path := range paths {
		sketch.Paths[class] = string(path)
	}
	// The page writes each name at the first spot where it fits: places, and then the longest stretches.
	length := func(l Label) float64 { return cmp.Or(math.Hypot(float64(l.DX), float64(l.DY)), math.Inf(1)) }
	slices.SortStableFunc(sketch.Labels, func(a, b Label) int { return cmp.Compare(length(b), length(a)) })
	return sketch, nil
}

func linesOf(geometry orb.Geometry) (lines []orb.LineString) {
	switch g := geometry.(type) {
	case orb.LineString:
		return []orb.LineString{g}
	case orb.MultiLineString:
		return g
	case orb.Polygon:
		for _, ring := range g {
			lines = append(lines, orb.LineString(ring))
		}
	case orb.MultiPolygon:
		for _, polygon := range g {
			lines = append(lines, linesOf(polygon)...)
		}
	}
	return lines
}

func appendPath(path []byte, geometry orb.Geometry, scale float64) []byte {
	for _, line := range linesOf(geometry) {
		lead := byte('M')
		for _, p := range line {
			path = strconv.AppendInt(append(path, lead), int64(p[0]*scale), 10)
			path, lead = strconv.AppendInt(append(path, ','), int64(p[1]*scale), 10), ' '
		}
	}
	return path
}

func (s *Sketch) label(name string, geometry orb.Geometry, scale float64) {
	add := func(from, to orb.Point) {
		l := Label{name, int((from[0] + to[0]) / 2 * scale), int((from[1] + to[1]) / 2 * scale), int((to[0] - from[0]) * scale), int((to[1] - from[1]) * scale)}
		if len(s.Labels) < maxLabels && min(l.X, l.Y) >= 0 && max(l.X, l.Y) < side { // the rest are the neighbouring tiles'
			s.Labels = append(s.Labels, l)
		}
	}
	if point, isPlace := geometry.(orb.Point); isPlace {
		add(point, point)
	}
	for _, line := range linesOf(geometry) {
		const longest = 2000 // straightening takes the square of this at worst
		line = simplify.DouglasPeucker(bendAllowed / scale).LineString(line[:min(len(line), longest)])
		for i := 1; i < len(line); i++ {
			add(line[i-1], line[i])
		}
	}
}
