package whereabouts

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
)

const (
	point    = `{"type": "Point", "coordinates": [9.98, 53.54, 12]}`
	floodGeo = `{"type": "MultiPolygon", "coordinates": [[[[9.97, 53.53], [9.99, 53.53], [9.99, 53.55], [9.97, 53.53]]]]}`
	corners  = "9.97,53.53,0 9.99,53.55,0"
)

var (
	quay     = item.PlaceAt(53.54, 9.98)
	flood    = over(53.53, 9.97, 53.55, 9.99)
	floodKML = kml(`<Placemark><name>Überflutung</name><Polygon><outerBoundaryIs><LinearRing>
		<coordinates>
			9.97,53.53,0 9.99,53.53,0 9.99,53.55,0 9.97,53.53,0
		</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark>`)
	floodGPX = gpx(`<metadata><bounds minlat="1" minlon="1" maxlat="60" maxlon="60"/></metadata>
		<trk><trkseg><trkpt lat="53.53" lon="9.97"><ele>4</ele></trkpt><trkpt lon='9.99' lat='53.55'/></trkseg></trk>`)
)

func over(south, west, north, east float64) item.Place {
	extent := item.ExtentOf(south, west, north, east)
	place := extent.Middle()
	place.Extent = extent
	return place
}

func feature(geometry string) string {
	return `{"type": "Feature", "properties": {"coordinates": [1, 2]}, "geometry": ` + geometry + "}"
}

func geometry(kind, coordinates string) string {
	return feature(`{"type": "` + kind + `", "coordinates": ` + coordinates + "}")
}

func collection(system string, features ...string) string {
	return `{"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "` + system + `"}}, "features": [` + strings.Join(features, ",") + "]}"
}

func kml(content string) string {
	return `<?xml version="1.0" encoding="UTF-8"?>
<kml xmlns="http://www.opengis.net/kml/2.2" xmlns:gx="http://www.google.com/kml/ext/2.2"><Document>
<Style id="red"><LineStyle><width>2</width></LineStyle></Style>` + content + "</Document></kml>\n"
}

func line(coordinates string) string {
	return kml("<Placemark><LineString><coordinates>" + coordinates + "</coordinates></LineString></Placemark>")
}

func overlay(edges string) string {
	return kml("<GroundOverlay><LatLonBox>" + edges + "</LatLonBox></GroundOverlay>")
}

func gpx(content string) string {
	return `<?xml version="1.0"?><gpx version="1.1" xmlns="http://www.topografix.com/GPX/1/1">` + content + "</gpx>"
}

// zipped takes names and contents in turn.
func zipped(members ...string) string {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for ; len(members) > 0; members = members[2:] {
		w, _ := archive.Create(members[0])
		io.WriteString(w, members[1])
	}
	archive.Close()
	return file.String()
}

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

type layerCase struct {
	file string
	want item.Place
}

func expectPlaces(t *testing.T, remark string, cases map[string]layerCase) {
	t.Helper()
	for name, c := range cases {
		got := Of([]byte(c.file))
		if !samePoint(got.Place, c.want) || got.Place.Extent != c.want.Extent || !strings.Contains(got.Remark, remark) || remark == "" && got.Remark != "" {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestGeoJSONGivesItsPlaceAndExtent(t *testing.T) {
	expectPlaces(t, "", map[string]layerCase{
		"point":                {point, quay},
		"byte order mark":      {"\ufeff" + feature(point), quay},
		"UTF-16":               {utf16(floodGeo), flood},
		"one a line":           {feature(point) + "\r\n" + geometry("Point", "[10, 53.56]"), over(53.54, 9.98, 53.56, 10)},
		"sequence":             {"\x1e" + point + "\n\x1e" + floodGeo + "\n", flood},
		"list":                 {"[" + feature(point) + "," + feature(floodGeo) + "]", flood},
		"no geometry":          {collection("urn:ogc:def:crs:OGC:1.3:CRS84", feature("null"), feature(floodGeo)), flood},
		"SIRGAS 2000":          {collection("urn:ogc:def:crs:EPSG::4674", feature(point)), quay},
		"NAD83(2011)":          {collection("EPSG:6318", feature(point)), quay},
		"a far hospital":       {geometry("MultiPoint", "[[9.97, 53.53], [9.98, 53.54], [11.97, 54.53]]"), over(53.53, 9.97, 54.53, 11.97)},
		"past 180":             {geometry("Point", "[183.45, -43.95]"), item.PlaceAt(-43.95, -176.55)},
		"across 180":           {geometry("LineString", "[[179.9, -17], [-179.7, -16]]"), over(-17, 179.9, -16, -179.7)},
		"counted on past 180":  {geometry("LineString", "[[179.9, -17], [180.3, -16]]"), over(-17, 179.9, -16, -179.7)},
		"cut at 180":           {geometry("MultiLineString", "[[[179.9, -17], [180, -17]], [[-180, -17], [-179.7, -16]]]"), over(-17, 179.9, -16, -179.7)},
		"through 180 and -180": {geometry("LineString", "[[179.9, -17], [180, -17], [-180, -17], [-179.7, -16]]"), over(-17, 179.9, -16, -179.7)},
		"markers astride 180":  {geometry("MultiPoint", "[[-179.7, -16], [179.9, -17]]"), over(-17, 179.9, -16, -179.7)},
		"over half the world":  {geometry("Polygon", "[[[-100, 10], [100, 10], [100, 20], [-100, 10]]]"), over(10, -100, 20, 100)},
		"the world":            {geometry("Polygon", "[[[-180, -80], [180, -80], [180, 90], [-180, 90], [-180, -80]]]"), over(-80, -180, 90, 180)},
		"JSON of another kind": {`{"type": "note", "coordinates": [1, 2]}`, item.Place{}},
		"a note":               {"two people, cellar", item.Place{}},
	})
}

func TestKMLAndGPXGiveTheirPlaceAndExtent(t *testing.T) {
	const edges = "<north>53.55</north><south>53.53</south><east>9.99</east><west>9.97</west>"
	named := func(name string) string { return strings.Replace(floodKML, "Überflutung", name, 1) }
	expectPlaces(t, "", map[string]layerCase{
		"outline":               {floodKML, flood},
		"marker":                {kml("<Placemark><Point><coordinates>9.98,53.54</coordinates></Point></Placemark>"), quay},
		"UTF-16":                {utf16(floodKML), flood},
		"Windows-1252":          {strings.ReplaceAll(named("\xdcberflutung"), "\n", "\r\n"), flood},
		"what XML forbids":      {named("fire & rescue, < 2 m\x0b"), flood},
		"HTML in a description": {named("<![CDATA[<br><coordinates>1,1</coordinates></kml>]]>"), flood},
		"commented out":         {named("<!-- <coordinates>1,1</coordinates> -->"), flood},
		"prefixed":              {`<k:kml xmlns:k="x"><k:coordinates>` + corners + "</k:coordinates></k:kml>", flood},
		"spaces in tuples":      {line("9.97, 53.53, 0 9.99 , 53.55 , 0"), flood},
		"spaces, no heights":    {line("9.97, 53.53 9.99, 53.55"), flood},
		"commas between":        {line("9.97,53.53,0,9.99,53.55,0,"), flood},
		"leading commas":        {line("\n,9.97,53.53\n,9.99,53.55\n"), flood},
		"no commas":             {line("9.98 53.54 0.0"), quay},
		"whole degrees":         {line("9,53,0 10,54,0"), over(53, 9, 54, 10)},
		"track":                 {kml("<gx:Track><gx:coord>9.97 53.53 4</gx:coord><gx:coord/><gx:coord>9.99 53.55 5</gx:coord></gx:Track>"), flood},
		"model":                 {kml("<Model><Location><longitude>9.98</longitude><latitude>53.54</latitude></Location></Model>"), quay},
		"not the camera":        {strings.Replace(floodKML, "<Placemark>", "<Placemark><LookAt><longitude>5</longitude><latitude>50</latitude></LookAt>", 1), flood},
		"overlay":               {overlay(edges + "<rotation>0.0</rotation>"), flood},
		"overlay, turned":       {overlay("<north>60.1</north><south>59.9</south><east>10.1</east><west>9.9</west><rotation>90</rotation>"), over(59.95, 9.8, 60.05, 10.2)},
		"overlay across 180":    {overlay("<north>-16</north><south>-17</south><east>-179.7</east><west>179.9</west>"), over(-17, 179.9, -16, -179.7)},
		"KMZ":                   {zipped("files/icon.png", barePhoto(), "__MACOSX/._doc.kml", "\x00\x05", "DOC.KML", floodKML), flood},
		"KMZ of linked files":   {zipped("doc.kml", kml("<NetworkLink/>"), "a/1.kml", line("9.97,53.53"), "a/2.kml", utf16(line("9.99,53.55"))), flood},
		"GPX track":             {floodGPX, flood},
		"GPX waypoint":          {"\ufeff" + gpx(`<wpt lat="53.54" lon="9.98"><name>gate</name></wpt>`), quay},
		"Garmin's route":        {gpx(`<rte><rtept lat="53.53" lon="9.97"><extensions><gpxx:rpt lat="53.55" lon="9.99"/></extensions></rtept></rte>`), flood},
		"another zip":           {zipped("word/document.xml", "<document/>"), item.Place{}},
		"other XML":             {`<?xml version="1.0"?><svg><coordinates>9.98,53.54</coordinates></svg>`, item.Place{}},
	})
}

func TestAStrayPositionDoesNotMoveALayer(t *testing.T) {
	with := func(stray string) string { return collection("", feature(floodGeo), geometry("Point", stray)) }
	expectPlaces(t, "left out: 1 ", map[string]layerCase{
		"at 0,0":           {with("[0, 0]"), flood},
		"beside 0,0":       {with("[0.0001, 0.0001]"), flood},
		"swapped":          {with("[53.54, 9.98]"), flood},
		"wrong sign":       {with("[-9.98, 53.54]"), flood},
		"antipodes":        {with("[-170.02, -53.54]"), flood},
		"not on Earth":     {with("[-9999, -9999]"), flood},
		"left blank":       {with(`["", ""]`), flood},
		"half blank":       {with("[null, 53.54]"), flood},
		"no number in KML": {line(corners + " n/a,n/a"), flood},
		"one of two":       {geometry("MultiPoint", "[[0, 0], [9.98, 53.54]]"), quay},
		"one of three":     {geometry("MultiPoint", "[[53.54, 9.98], [9.97, 53.53], [9.99, 53.55]]"), flood},
		"in a line":        {line("0,0,0 " + corners), flood},
		"a blank in GPX":   {strings.Replace(floodGPX, "<trk>", `<wpt lat="" lon=""/><trk>`, 1), flood},
	})
	reaching := flood
	reaching.Extent = item.ExtentOf(40, 9.97, 53.55, 9.99)
	expectPlaces(t, "", map[string]layerCase{"a far corner is still covered": {line(corners + " 9.98,40"), reaching}})
}

func TestALayerWithoutAPlaceNamesTheCause(t *testing.T) {
	expectNoPlace(t, map[string]string{
		point[:len(point)-3]:                     "cannot be read",
		collection(""):                           "no positions",
		geometry("Point", "[0, 0]"):              "are 0,0",
		geometry("Point", "[565000, 5932000]"):   "WGS 84",
		geometry("Point", `["9.98", "53.54"]`):   `"9.98"`,
		collection("EPSG:25832", feature(point)): "EPSG:25832",
		collection("EPSG:4301", feature(point)):  "EPSG:4301", // Tokyo's degrees are 450 m off
		floodKML[:len(floodKML)-20]:              "cut short",
		kml("<NetworkLink/>"):                    "no positions",
		line("9,58,53,54,0,0"):                   "decimal points",
		line("9.97 53.53 9.99 53.55"):            "LONGITUDE,LATITUDE",
		line("9.98"):                             "LONGITUDE,LATITUDE",
		line("NaN,NaN"):                          "not degrees",
		gpx(`<wpt lat="53,54" lon="9,98"/>`):     `"53,54"`,
		zipped("doc.kml", floodKML)[:200]:        "KMZ cannot be read",

		`{"type": "Point", "coordinates": [5, 5], "crs": {"type": "EPSG", "properties": {"code": 25832}}}`: "EPSG:25832",
	})
}

func TestALayerCoversEachOfItsPositions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lat, lon := rapid.Float64Range(1, 70).Draw(t, "lat"), rapid.SampledFrom([]float64{-180, -70, 0, 179.5, 180}).Draw(t, "lon")
		var features []string
		var all []item.Place
		for range rapid.IntRange(1, 5).Draw(t, "shapes") {
			var positions []string
			offMeridian := false
			for range rapid.IntRange(1, 5).Draw(t, "positions") {
				y, x := lat+rapid.Float64Range(-0.9, 1).Draw(t, "north"), math.Remainder(lon+rapid.Float64Range(-1, 1).Draw(t, "east"), 360)
				positions, all = append(positions, fmt.Sprintf("[%v, %v]", x, y)), append(all, item.PlaceAt(y, x))
				offMeridian = offMeridian || math.Abs(x) < 179.999999
			}
			if !offMeridian && len(positions) > 1 {
				t.Skip("such a shape may be the outline of the world")
			}
			features = append(features, geometry("LineString", "["+strings.Join(positions, ",")+"]"))
		}
		got := Of([]byte(collection("", features...))).Place
		for _, p := range all {
			if got.MetresFrom(p) > 0.1 {
				t.Fatalf("%+v leaves out %+v", got, p)
			}
		}
		if middle := item.PlaceAt(lat, lon); math.Hypot(got.From(middle)) > 200_000 || got.MetresFrom(middle.Moved(300_000, 0)) < 100_000 {
			t.Fatalf("%+v reaches too far", got)
		}
	})
}
