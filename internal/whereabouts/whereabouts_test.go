package whereabouts

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"image/jpeg"
	"math"
	"strings"
	"testing"

	"example.com/cairn/internal/item"
)

// photo returns a JPEG whose EXIF has these hemispheres, and degrees in thousandths.
func photo(northSouth, eastWest byte, lat, lon uint32) string {
	type entry struct {
		Tag, Type    uint16
		Count, Value uint32
	}
	const gpsAt, valuesAt = 26, 80
	tiff := []byte("II*\x00")
	for _, part := range []any{
		uint32(8), uint16(1), entry{0x8825, 4, 1, gpsAt}, uint32(0),
		uint16(4), []entry{{1, 2, 2, uint32(northSouth)}, {2, 5, 3, valuesAt}, {3, 2, 2, uint32(eastWest)}, {4, 5, 3, valuesAt + 24}}, uint32(0),
		[]uint32{lat, 1000, 0, 1, 0, 1, lon, 1000, 0, 1, 0, 1},
	} {
		tiff, _ = binary.Append(tiff, binary.LittleEndian, part)
	}
	return "\xff\xd8\xff\xe1\x00" + string([]byte{byte(8 + len(tiff))}) + "Exif\x00\x00" + string(tiff) + barePhoto()[2:]
}

func barePhoto() string {
	var file bytes.Buffer
	_ = jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 8, 8)), nil)
	return file.String()
}

const point = `{"type": "Point", "coordinates": [9.98, 53.54, 12]}`

func TestFilesGiveTheirPlace(t *testing.T) {
	hamburg := item.PlaceAt(53.54, 9.98)
	feature := func(geometry string) string {
		return `{"type": "Feature", "properties": {"coordinates": [1, 2]}, "geometry": ` + geometry + "}"
	}
	for file, want := range map[string]item.Place{
		photo('N', 'E', 53_540, 9_980):  hamburg,
		photo('S', 'W', 33_450, 70_660): item.PlaceAt(-33.45, -70.66),
		point:                           hamburg,
		"\ufeff" + feature(point):       hamburg,
		feature(point) + "\r\n" + feature(`{"type": "Point", "coordinates": [10, 53.56]}`): item.PlaceAt(53.55, 9.99),
		`{"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "urn:ogc:def:crs:OGC:1.3:CRS84"}}, "features": [` +
			feature("null") + "," + feature(`{"type": "MultiPolygon", "coordinates": [[[[9.97, 53.53], [9.99, 53.53], [9.99, 53.55], [9.97, 53.53]]]]}`) + "]}": hamburg,
		`{"type": "LineString", "coordinates": [[179.9, -17], [-179.7, -17]]}`: item.PlaceAt(-17, -179.9),
		`{"type": "FeatureCollection", "features": []}`:                        {},
		`{"type": "note", "coordinates": [1, 2]}`:                              {},
		"two people, cellar": {},
		barePhoto():          {},
	} {
		if got, err := Of([]byte(file)); err != nil || got.Known != want.Known || math.Hypot(got.From(want)) > 0.1 {
			t.Errorf("%.80q is at %v, %v", file, got, err)
		}
	}
}

func TestAPlaceThatCannotBeUsedNamesItsCause(t *testing.T) {
	for file, cause := range map[string]string{
		photo('N', 'E', 0, 0):                                 "no fix",
		photo(0, 'E', 53_540, 9_980):                          "north or south",
		photo('N', 'E', 95_000, 9_980):                        "not degrees",
		point[:len(point)-3]:                                  "cannot be read",
		`{"type": "Point", "coordinates": [565000, 5932000]}`: "WGS 84",
		`{"type": "Point", "coordinates": ["9.98", "53.54"]}`: `"9.98"`,
		`{"type": "Point", "coordinates": [5, 5], "crs": {"properties": {"name": "EPSG:25832"}}}`: "EPSG:25832",
	} {
		if got, err := Of([]byte(file)); got.Known || !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%.80q is at %v, %v", file, got, err)
		}
	}
}

func FuzzAnyFileGivesAPlaceOnEarthOrNone(f *testing.F) {
	f.Add([]byte(photo('N', 'E', 53_540, 9_980)))
	f.Add([]byte(point))
	f.Fuzz(func(t *testing.T, file []byte) {
		place, err := Of(file)
		if _, bad := placeAt(place.Degrees()); bad != nil || place.Known && err != nil {
			t.Error(place, err)
		}
	})
}
