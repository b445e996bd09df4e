package page_test

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/jpeg"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
)

// floodOutline covers where the devices start, and has its middle 5 km north of there.
const floodOutline = `{"type": "Polygon", "coordinates": [[[9.97, 53.53], [9.99, 53.53], [9.99, 53.64], [9.97, 53.64], [9.97, 53.53]]]}`

// photoFrom returns a JPEG that is large enough to travel in chunks, with a position north and east in its EXIF.
func photoFrom(lat, lon float64) []byte {
	noise := image.NewGray(image.Rect(0, 0, 900, 600))
	must(rand.NewChaCha8([32]byte{}).Read(noise.Pix))
	var photo bytes.Buffer
	if err := jpeg.Encode(&photo, noise, nil); err != nil {
		panic(err)
	}
	type tag struct {
		ID, Kind     uint16
		Count, Value uint32
	}
	const gpsAt, anglesAt = 26, 80
	angle := func(degrees float64) [6]uint32 { return [6]uint32{uint32(math.Round(degrees * 1e6)), 1e6, 0, 1, 0, 1} }
	exif := []byte("Exif\x00\x00II*\x00")
	for _, part := range []any{
		uint32(8), uint16(1), tag{0x8825, 4, 1, gpsAt}, uint32(0),
		uint16(4), []tag{{1, 2, 2, 'N'}, {2, 5, 3, anglesAt}, {3, 2, 2, 'E'}, {4, 5, 3, anglesAt + 24}}, uint32(0), angle(lat), angle(lon),
	} {
		exif = must(binary.Append(exif, binary.LittleEndian, part))
	}
	return slices.Concat(binary.BigEndian.AppendUint16([]byte("\xff\xd8\xff\xe1"), uint16(2+len(exif))), exif, photo.Bytes()[2:])
}

func (b browser) chooseFile(name string, content []byte) {
	b.t.Helper()
	path := filepath.Join(b.t.TempDir(), name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		b.t.Fatal(err)
	}
	b.do("choose "+name, chromedp.SetUploadFiles("#file", []string{path}))
	b.see("Remove the photo or file")
}

// saveAndFind saves the form, and returns the item's entry in the catalog.
func (b browser) saveAndFind(m member, name string) client.Item {
	b.t.Helper()
	b.tap("Save")
	b.see("Saved on two devices")
	for page, err := range m.List(b.t.Context(), client.Query{Filter: client.Filter{Prefix: name}}) {
		return must(page, err).Items[0]
	}
	panic("no listing")
}

func wantPlace(t *testing.T, item client.Item, lat, lon float64) {
	t.Helper()
	if item.Place == nil || math.Hypot(item.Place.Lat-lat, item.Place.Lon-lon) > 1e-6 {
		t.Errorf("%s is at %v, not %v,%v", item.Name, item.Place, lat, lon)
	}
}

func TestAPhotoIsFiledWhereItWasTaken(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("write")
	b.fill("#name", "roof")
	b.chooseFile("roof.jpg", photoFrom(53.585, 9.98))
	b.await("(scrollTo(0, 1e4), true)")
	b.look("taken")
	b.reload()
	wantPlace(t, b.saveAndFind(ada, "roof"), 53.585, 9.98)

	b.tap("Edit")
	b.fill("#text", "the north side")
	wantPlace(t, b.saveAndFind(ada, "roof"), 53.585, 9.98)

	b.tap("Edit")
	b.tap("Remove the photo")
	b.chooseFile("other.jpg", photoFrom(53.5, 10))
	wantPlace(t, b.saveAndFind(ada, "roof"), 53.5, 10)
}

func TestAChosenPlaceGoesBeforeAPhotos(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("write?at=53.55,9.99")
	b.fill("#name", "picked")
	b.chooseFile("roof.jpg", photoFrom(53.585, 9.98))
	b.see("Where it was taken: 5\u00a0km\u00a0N")
	wantPlace(t, b.saveAndFind(ada, "picked"), 53.55, 9.99)

	b.tap("Write")
	b.fill("#name", "removed")
	b.chooseFile("roof.jpg", photoFrom(53.585, 9.98))
	b.tap("Remove the photo")
	b.seePressed("Where I am")
	wantPlace(t, b.saveAndFind(ada, "removed"), 53.54, 9.98)
}

func TestALayerGetsItsOwnPlaceAndExtentOrNone(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("write")
	for name, layer := range map[string]string{
		"flood.geojson": floodOutline,
		"route.gpx":     `<gpx xmlns="http://www.topografix.com/GPX/1/1"><trk><trkseg><trkpt lat="53.53" lon="9.97"/><trkpt lat="53.64" lon="9.99"/></trkseg></trk></gpx>`,
		"dyke.kml":      `<kml xmlns="http://www.opengis.net/kml/2.2"><Placemark><LineString><coordinates>9.97,53.53 9.99,53.64</coordinates></LineString></Placemark></kml>`,
	} {
		b.tap("Write")
		b.fill("#name", name)
		b.chooseFile(name, []byte(layer))
		got := b.saveAndFind(ada, name)
		if wantPlace(t, got, 53.585, 9.98); got.Extent == nil || got.Extent.String() != "53.53,9.97,53.64,9.99" {
			t.Errorf("%s covers %v", name, got.Extent)
		}
		b.seeInOrder("Covers", "1.3\u00a0km by 12.2\u00a0km")
	}

	b.tap("Write")
	b.fill("#name", "empty")
	b.chooseFile("empty.kml", []byte(`<kml xmlns="http://www.opengis.net/kml/2.2"><Document/></kml>`))
	b.see("The file has no place")
	if got := b.saveAndFind(ada, "empty"); got.Place != nil {
		t.Errorf("a layer without a place is at %v", got.Place)
	}
}

func TestAnEditKeepsThePlaceUnlessItSaysOtherwise(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", at(0, 100))
	b := ada.open("edit?name=victims")
	b.fill("#text", "three people")
	ada.put("victims", "two people", client.WriteOptions{Place: &client.Place{Lat: 53.55, Lon: 9.99}})
	b.tap("Save")
	b.see("changed meanwhile", "53.55000, 9.99000")
	wantPlace(t, b.saveAndFind(ada, "victims"), 53.55, 9.99)

	b.tap("Edit")
	b.tap("No place")
	if got := b.saveAndFind(ada, "victims"); got.Place != nil {
		t.Errorf("it is still at %v", got.Place)
	}
}
