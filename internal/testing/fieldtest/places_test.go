package fieldtest

import (
	"archive/zip"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	atQuay, atGate, atMill = "53.54,9.98", "53.6,9.9", "53.7,9.8"
	street                 = "53.5463,9.98" // 700 m from the middle of the flood
)

// floodLayer is 2 km across at a half-width of 0.015 degrees, and has so many bytes that no packing shrinks.
func floodLayer(halfWidth float64, bytes int) string {
	var survey strings.Builder
	for survey.Len() < bytes {
		survey.WriteString(rand.Text())
	}
	return fmt.Sprintf(`{"type": "Feature", "properties": {"survey": %q}, "geometry": {"type": "Polygon", "coordinates":
		[[[%.4[2]f, 53.531], [%.4[3]f, 53.531], [%.4[3]f, 53.549], [%.4[2]f, 53.531]]]}}`, &survey, 9.98-halfWidth, 9.98+halfWidth)
}

// photoAt returns the start of a JPEG whose EXIF has signed degrees, after a pointer that leads nowhere if it is odd.
func photoAt(letters string, lat, lon [2]int32, odd bool) string {
	type tag struct {
		ID, Kind     uint16
		Count, Value uint32
	}
	first := map[bool]tag{false: {0x0112, 3, 1, 1}, true: {0x8769, 7, 4, 1 << 30}}[odd]
	tiff := []byte("Exif\x00\x00II*\x00")
	for _, part := range []any{
		uint32(8), uint16(2), first, tag{0x8825, 4, 1, 38}, uint32(0),
		uint16(4), []tag{{1, 2, 2, uint32(letters[0])}, {2, 10, 3, 92}, {3, 2, 2, uint32(letters[1])}, {4, 10, 3, 116}}, uint32(0),
		lat, []int32{0, 1, 0, 1}, lon, []int32{0, 1, 0, 1},
	} {
		tiff, _ = binary.Append(tiff, binary.LittleEndian, part)
	}
	return "\xff\xd8\xff\xe1\x00" + string([]byte{byte(2 + len(tiff))}) + string(tiff) + "\xff\xd9"
}

var quayPhoto = photoAt("NE", [2]int32{5354, 100}, [2]int32{998, 100}, false)

// file writes one, and returns its path.
func (f *field) file(name, content string) string {
	f.check(os.MkdirAll(filepath.Dir(f.path(name)), 0o700))
	f.check(os.WriteFile(f.path(name), []byte(content), 0o600))
	return f.path(name)
}

// namesNear lists the names within 250 m.
func (d *device) namesNear(place string) string {
	var listing struct{ Items []struct{ Name string } }
	_, answer := d.call("GET", "/v1/items?near="+place, "")
	d.check(json.Unmarshal([]byte(answer), &listing))
	var names []string
	for _, listed := range listing.Items {
		names = append(names, listed.Name)
	}
	return strings.Join(names, " ")
}

func (d *device) expectNear(place, names string) {
	d.Helper()
	if got := d.namesNear(place); got != names {
		d.Errorf("near %s, %s lists %q, not %q", place, d.name, got, names)
	}
}

func (d *device) expectSaid(said string, parts ...string) {
	d.Helper()
	for _, part := range parts {
		if !strings.Contains(said, part) {
			d.Errorf("%s does not say %q:\n%s", d.name, part, said)
		}
	}
}

func newPlacesField(t *testing.T) (f *field, base, aide *device) {
	t.Parallel()
	f = newField(t)
	f.connect(0, [2]string{"base", "aide"}, [2]string{"aide", "ada"})
	base, aide = f.addDevice("base", "flood"), f.addDevice("aide", "flood")
	base.saves("hello", "x")
	return f, base, aide
}

func TestAMapCountsWhereverItCovers(t *testing.T) {
	f, base, _ := newPlacesField(t)
	ada := f.enroll("ada", "flood")
	ada.node = ada.start(append(ada.nodeCommand(), "--copy-budget", "20KB")...) // so she knows the map from the news alone
	base.cairn("put", "flood", f.file("flood.geojson", floodLayer(0.015, 60_000)), "--wait", "1m")
	base.cairn("put", "note", f.file("note", "gate is locked"), "--place", street, "--wait", "1m")
	ada.reads("base/note", "gate is locked")
	f.eventually("ada lists the map at its middle", func() bool { return ada.namesNear(atQuay) == "flood" })
	ada.expectNear(street, "flood note")
	_, readiness := ada.call("GET", "/v1/ready?near="+street, "")
	ada.expectSaid(readiness, `"ready":false`)

	const downstream = "53.54,10.02"
	ada.expectNear(downstream, "")
	base.cairn("put", "flood", f.file("flood.geojson", floodLayer(0.05, 60_000)), "--wait", "1m")
	f.eventually("ada hears that the flood has grown", func() bool { return ada.namesNear(downstream) == "flood" })

	base.cairn("export", f.path("shift.cairn"))
	f.connect(0)
	f.check(ada.node.Process.Signal(syscall.SIGTERM))
	f.check(ada.node.Wait())
	ada.startNode()
	ada.expectNear(downstream, "flood")
	cy := f.addDevice("cy", "flood")
	cy.cairn("import", f.path("shift.cairn"))
	cy.expectNear(downstream, "flood")
	cy.expectSaid(cy.cairn("get", "base/flood", "--json"), `"east": 10.03`)
}

func TestFilesGetTheirPlaceOrPutSaysWhyNot(t *testing.T) {
	f, base, _ := newPlacesField(t)
	const kml = `<kml><Placemark><LineString><coordinates>179.9,-17 -179.7,-16.9</coordinates></LineString></Placemark></kml>`
	var kmz bytes.Buffer
	archive := zip.NewWriter(&kmz)
	member, err := archive.Create("doc.kml")
	f.check(err)
	fmt.Fprint(member, kml)
	f.check(archive.Close())
	for name, content := range map[string]string{
		"reef.kml": kml, "reef.kmz": kmz.String(),
		"reef.gpx":      `<gpx><rte><rtept lat="-17" lon="179.9"/><rtept lat="-16.9" lon="-179.7"/></rte></gpx>`,
		"stray.geojson": `{"type": "MultiPoint", "coordinates": [[9.979, 53.54], [0, 0], [9.981, 53.54]]}`,
		"odd.jpg":       photoAt("NE", [2]int32{5354, 100}, [2]int32{998, 100}, true),
		"signed.jpg":    photoAt("SW", [2]int32{-3345, 100}, [2]int32{-7066, 100}, false),
		"blank.jpg":     photoAt("NE", [2]int32{0, 0}, [2]int32{998, 100}, false),
		"bare.png":      "\x89PNG\r\n\x1a\n and no more than a picture", "empty.kmz": "", "note.txt": "no map",
	} {
		f.file("maps/"+name, content)
	}
	said := base.cairn("put", "m", f.path("maps"), "--wait", "1m")
	base.expectSaid(said, "m/blank.jpg gets no place: its EXIF says that the camera had no fix", "m/bare.png gets no place", "m/empty.kmz gets no place", "1 at 0,0")
	if strings.Count(said, "no place") != 3 {
		t.Errorf("put says:\n%s", said)
	}
	base.saves("through-the-api", quayPhoto)
	for place, names := range map[string]string{
		"-16.95,179.95": "m/reef.gpx m/reef.kml m/reef.kmz", "-16.95,-179.75": "m/reef.gpx m/reef.kml m/reef.kmz", "-16.95,0": "",
		atQuay: "m/odd.jpg m/stray.geojson through-the-api", "26.77,4.99": "", "-33.45,-70.66": "m/signed.jpg", "0,9.98": "",
	} {
		base.expectNear(place, names)
	}
}

func TestWhatWasSetByHandOutlivesEditsAndRepeats(t *testing.T) {
	f, base, aide := newPlacesField(t)
	put := func(args ...string) string { return base.cairn(append([]string{"put", "--wait", "1m"}, args...)...) }
	put("m/plan.pdf", f.file("maps/plan.pdf", "%PDF-1.4"), "--place", atGate)
	put("m/roof.jpg", f.file("maps/roof.jpg", quayPhoto), "--place", atGate)
	put("m/home.jpg", f.file("maps/home.jpg", quayPhoto), "--place", "none")
	put("m/gas.txt", f.file("maps/gas.txt", "gas,gate 3"), "--place", atGate, "--urgent", "--type", "text/csv")
	put("m/flood.geojson", f.file("maps/flood.geojson", floodLayer(0.015, 0)), "--place", atGate)
	const all = "m/flood.geojson m/gas.txt m/plan.pdf m/roof.jpg"
	base.expectSaid(put("m", f.path("maps")), "0 saved, 5 unchanged")

	f.file("maps/flood.geojson", floodLayer(0.05, 0))
	f.file("maps/roof.jpg", quayPhoto+"cropped")
	f.file("maps/plan.pdf", "%PDF-1.5")
	base.expectSaid(put("m", f.path("maps")), "3 saved, 2 unchanged")
	base.saves("m/plan.pdf", "%PDF-1.6")
	base.expectSaid(put("m/gas.txt", f.file("maps/gas.txt", "gas,spreading")), "no longer be urgent")
	base.expectSaid(base.cairn("get", "me/m/gas.txt", "--json"), `"type": "text/csv"`)
	base.expectNear(atGate, all)
	base.expectNear("53.54,10.02", "m/flood.geojson")
	base.expectNear(atQuay, "m/flood.geojson")

	// An edit in the outbox keeps the place of the one before it.
	f.connect(0)
	base.cairn("put", "queued", f.file("queued", "first"), "--place", atMill, "--queue", "--wait", "0")
	base.cairn("put", "queued", f.file("queued", "second"), "--queue", "--wait", "0")
	f.connect(0, [2]string{"base", "aide"})
	aide.reads("base/queued", "second")
	aide.expectNear(atMill, "queued")

	// So does one that is made on an empty disk, before the device has met its earlier versions.
	f.connect(0)
	loseDisk := func() {
		base.killNode()
		f.check(os.RemoveAll(base.dataFolder()))
		base.startNode()
	}
	loseDisk()
	base.cairn("put", "queued", f.file("queued", "third"), "--queue", "--wait", "0")
	f.connect(0, [2]string{"base", "aide"})
	aide.reads("base/queued", "third")
	aide.expectNear(atMill, "queued")
	loseDisk()
	put("m", f.path("maps"), "--overwrite") // the plan was last saved over HTTP
	base.expectNear(atGate, all)
	base.expectNear(atQuay, "m/flood.geojson")

	put("m/roof.jpg", f.path("maps/roof.jpg"), "--place", "file")
	put("m/plan.pdf", f.path("maps/plan.pdf"), "--place", "none")
	base.expectNear(atGate, "m/flood.geojson m/gas.txt")
	base.expectNear(atQuay, "m/flood.geojson m/roof.jpg")
}

func TestNoFileHangsPutOrKeepsItFromAnInterrupt(t *testing.T) {
	f, base, _ := newPlacesField(t)
	const backwards = "\x00\x00\x00\x18ftypheic\x00\x00\x00\x00mif1heic\x00\x00\x00\x34meta\x00\x00\x00\x00" +
		"\x00\x00\x00\x08free\x00\x00\x00\x01free\xff\xff\xff\xff\xff\xff\xff\xf8" // a box whose length leads back
	put := func(limit time.Duration, file string) string {
		return f.run("ip", "netns", "exec", base.namespace, "env", "XDG_STATE_HOME="+f.path("state"), "sh", "-c",
			fmt.Sprintf(`timeout --foreground --preserve-status -s INT -k 20 %.0f "$0" put photo "$1" --wait 1m; echo "exit $?"`, limit.Seconds()), f.path("cairn"), file)
	}
	base.expectSaid(put(patience/2, f.file("photo.heic", backwards+strings.Repeat("\x00", 16))), "gets no place", "exit 0")
	f.check(syscall.Mkfifo(f.path("stalled"), 0o600))
	base.expectSaid(put(3*time.Second, f.path("stalled")), "interrupted", "exit 1")
}
