package whereabouts

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// recordSeparator starts each object of a sequence, in RFC 8142.
const recordSeparator = "\x1e"

// looksLikeGeoJSON also holds for a damaged file, whose writer should hear why it has no place.
var looksLikeGeoJSON = regexp.MustCompile(`"type"\s*:\s*"(Feature|(Feature|Geometry)Collection|(Multi)?(Point|LineString|Polygon))"`)

const (
	// maxObjects allows for a feature and a geometry at every position.
	maxObjects = 3 * maxPositions
	// maxNesting allows for collections of geometries in collections of features. Each level is copied.
	maxNesting = 8
	// maxSystemBytes and maxProperties bound the parts that take tens of times their size once decoded.
	maxSystemBytes, maxProperties = 4 << 10, 10_000
)

// depths gives the lists around each position of a geometry.
var depths = map[string]int{"Point": 0, "MultiPoint": 1, "LineString": 1, "MultiLineString": 2, "Polygon": 2, "MultiPolygon": 3}

// object is any GeoJSON object. Its parts are decoded one at a time, so that a large layer takes little memory.
type object struct {
	Type, ID, Properties           json.RawMessage
	Features, Geometries, Geometry json.RawMessage
	Coordinates                    json.RawMessage
	CRS                            json.RawMessage // of the format before RFC 7946, which GIS programs still write
}

func unreadableJSON(err error) error { return fmt.Errorf("its GeoJSON cannot be read: %w", err) }

// readGeoJSON takes one object, a list of them, or one after another.
func (l *layer) readGeoJSON(text []byte) (isLayer bool, _ error) {
	if !looksLikeGeoJSON.Match(text) {
		return false, nil
	}
	if bytes.Contains(text, []byte(recordSeparator)) {
		text = bytes.ReplaceAll(text, []byte(recordSeparator), nil)
	}
	for values := json.NewDecoder(bytes.NewReader(text)); ; {
		var top json.RawMessage
		if err := values.Decode(&top); err == io.EOF {
			return true, nil
		} else if err != nil {
			return true, unreadableJSON(err)
		}
		if _, err := l.addObjects(top, 0, true); err != nil {
			return true, err
		}
	}
}

// addObjects takes an object or a list of them, and returns their geometries. With asFeatures, each of those is a feature.
func (l *layer) addObjects(text json.RawMessage, nesting int, asFeatures bool) (geometries []*Geometry, _ error) {
	if len(text) == 0 {
		return nil, nil
	}
	if nesting > maxNesting {
		return nil, unreadableJSON(fmt.Errorf("it is nested over %d times", maxNesting))
	}
	values := json.NewDecoder(bytes.NewReader(text))
	if text[0] == '[' {
		_, _ = values.Token() // that bracket
	}
	for values.More() {
		if l.objects++; l.objects > maxObjects {
			return nil, fmt.Errorf("it has over %d objects", maxObjects)
		}
		var o object
		if err := values.Decode(&o); err != nil {
			return nil, unreadableJSON(err)
		}
		geometry, err := l.addObject(&o, nesting)
		if err == nil && l.drawn && asFeatures && (geometry != nil || o.Geometry != nil) {
			err = l.addGeoFeature(&o, geometry)
		} else if geometry != nil {
			geometries = append(geometries, geometry)
		}
		if err != nil {
			return nil, err
		}
	}
	return geometries, nil
}

// addObject returns a geometry only if features are wanted.
func (l *layer) addObject(o *object, nesting int) (*Geometry, error) {
	if string(o.Type) == `"Topology"` {
		return nil, errors.New("it is TopoJSON; export it as GeoJSON")
	}
	var crs any
	if len(o.CRS) > maxSystemBytes {
		return nil, unreadableJSON(errors.New("its crs is too long"))
	} else if o.CRS != nil {
		_ = json.Unmarshal(o.CRS, &crs) // it has been checked
	}
	if system := systemOf(crs); system != "" && !agreesWithWGS84(system) {
		return nil, fmt.Errorf("its coordinates are in %.80q; export it in WGS 84 (EPSG:4326)", system)
	}
	if _, err := l.addObjects(o.Features, nesting+1, true); err != nil {
		return nil, err
	}
	if parts, err := l.addObjects(o.Geometries, nesting+1, false); err != nil {
		return nil, err
	} else if parts != nil {
		return &Geometry{Type: "GeometryCollection", Geometries: parts}, nil
	}
	if parts, err := l.addObjects(o.Geometry, nesting+1, false); err != nil {
		return nil, err
	} else if parts != nil {
		return parts[0], nil
	}
	if o.Coordinates == nil {
		return nil, nil
	}
	return l.addGeometry(strings.Trim(string(o.Type), `"`), o.Coordinates)
}

// addGeometry passes coordinates on as they were written, with their heights and all their digits.
func (l *layer) addGeometry(kind string, text json.RawMessage) (*Geometry, error) {
	const mostPerPosition = 5 // a bracket, and commas after up to four numbers
	if bytes.Count(text, []byte(","))+bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) > mostPerPosition*maxPositions {
		return nil, errTooManyPositions
	}
	var coordinates any
	if err := json.Unmarshal(text, &coordinates); err != nil {
		return nil, unreadableJSON(err)
	}
	l.begin()
	from, unusable := len(l.positions), l.unusable
	if err := l.addCoordinates(coordinates, kind == "MultiPoint"); err != nil || !l.drawn || len(l.positions) == from || l.unusable > unusable {
		return nil, err
	}
	if depth, known := depths[kind]; !known || !isNested(coordinates, depth) {
		l.skipShape(fmt.Sprintf("%.20s", cmp.Or(kind, "geometry")))
		return nil, nil
	}
	return &Geometry{Type: kind, Coordinates: text}, nil
}

// isNested reports whether there are so many lists around each position.
func isNested(value any, depth int) bool {
	list, isList := value.([]any)
	if depth == 0 {
		return len(list) >= 2 && isPlain(list[0])
	}
	return isList && !slices.ContainsFunc(list, func(part any) bool { return !isNested(part, depth-1) })
}

func (l *layer) addGeoFeature(o *object, geometry *Geometry) error {
	feature := &Feature{Geometry: geometry, Properties: map[string]any{}}
	if o.ID != nil {
		feature.ID = o.ID
	}
	if bytes.Count(o.Properties, []byte(":")) > maxProperties {
		return fmt.Errorf("one of its features has over %d properties", maxProperties)
	}
	var properties map[string]json.RawMessage
	_ = json.Unmarshal([]byte(l.words(o.Properties)), &properties) // anything but an object is none
	for name, value := range properties {
		feature.Properties[name] = value
	}
	return l.addFeature(feature)
}

// systemOf returns the name or the number of a coordinate system, or "".
func systemOf(crs any) string {
	switch crs := crs.(type) {
	case string:
		return crs
	case float64:
		return fmt.Sprint("EPSG:", crs)
	case map[string]any:
		return systemOf(crs["properties"]) + systemOf(crs["name"]) + systemOf(crs["code"])
	}
	return ""
}

// addCoordinates takes a position, or lists of them to any depth.
func (l *layer) addCoordinates(value any, markers bool) error {
	list, _ := value.([]any)
	if len(list) >= 2 {
		lon, hasLon := list[0].(float64)
		if lat, hasLat := list[1].(float64); hasLon && hasLat {
			return l.add(lat, lon)
		}
	}
	if isPlain(value) || slices.ContainsFunc(list, isPlain) {
		l.skip(func() error {
			text, _ := json.Marshal(value) // it came from JSON
			return fmt.Errorf("its coordinates hold %.40s where [longitude, latitude] belongs", text)
		})
		return nil
	}
	l.begin()
	for _, part := range list {
		if err := l.addCoordinates(part, markers); err != nil {
			return err
		}
		if markers {
			l.begin()
		}
	}
	return nil
}

// isPlain reports whether a value of JSON is neither a list nor null.
func isPlain(value any) bool {
	_, isList := value.([]any)
	return !isList && value != nil
}
