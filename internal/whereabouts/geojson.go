package whereabouts

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
)

// recordSeparator starts each object of a sequence, in RFC 8142.
const recordSeparator = "\x1e"

// looksLikeGeoJSON also holds for a damaged file, whose writer should hear why it has no place.
var looksLikeGeoJSON = regexp.MustCompile(`"type"\s*:\s*"(Feature|(Feature|Geometry)Collection|(Multi)?(Point|LineString|Polygon))"`)

// object is any GeoJSON object.
type object struct {
	Type                 any
	Features, Geometries []*object
	Geometry             *object
	Coordinates          any
	CRS                  any // of the format before RFC 7946, which GIS programs still write
}

// readGeoJSON takes one object, a list of them, or one after another.
func (l *layer) readGeoJSON(text []byte) (isLayer bool, _ error) {
	if !looksLikeGeoJSON.Match(text) {
		return false, nil
	}
	text = bytes.TrimSpace(bytes.ReplaceAll(text, []byte(recordSeparator), nil))
	for values := json.NewDecoder(bytes.NewReader(text)); ; {
		var top object
		var into any = &top
		if text[0] == '[' {
			into = &top.Features
		}
		if err := values.Decode(into); err == io.EOF {
			return true, nil
		} else if err != nil {
			return true, fmt.Errorf("its GeoJSON cannot be read: %w", err)
		}
		if err := l.addObject(&top); err != nil {
			return true, err
		}
	}
}

func (l *layer) addObject(o *object) error {
	if o == nil {
		return nil
	}
	if system := systemOf(o.CRS); system != "" && !agreesWithWGS84(system) {
		return fmt.Errorf("its coordinates are in %.80q; export it in WGS 84 (EPSG:4326)", system)
	}
	for _, part := range slices.Concat(o.Features, o.Geometries, []*object{o.Geometry}) {
		if err := l.addObject(part); err != nil {
			return err
		}
	}
	l.begin()
	return l.addCoordinates(o.Coordinates, o.Type == "MultiPoint")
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
