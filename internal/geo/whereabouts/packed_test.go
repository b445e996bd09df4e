package whereabouts

import (
	"compress/gzip"
	"io"
	"strings"
	"testing"

	"example.com/cairn/internal/model/item"
)

func event(detail string) string {
	return `<?xml version='1.0'?><event version="2.0" uid="1"><point lat="53.54" lon="9.98" hae="0"/><detail><link uid="2"/>` + detail + "</detail></event>"
}

func gzipped(text string) string {
	var file strings.Builder
	w := gzip.NewWriter(&file)
	io.WriteString(w, text)
	w.Close()
	return file.String()
}

func TestALayerHasItsPlaceHoweverItIsWrapped(t *testing.T) {
	const marker = "<Placemark><Point><coordinates>9.98,53.54</coordinates></Point></Placemark>"
	dataPackage := func(name, content string) string {
		return zipped("MANIFEST/manifest.xml", "<MissionPackageManifest/>", "1/settings.json", "{", "1/"+name, content)
	}
	expectPlaces(t, "", map[string]layerCase{
		"a package of a KMZ":    {dataPackage("zone.kmz", zipped("doc.kml", floodKML)), flood},
		"a package of a marker": {dataPackage("1.cot", event("")), quay},
		"a package of a track":  {dataPackage("track.GPX", floodGPX), flood},
		"a package in another":  {dataPackage("inner.zip", dataPackage("zone.kmz", zipped("doc.kml", floodKML))), flood},
		"zipped GeoJSON":        {zipped("zone.json", utf16(floodGeo)), flood},
		"gzipped GeoJSON":       {gzipped(floodGeo), flood},
		"gzipped GPX":           {gzipped(floodGPX), flood},
		"KML from its Document": {zipped("doc.kml", "<Document>"+marker+"</Document>"), quay},
		"KML from its Folder":   {"<Folder>" + marker + "</Folder>", quay},
		"KML of one Placemark":  {marker, quay},
		"a TAK drawing":         {event(`<link point="53.53,9.97"/><link point="53.55, 9.99,4"/>`), flood},
		"a TAK polyline":        {event(`<shape><polyline><vertex lat="53.53" lon="9.97"/><vertex lat="53.55" lon="9.99"/></polyline></shape>`), flood},
		"another document":      {"<document><title>Plan</title></document>", item.Place{}},
		"another event":         {"<event><name>Briefing</name></event>", item.Place{}},
		"a gzipped note":        {gzipped("two people"), item.Place{}},
	})
}

func TestATAKCircleCoversItsGround(t *testing.T) {
	got := Of([]byte(event(`<shape><ellipse major="100" minor="100"/><ellipse major="500" minor="500"/></shape>`))).Place
	if !samePoint(got, quay) || got.MetresFrom(quay.Moved(-490, 0)) > 0 || got.MetresFrom(quay.Moved(0, 600)) < 90 {
		t.Errorf("it is at %+v", got)
	}
}
