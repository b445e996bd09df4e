package whereabouts

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/cairn/internal/item"
)

var (
	// looksLikeGeoJSON also holds for a damaged file, whose writer should hear why it has no place.
	looksLikeGeoJSON = regexp.MustCompile(`"type"\s*:\s*"(Feature|(Feature|Geometry)Collection|(Multi)?(Point|LineString|Polygon))"`)
	// inDegrees matches the systems that agree with WGS 84 to a metre or two.
	inDegrees = regexp.MustCompile(`(?i)\b(CRS84|CRS83|4326|4979|4258|4269|4283|7844|4167|6668)$`)
)

// object is any GeoJSON object.
type object struct {
	Features, Geometries []*object
	Geometry             *object
	Coordinates          any
	CRS                  struct{ Properties struct{ Name string } } // of the format before RFC 7946, which GIS programs still write
}

// ofGeoJSON returns the middle of the box around all positions. The file may have one object a line.
func ofGeoJSON(file []byte) (item.Place, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	if err != nil || !looksLikeGeoJSON.Match(text) {
		return item.Place{}, nil
	}
	var all object
	for objects := json.NewDecoder(bytes.NewReader(text)); ; {
		var o object
		if err := objects.Decode(&o); err == io.EOF {
			break
		} else if err != nil {
			return item.Place{}, fmt.Errorf("its GeoJSON cannot be read: %w", err)
		}
		all.Features = append(all.Features, &o)
	}
	var b box
	if err := b.addObject(&all); err != nil || !b.origin.Known {
		return item.Place{}, err
	}
	return b.origin.Moved((b.west+b.east)/2, (b.south+b.north)/2), nil
}

// box is in metres from its first position, so it may span the 180th meridian.
type box struct {
	origin                   item.Place
	west, east, south, north float64
}

func (b *box) addObject(o *object) error {
	if o == nil {
		return nil
	}
	if system := o.CRS.Properties.Name; system != "" && !inDegrees.MatchString(system) {
		return fmt.Errorf("its coordinates are in %q; export it in WGS 84 (EPSG:4326)", system)
	}
	for _, part := range slices.Concat(o.Features, o.Geometries, []*object{o.Geometry}) {
		if err := b.addObject(part); err != nil {
			return err
		}
	}
	return b.addCoordinates(o.Coordinates)
}

// addCoordinates takes a position, or lists of them to any depth.
func (b *box) addCoordinates(value any) error {
	list, isList := value.([]any)
	if !isList && value != nil {
		return fmt.Errorf("its coordinates hold %#v where [longitude, latitude] belongs", value)
	}
	if len(list) >= 2 {
		lon, hasLon := list[0].(float64)
		if lat, hasLat := list[1].(float64); hasLon && hasLat {
			return b.addPosition(lat, lon)
		}
	}
	for _, part := range list {
		if err := b.addCoordinates(part); err != nil {
			return err
		}
	}
	return nil
}

func (b *box) addPosition(lat, lon float64) error {
	place, err := placeAt(lat, lon)
	if err != nil {
		return fmt.Errorf("%w; GeoJSON has the longitude first, in WGS 84", err)
	}
	if !b.origin.Known {
		b.origin = place
	}
	east, north := place.From(b.origin)
	b.west, b.east, b.south, b.north = min(b.west, east), max(b.east, east), min(b.south, north), max(b.north, north)
	return nil
}
