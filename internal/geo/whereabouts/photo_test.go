package whereabouts

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/jpeg"
	"math"
	"slices"
	"testing"

	"example.com/cairn/internal/model/item"
)

// tag is an entry of an EXIF directory.
type tag struct {
	ID, Kind     uint16
	Count, Value uint32
}

// camera says how a position is written. Angles are numerators and denominators in turn.
type camera struct {
	letters   string
	lat, lon  []int64
	signed    bool
	bigEndian bool
	before    []tag // in the first directory
	beside    []tag // in the GPS directory
}

func (c camera) tiff() []byte {
	order, file, shift, kind := binary.ByteOrder(binary.LittleEndian), []byte("II*\x00"), 0, uint16(typeRational)
	if c.bigEndian {
		order, file, shift = binary.BigEndian, []byte("MM\x00*"), 24
	}
	if c.signed {
		kind = typeSignedRational
	}
	gpsAt := uint32(8 + 2 + 12*(len(c.before)+1) + 4)
	valuesAt := gpsAt + uint32(2+12*(len(c.beside)+4)+4)
	gps := append(slices.Clone(c.beside),
		tag{tagLatitudeRef, 2, 2, uint32(c.letters[0]) << shift}, tag{tagLatitude, kind, uint32(len(c.lat) / 2), valuesAt},
		tag{tagLongitudeRef, 2, 2, uint32(c.letters[1]) << shift}, tag{tagLongitude, kind, uint32(len(c.lon) / 2), valuesAt + uint32(4*len(c.lat))})
	parts := []any{uint32(8), uint16(len(c.before) + 1), c.before, tag{tagGPS, 4, 1, gpsAt}, uint32(0), uint16(len(gps)), gps, uint32(0)}
	for _, number := range slices.Concat(c.lat, c.lon) {
		parts = append(parts, uint32(number))
	}
	for _, part := range parts {
		file, _ = binary.Append(file, order, part)
	}
	return file
}

func (c camera) jpeg() string {
	block := "Exif\x00\x00" + string(c.tiff())
	return "\xff\xd8\xff\xe1" + string(binary.BigEndian.AppendUint16(nil, uint16(2+len(block)))) + block + barePhoto()[2:]
}

func barePhoto() string {
	var file bytes.Buffer
	_ = jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 8, 8)), nil)
	return file.String()
}

func box(kind, content string) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(8+len(content)))) + kind + content
}

var (
	quayLat, quayLon = []int64{53, 1, 32, 1, 2400, 100}, []int64{9, 1, 58, 1, 4800, 100}
	atQuay           = camera{letters: "NE", lat: quayLat, lon: quayLon}
	heicStart        = box("ftyp", "heic\x00\x00\x00\x00mif1heic")
	// backwardsHEIC has a box whose length leads back to the one before.
	backwardsHEIC = heicStart + box("meta", "\x00\x00\x00\x00"+box("free", "")+"\x00\x00\x00\x01free\xff\xff\xff\xff\xff\xff\xff\xf8"+string(make([]byte, 16)))
)

func TestPhotosGiveTheirPlace(t *testing.T) {
	quay, santiago := item.PlaceAt(53.54, 9.98), item.PlaceAt(-33.45, -70.66)
	with := func(before, beside []tag) string {
		return camera{letters: "NE", lat: quayLat, lon: quayLon, before: before, beside: beside}.jpeg()
	}
	south, west := []int64{-33, 1, 27, 1, 0, 1}, []int64{-70, 1, -39, 1, -36, 1}
	for name, c := range map[string]struct {
		file string
		want item.Place
	}{
		"JPEG":       {atQuay.jpeg(), quay},
		"TIFF":       {string(atQuay.tiff()), quay},
		"PNG":        {"\x89PNG\r\n\x1a\n" + box("eXIf", string(atQuay.tiff())), quay},
		"WebP":       {"RIFF\x00\x00\x00\x00WEBPVP8X" + box("EXIF", string(atQuay.tiff())), quay},
		"HEIC":       {heicStart + box("mdat", "\x00\x00\x00\x06Exif\x00\x00"+string(atQuay.tiff())), quay},
		"large":      {atQuay.jpeg() + string(make([]byte, 5_000_000)), quay},
		"big-endian": {camera{letters: "NE", lat: quayLat, lon: quayLon, bigEndian: true}.jpeg(), quay},

		"south and west":         {camera{letters: "SW", lat: []int64{3345, 100}, lon: []int64{7066, 100}}.jpeg(), santiago},
		"lower case":             {camera{letters: "sw", lat: []int64{3345, 100}, lon: []int64{7066, 100}}.jpeg(), santiago},
		"signed twice":           {camera{letters: "SW", lat: south, lon: west, signed: true}.jpeg(), santiago},
		"signed, wrong letters":  {camera{letters: "NE", lat: south, lon: west, signed: true}.jpeg(), santiago},
		"signed, no letters":     {camera{letters: "\x00\x00", lat: south, lon: west, signed: true}.jpeg(), santiago},
		"signed as unsigned":     {camera{letters: "SW", lat: south, lon: west}.jpeg(), santiago},
		"one degree south":       {camera{letters: "SE", lat: []int64{-1, 1, 30, 1}, lon: quayLon, signed: true}.jpeg(), item.PlaceAt(-1.5, 9.98)},
		"large numerators":       {camera{letters: "NE", lat: []int64{53, 1, 32, 1, 24e8, 1e8}, lon: quayLon}.jpeg(), quay},
		"unneeded parts are 0/0": {camera{letters: "NE", lat: []int64{5354, 100, 0, 0, 0, 0}, lon: []int64{9, 1, 588, 10, 0, 0}}.jpeg(), quay},
		"on the meridian":        {camera{letters: "NE", lat: quayLat, lon: []int64{0, 1, 0, 1, 0, 1}}.jpeg(), item.PlaceAt(53.54, 0)},

		"after a tag of no type":      {with([]tag{{0x010f, 99, 1, 0}}, nil), quay},
		"after a pointer to nowhere":  {with([]tag{{0x8769, 4, 1, 1 << 30}}, nil), quay},
		"after a pointer of odd type": {with([]tag{{0x8769, 7, 4, 8}}, nil), quay},
		"after a bad GPS pointer":     {with([]tag{{tagGPS, 4, 1, 1 << 30}}, nil), quay},
		"after a bad GPS tag":         {with(nil, []tag{{0, 5, 3, 1 << 30}, {tagLatitude, 5, 3, 1 << 30}, {tagLatitudeRef, 2, 2, 0}}), quay},
		"after EXIF with a blank":     {camera{letters: "NE", lat: []int64{0, 0}, lon: []int64{0, 0}}.jpeg()[:110] + atQuay.jpeg()[2:], quay},
	} {
		if got := Of([]byte(c.file)); got.Remark != "" || !got.Place.Known || got.Place.MetresFrom(c.want) > 0.1 {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAPhotoWithoutAPlaceNamesTheCause(t *testing.T) {
	all := func(above, below int64) []int64 { return slices.Repeat([]int64{above, below}, 3) }
	expectNoPlace(t, map[string]string{
		barePhoto():        "no EXIF position",
		backwardsHEIC:      "no EXIF position",
		atQuay.jpeg()[:96]: "cannot be read",

		camera{letters: "NE", lat: all(0, 1), lon: all(0, 1)}.jpeg():                                                     "no fix",
		camera{letters: "NE", lat: all(0, 0), lon: quayLon}.jpeg():                                                       "no fix",
		camera{letters: "NE", lat: []int64{53, 1, 0, 0, 0, 0}, lon: quayLon}.jpeg():                                      "no fix",
		camera{letters: "NE", lat: []int64{53, 0, 32, 1, 24, 1}, lon: quayLon}.jpeg():                                    "no fix",
		camera{letters: "NE", lat: all(math.MaxUint32, math.MaxUint32), lon: all(math.MaxUint32, math.MaxUint32)}.jpeg(): "no fix",
		camera{letters: "NE", lat: all(-1, -1), lon: all(-1, -1), signed: true}.jpeg():                                   "no fix",
		camera{letters: "NE", lat: all(math.MaxUint32, 1), lon: all(math.MaxUint32, 1)}.jpeg():                           "no fix",
		camera{letters: "NE", lon: quayLon}.jpeg():                                                                       "no fix",
		camera{letters: "NE", lat: quayLat, lon: quayLon, beside: []tag{{tagStatus, 2, 2, 'V'}}}.jpeg():                  "no fix",
		camera{letters: "\x00E", lat: quayLat, lon: quayLon}.jpeg():                                                      "north or south",
		camera{letters: "NE", lat: []int64{95, 1}, lon: quayLon}.jpeg():                                                  "not degrees",
	})
}
