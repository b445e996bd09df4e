package whereabouts

import (
	"cmp"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html"
)

// textProperties gives the property for each element of KML and GPX that describes a feature.
var textProperties = map[string]string{"name": "name", "description": "description", "desc": "description", "cmt": "comment", "sym": "symbol"}

// placemarks makes features of the positions that a markup gathers.
type placemarks struct {
	*markup
	feature *Feature // the open one
	parts   []*Geometry
	rings   [][][2]float64 // of the open polygon, the outer one first
	from    int            // the first position of the open shape
	began   int            // and of the open feature
	field   string         // the name of the open Data
	data    [][2]string    // the open feature's names and values of those

	inWaypoint, inAuthor bool

	style, kind string                    // the id of the open style, and which of its parts is open
	styles      map[string]map[string]any // by id; a StyleMap has only a styleKey
	styleMap    string                    // the id of the open one
	key         string                    // of the open Pair of a StyleMap
	styled      map[*Feature]string
}

// styleKey is no property, but leads from one style to another.
const styleKey = "styleUrl"

// highlight is the key of a style that shows only under the pointer.
const highlight = "highlight"

// open must come before the markup reads the tag, and leaves it the attributes that it needs.
func (p *placemarks) open(name string, tokens *html.Tokenizer) {
	p.linksOut, p.hasOverlay = p.linksOut || name == "networklink", p.hasOverlay || isOverlay(name)
	if isFeature(name) {
		p.feature, p.parts, p.rings, p.data = &Feature{Properties: map[string]any{}}, nil, nil, nil
		p.from, p.began, p.inWaypoint, p.inAuthor = len(p.positions), len(p.positions), name == "wpt", false
	}
	switch name {
	case "author":
		p.inAuthor = true
	case "point", "linestring", "linearring", "track", "trkseg", "location":
		p.from = len(p.positions)
	case "polygon":
		p.rings = [][][2]float64{nil}
	case "outerboundaryis", "innerboundaryis", "linestyle", "polystyle", "iconstyle", "labelstyle":
		p.kind = name
	case "data", "simpledata":
		p.field = p.words([]byte(attributes(tokens, "name")[0]))
	case "style", "stylemap", "cascadingstyle": // the last is Google Earth's, and holds a Style without an id
		if id := cmp.Or(attributes(tokens, "id", "kml:id")...); id != "" && p.feature == nil && len(p.styles) < maxFeatures {
			if p.style, p.styles[id] = id, map[string]any{}; name == "stylemap" {
				p.styleMap = id
			} else if p.styleMap != "" && p.key != highlight {
				p.styles[p.styleMap][styleKey] = id
			}
		}
	}
}

// close must come after the markup has taken the element's positions.
func (p *placemarks) close(name string, text []byte) error {
	p.closeStyle(name, text)
	if p.feature == nil {
		return nil
	}
	switch name {
	case "author":
		p.inAuthor = false
	case "value", "simpledata":
		if p.field != "" {
			p.data, p.field = append(p.data, [2]string{p.field, p.words(text)}), ""
		}
	case "point", "location", "wpt":
		for _, point := range p.shape() {
			p.parts = append(p.parts, &Geometry{Type: "Point", Coordinates: point})
		}
	case "linearring":
		p.closeRing()
	case "linestring", "track", "trkseg", "rte":
		p.addLine(p.shape())
	case "polygon":
		if len(p.rings) > 0 && p.rings[0] != nil {
			p.parts = append(p.parts, &Geometry{Type: "Polygon", Coordinates: p.rings})
		}
		p.rings = nil
	case "latlonbox":
		if c := p.shape(); len(c) == 3 { // its south-west and north-east corners are the first and the last
			p.parts = append(p.parts, &Geometry{Type: "Polygon", Coordinates: [][][2]float64{{c[0], {c[2][0], c[0][1]}, c[2], {c[0][0], c[2][1]}, c[0]}}})
			p.feature.Properties["fill-opacity"] = 0 // only the picture's outline is known
		}
	}
	// An author, and the points of a track or a route, have names of their own.
	ofPoint := p.root == "gpx" && len(p.positions) > p.began && !p.inWaypoint
	if property := textProperties[name]; property != "" && !ofPoint && !p.inAuthor && p.feature.Properties[property] == nil {
		p.feature.Properties[property] = p.words(text)
	}
	if isFeature(name) {
		done := p.feature
		p.addData()
		done.Geometry, p.feature = joined(p.parts), nil
		return p.addFeature(done)
	}
	return nil
}

// addData leaves a feature its own name and description. Data of the same name get another.
func (p *placemarks) addData() {
	properties := p.feature.Properties
	for _, field := range p.data {
		name, value := field[0], field[1]
		if own, _ := properties[name].(string); own == "" || textProperties[name] != name {
			properties[name] = value
		} else if value != "" && value != own {
			properties["data_"+name] = value
		}
	}
}

func isFeature(name string) bool {
	return isOverlay(name) || slices.Contains([]string{"placemark", "wpt", "trk", "rte"}, name)
}

func isOverlay(name string) bool { return name == "groundoverlay" || name == "photooverlay" }

// shape takes the positions since the last one.
func (p *placemarks) shape() (points [][2]float64) {
	points, p.from = coordinatesOf(p.positions[p.from:]), len(p.positions)
	return points
}

// coordinatesOf counts longitudes on across the 180th meridian, so that no line runs round the world.
func coordinatesOf(positions []position) (points [][2]float64) {
	for i, at := range positions {
		if i > 0 && math.Abs(at.lon-points[i-1][0]) > longestStep {
			at.lon += math.Copysign(360, points[i-1][0]-at.lon)
		}
		points = append(points, [2]float64{at.lon, at.lat})
	}
	return points
}

func (p *placemarks) addLine(points [][2]float64) {
	if len(points) == 1 { // a track that has just been started
		p.parts = append(p.parts, &Geometry{Type: "Point", Coordinates: points[0]})
	} else if len(points) > 1 {
		p.parts = append(p.parts, &Geometry{Type: "LineString", Coordinates: points})
	}
}

func (p *placemarks) closeRing() {
	ring := p.shape()
	if len(ring) > 0 && ring[0] != ring[len(ring)-1] {
		ring = append(ring, ring[0])
	}
	switch {
	case p.rings == nil:
		p.addLine(ring)
	case len(ring) < 4:
		p.skipShape("Polygon")
	case p.kind == "innerboundaryis" || p.rings[0] != nil:
		p.rings = append(p.rings, ring)
	default:
		p.rings[0] = ring
	}
}

// closeStyle notes a part of a style: the open feature's own, or one that features name.
func (p *placemarks) closeStyle(name string, raw []byte) {
	style := p.styles[p.style]
	if p.feature != nil {
		style = p.feature.Properties
	}
	switch name {
	case "pair":
		p.style, p.key = p.styleMap, ""
	case "stylemap":
		p.style, p.key, p.styleMap = "", "", ""
	}
	if style == nil || p.key == highlight {
		return
	}
	switch text := strings.TrimSpace(string(raw[:min(len(raw), 256)])); name {
	case "color", "displaycolor":
		p.setColour(style, strings.TrimPrefix(text, "#"))
	case "width":
		if width, err := strconv.ParseFloat(text, 64); err == nil && width >= 0 && width < 1000 && p.kind == "linestyle" {
			style["stroke-width"] = width
		}
	case "fill":
		if text == "0" {
			style["fill-opacity"] = 0
		}
	case "key":
		p.key = text
	case "styleurl":
		if _, id, _ := strings.Cut(text, "#"); p.feature != nil {
			p.styled[p.feature] = id
		} else {
			style[styleKey] = id
		}
	case "linestyle", "polystyle", "iconstyle", "labelstyle":
		p.kind = ""
	case "style":
		p.style = p.styleMap
	}
}

// setColour takes KML's AABBGGRR, or GPX's RRGGBB or name.
func (p *placemarks) setColour(style map[string]any, text string) {
	parts, err := hex.DecodeString(text)
	if p.root == "gpx" {
		if style["stroke"] = strings.ToLower(p.words([]byte(text))); err == nil && len(parts) == 3 {
			style["stroke"] = "#" + hex.EncodeToString(parts)
		}
		return
	}
	property := map[string]string{"linestyle": "stroke", "polystyle": "fill", "iconstyle": "marker-color"}[p.kind]
	if err != nil || len(parts) != 4 || property == "" {
		return
	}
	style[property] = "#" + hex.EncodeToString([]byte{parts[3], parts[2], parts[1]})
	if property == "fill" && style["fill-opacity"] == nil {
		style["fill-opacity"] = opacityOf(parts[0])
	}
}

func opacityOf(alpha byte) float64 { return math.Round(float64(alpha)/255*100) / 100 }

// applyStyles comes last, since a style may stand below its features.
func (p *placemarks) applyStyles() {
	for feature, id := range p.styled {
		style := p.styles[id]
		if id, isMap := style[styleKey].(string); isMap {
			style = p.styles[id]
		}
		for property, value := range style {
			if feature.Properties[property] == nil && property != styleKey {
				feature.Properties[property] = value
			}
		}
	}
}
